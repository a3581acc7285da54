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
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The mean round trip is 90 ms. The writer starts each commit when the last has ended. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void staysAheadOfTrimsAtLongRoundTrip(int valuesPerCommit) {
    ClusterSpec base = ClusterSpec.of(1, 1, 1, 0);
    var spec =
        new ClusterSpec(
            base.topology(),
            NodeSettings.DEFAULT,
            /* networkLatencyNanos= */ MILLISECONDS.toNanos(90) / 4,
            base.diskLatencyNanos());
    try (var cluster =
        SimulatedCluster.startCluster(
            /* seed= */ 1, SmallDiskClusters.withCheckpointInterval(spec, 4 << 20, 384 << 10))) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      Position after = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
      CompletableFuture<?> writer = CompletableFuture.completedFuture(null);
      int commitCount = 60;
      for (int count = 0; count < commitCount; count++) {
        writer = writer.thenCompose(_ -> commitValues(client, valuesPerCommit));
      }

      AsyncSealstoreClient subscriber = cluster.connectClient().getApi();
      int changeCount = 0;
      while (changeCount < commitCount * valuesPerCommit) {
        ChangePage page =
            cluster.waitForResult(
                subscriber.readChanges(
                    OPTIONS, after, new Position(Long.MAX_VALUE), Set.of("large")));
        changeCount += page.transactions().stream().mapToInt(next -> next.changes().size()).sum();
        after = page.resumePosition();
        assertThat(writer).isNotCompletedExceptionally();
      }

      assertThat(cluster.getReplicas(0).getFirst().getHealth().storage().trimOffset())
          .isGreaterThan(1);
    }
  }

  private static CompletableFuture<?> commitValues(AsyncSealstoreClient client, int valueCount) {
    return client.commitConditionally(
        OPTIONS,
        List.of(),
        writes -> {
          for (int index = 0; index < valueCount; index++) {
            writes.put(Key.of("large", "key-" + index), new byte[VALUE_BYTES]);
          }
        });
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
        cluster.waitForResult(commitValues(client, valuesPerCommit));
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
