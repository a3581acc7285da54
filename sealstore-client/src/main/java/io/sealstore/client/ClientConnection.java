package io.sealstore.client;

import io.sealstore.client.internal.GatewayConnection;
import java.util.concurrent.ScheduledExecutorService;

/**
 * One connection of a {@link ClientPool}, which any number of clients can share. It opens with the
 * first request and moves to another gateway when its gateway fails.
 */
public final class ClientConnection {
  private final GatewayConnection connection;
  private final ScheduledExecutorService eventLoop;

  ClientConnection(GatewayConnection connection, ScheduledExecutorService eventLoop) {
    this.connection = connection;
    this.eventLoop = eventLoop;
  }

  /**
   * Returns a new client with its own id, read-your-writes position and retry budget. It is a small
   * object that need not be closed.
   */
  public AsyncSealstoreClient createClient() {
    return connection.createClient();
  }

  /**
   * Returns the thread that serves this connection. Tasks on it call this connection's clients
   * without changing threads. They must not block it or shut it down.
   */
  public ScheduledExecutorService getEventLoop() {
    return eventLoop;
  }
}
