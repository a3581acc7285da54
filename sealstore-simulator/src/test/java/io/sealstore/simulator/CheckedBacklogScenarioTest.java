package io.sealstore.simulator;

import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Commits wait in their gateway for seconds, while an unrelated hold cannot be purged. */
class CheckedBacklogScenarioTest {
  private static final int CLIENT_COUNT = 8;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          MessageCensus.createSpec(1, 1, /* gatewayCount= */ 1).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private int documentCount;
  private int saleCount;

  @Test
  void commitsSalesBesideBlindWritesWhileOtherRecordIsOverdue() {
    cluster.waitForResult(
        client.commitConditionally(
            OPTIONS,
            Map.of(),
            writes -> writes.put(Key.of("hold", "other"), new byte[1], Duration.ofSeconds(1))));
    holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofSeconds(3));
    // After a lost entry, the append window stays small while appends are slow.
    MessageRule writes = cluster.holdMessages(Write.class);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      repeatDocument(Key.of("document", Integer.toString(index)));
    }
    cluster.runFor(Duration.ofMillis(20));
    writes.dropMessages();
    cluster.getReplicas(0).forEach(node -> node.setDiskLatency(Duration.ofMillis(600).toNanos()));

    for (int index = 0; index < CLIENT_COUNT; index++) {
      repeatSale(Key.of("seat", Integer.toString(index)));
    }
    cluster.runFor(Duration.ofSeconds(25));

    assertThat(documentCount).isGreaterThan(CLIENT_COUNT);
    assertThat(saleCount).isGreaterThan(documentCount / 2);
  }

  private void repeatDocument(Key key) {
    var _ =
        client
            .commitConditionally(OPTIONS, Map.of(), writes -> writes.put(key, new byte[100_000]))
            .thenRun(() -> {
              documentCount++;
              repeatDocument(key);
            });
  }

  private void repeatSale(Key key) {
    var _ =
        client
            .runTransaction(
                OPTIONS,
                transaction ->
                    transaction.get(key).thenRun(() -> transaction.put(key, new byte[1])))
            .thenRun(() -> {
              saleCount++;
              repeatSale(key);
            });
  }
}
