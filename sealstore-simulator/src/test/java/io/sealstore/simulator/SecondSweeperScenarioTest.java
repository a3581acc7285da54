package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Single attempts read holds that keep expiring. */
class SecondSweeperScenarioTest {
  private static final ScanQuery HOLDS = ScanQuery.ofPartition("hold", "event");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          /* seed= */ 1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  /** Nodes that start together read the clocks together, which hides the bug. */
  @BeforeEach
  void shiftClockRoundsOfSecondReader() {
    SimulatedNode reader = cluster.getNodes(Role.READER).get(1);
    reader.kill();
    cluster.runFor(Duration.ofMillis(50));
    reader.start();
    cluster.runFor(Duration.ofSeconds(2));
  }

  @Test
  void failsNoSingleAttemptWhileFirstReaderSweeps() {
    assertThat(countFailedAttempts()).isZero();
  }

  @Test
  void failsNoSingleAttemptWhileSecondReaderSweeps() {
    cluster.getNodes(Role.READER).getFirst().kill();

    assertThat(countFailedAttempts()).isZero();
  }

  private long countFailedAttempts() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> {
              for (int index = 0; index < 200; index++) {
                Key hold = Key.of("hold", "event", "hold-" + index);
                writes.put(hold, new byte[1], Duration.ofMillis(1000 + 37 * index));
              }
            }));
    var options = TransactionOptions.DEFAULT.withMaxAttemptCount(1);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      calls.add(
          client.runReadOnly(
              options, view -> view.get(Key.of("seat", "1")).thenCompose(_ -> view.scan(HOLDS))));
      cluster.runFor(Duration.ofMillis(13));
    }
    cluster.runFor(Duration.ofSeconds(15));
    return calls.stream().filter(CompletableFuture::isCompletedExceptionally).count();
  }
}
