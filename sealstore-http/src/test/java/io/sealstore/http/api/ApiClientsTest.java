package io.sealstore.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientPool;
import java.util.List;
import org.junit.jupiter.api.Test;

class ApiClientsTest {
  private static final ClientConfig CONFIG = ClientConfig.ofGateways("127.0.0.1:1");

  /** A connection opens with its first request, so this needs no gateway. */
  @Test
  void replacesClientOnlyAfterItsThreadHasEnded() {
    try (var secondPool = ClientPool.open(CONFIG, 1)) {
      ApiClients clients;
      AsyncSealstoreClient first;
      try (var firstPool = ClientPool.open(CONFIG, 1)) {
        var pools = List.of(firstPool, secondPool).iterator();
        clients = new ApiClients(() -> pools.next().createConnection());
        first = clients.getSharedClient();
        assertThat(clients.getSharedClient()).isSameAs(first);
      }

      assertThat(clients.getSharedClient()).isNotSameAs(first).isSameAs(clients.getSharedClient());
    }
  }
}
