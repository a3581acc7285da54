package io.sealstore.simulator;

import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.startOnSharedFileSystem;
import static io.sealstore.simulator.SmallDiskClusters.withCheckpointInterval;
import static io.sealstore.simulator.SpaceLimitScenarioTest.tryPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests with a deadline key on disks that stay full, because the data does not fit. */
class FullDiskOutcomeScenarioTest {
  private SimulatedCluster cluster;
  private ScenarioClient client;
  private Instant deadline;

  @BeforeEach
  void fillDisks() {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 64 << 10);
    cluster = startOnSharedFileSystem(spec, 2, /* hasBudget= */ true);
    client = new ScenarioClient(cluster);
    int recordCount = 0;
    for (int refusalCount = 0; refusalCount < 20; refusalCount++) {
      while (tryPut(client, recordCount)) {
        recordCount++;
        cluster.runFor(COMMIT_INTERVAL);
      }
      cluster.runFor(Duration.ofSeconds(1));
    }
    long nowMillis = cluster.connectClient().getProcess().getEnvironment().getWallClockMillis();
    deadline = Instant.ofEpochMilli(nowMillis).plus(Duration.ofHours(1));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void resolvesOutcomeFinally() {
    assertThat(resolveRefusedPayment("payment")).isEmpty();

    assertThat(tryPut(client, 0)).isFalse();
    assertThatThrownBy(() -> commitPayment("payment"))
        .hasCauseInstanceOf(NotAppliedException.class);
  }

  @Test
  void leavesSpaceForDeletesAfterManyOutcomes() {
    int outcomeCount = 0;
    for (Throwable failure = null; failure == null; outcomeCount++) {
      String name = "payment-" + outcomeCount;
      failure = catchThrowable(() -> resolveRefusedPayment(name));
      cluster.runFor(COMMIT_INTERVAL);
      assertThat(outcomeCount).isLessThan(2000);
    }

    assertThat(outcomeCount).isGreaterThan(10);
    Key key = Key.of(ScenarioClient.TABLE, "record-0");
    cluster.waitForResult(
        client
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT, Map.of(), writes -> writes.delete(key)));
  }

  private Optional<Position> resolveRefusedPayment(String name) {
    var failure = (OutcomeUnknownException) catchThrowable(() -> commitPayment(name)).getCause();
    return cluster.waitForResult(
        client.getApi().resolveOutcome(TransactionOptions.DEFAULT, failure.getTransactionId()));
  }

  private void commitPayment(String name) {
    var options =
        TransactionOptions.DEFAULT.withIdempotencyKey(
            IdempotencyKey.of(name).withDeadline(deadline));
    Key key = Key.of(ScenarioClient.TABLE, name);
    cluster.waitForResult(
        client
            .getApi()
            .commitConditionally(options, Map.of(), writes -> writes.put(key, new byte[100])));
  }
}
