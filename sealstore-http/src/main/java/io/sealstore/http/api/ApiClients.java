package io.sealstore.http.api;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConnection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one event loop. An internal error ends their connection, and the next request then
 * opens another.
 */
final class ApiClients {
  private record OpenConnection(ClientConnection connection, AsyncSealstoreClient sharedClient) {}

  private final Supplier<ClientConnection> connectionFactory;
  private @Nullable OpenConnection current;

  ApiClients(Supplier<ClientConnection> connectionFactory) {
    this.connectionFactory = connectionFactory;
  }

  AsyncSealstoreClient getSharedClient() {
    return getOpenConnection().sharedClient();
  }

  AsyncSealstoreClient createClient() {
    return getOpenConnection().connection().createClient();
  }

  private OpenConnection getOpenConnection() {
    if (current == null || current.connection().isTerminated()) {
      ClientConnection connection = connectionFactory.get();
      current = new OpenConnection(connection, connection.createClient());
    }
    return current;
  }
}
