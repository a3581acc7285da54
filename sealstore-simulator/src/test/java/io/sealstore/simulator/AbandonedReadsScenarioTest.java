package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AbandonedReadsScenarioTest {
  @Test
  void servesConnectionSoonAfterItsReadsOfUnreachedPositionHaveTimedOut() {
    try (var cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0))) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      Key key = Key.of(ScenarioClient.TABLE, "seat");
      cluster.waitForResult(client.runReadOnly(view -> view.get(key)));
      TransactionOptions options =
          TransactionOptions.DEFAULT
              .withMinimumPosition(new Position(999_999_999_999L))
              .withTimeout(Duration.ofMillis(100));
      for (int index = 0; index < 300; index++) {
        var _ = client.runReadOnly(options, view -> view.get(key));
        cluster.runFor(Duration.ofMillis(1));
      }
      cluster.runFor(Duration.ofSeconds(5));

      var read =
          client.runReadOnly(
              TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(500)),
              view -> view.get(key));

      assertThat(cluster.waitForResult(read).value()).isEmpty();
    }
  }
}
