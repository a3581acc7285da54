package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How many round trips a subscriber needs for a backlog, with the production sizes of parts. */
class FeedCatchUpScenarioTest {
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;
  private static final int VALUE_COUNT = 16;
  private static final int VALUE_BYTES = 400_000;

  @Test
  void readsSplitCommitsAtLeastHalfAsFastAsUnsplitOnes() {
    Duration unsplitDuration = measureCatchUp(/* valuesPerCommit= */ 1);
    Duration splitDuration = measureCatchUp(/* valuesPerCommit= */ 8);

    assertThat(splitDuration).isLessThan(unsplitDuration.multipliedBy(2));
  }

  /** Returns the simulated time in which a subscriber reads all values. */
  private static Duration measureCatchUp(int valuesPerCommit) {
    ClusterSpec base = ClusterSpec.of(1, 1, 1, 0);
    var spec =
        new ClusterSpec(
            base.topology(),
            NodeSettings.DEFAULT,
            /* networkLatencyNanos= */ MILLISECONDS.toNanos(1),
            base.diskLatencyNanos());
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, spec)) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      Position after = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
      for (int count = 0; count < VALUE_COUNT; count += valuesPerCommit) {
        cluster.waitForResult(
            client.commitConditionally(
                OPTIONS,
                List.of(),
                writes -> {
                  for (int index = 0; index < valuesPerCommit; index++) {
                    writes.put(Key.of("large", "key-" + index), new byte[VALUE_BYTES]);
                  }
                }));
      }
      Position end = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));

      long startNanos = cluster.getSimulation().getNanoTime();
      int changeCount = 0;
      while (after.value() < end.value()) {
        ChangePage page =
            cluster.waitForResult(client.readChanges(OPTIONS, after, end, Set.of("large")));
        changeCount += page.transactions().stream().mapToInt(next -> next.changes().size()).sum();
        after = page.resumePosition();
      }
      assertThat(changeCount).isEqualTo(VALUE_COUNT);
      return Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos);
    }
  }
}
