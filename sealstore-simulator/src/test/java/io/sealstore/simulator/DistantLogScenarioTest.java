package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.storage.StorageSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A reader catches up through replies that are small and take long, as from busy storage nodes. */
class DistantLogScenarioTest {
  private static final int STRIPE_COUNT = 3;
  private static final int FETCHES_PER_STRIPE = 6;
  private static final int REPLY_BYTES = 8 << 10;
  private static final Duration ROUND_TRIP = Duration.ofMillis(20);

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  @Test
  void keepsFetchesInFlightWhileRestOfTruncatedReplyIsMissing() {
    SimulatedNode reader = cluster.getNodes(Role.READER).getFirst();
    reader.kill();
    var client = new ScenarioClient(cluster);
    var random = new SplittableRandom(1);
    long logBytes = 0;
    for (int index = 0; index < 2000; index++) {
      int sizeBytes = random.nextInt(500, 2500);
      client.commitRecord(index % 10, sizeBytes);
      logBytes += sizeBytes;
    }
    cluster.holdMessages(StoredEntries.class).setDelay(ROUND_TRIP.toNanos());
    reader.start();
    cluster.waitUntil(() -> reader.getHealth().reader().appliedOffset() > 0, Duration.ofSeconds(5));
    long startNanos = cluster.getSimulation().getNanoTime();
    long endOffset = cluster.getLogOracle().getEndOffset();

    cluster.waitUntil(
        () -> reader.getHealth().reader().appliedOffset() + 1 >= endOffset, Duration.ofSeconds(5));

    long roundTripCount =
        (cluster.getSimulation().getNanoTime() - startNanos) / ROUND_TRIP.toNanos();
    long minRoundTripCount = logBytes / (STRIPE_COUNT * FETCHES_PER_STRIPE * REPLY_BYTES);
    // The minimum omits the headers of entries, and that a reply is rarely full.
    assertThat(roundTripCount).isLessThan(minRoundTripCount * 8 / 5);
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, STRIPE_COUNT, 1, 0).withProductionSizes();
    NodeSettings settings = spec.settings();
    StorageSettings defaults = StorageSettings.DEFAULT;
    var storage =
        new StorageSettings(
            settings.storage().files(),
            defaults.maxBacklogBytes(),
            defaults.cacheBytes(),
            REPLY_BYTES,
            defaults.maxReadBytes(),
            defaults.maxPeerQueueBytes(),
            defaults.repairBytesPerSecond(),
            defaults.scrubBytesPerSecond());
    return spec.withSettings(
        new NodeSettings(settings.layout(), storage, settings.reader(), settings.gateway()));
  }
}
