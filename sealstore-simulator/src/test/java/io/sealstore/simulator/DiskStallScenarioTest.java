package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sequencer's hole timeouts follow the latency of a disk stall that has ended. */
class DiskStallScenarioTest {
  private static final long LATENCY_NANOS = MICROSECONDS.toNanos(500);
  private static final int SEED_COUNT = 4;

  @ParameterizedTest(name = "isStaged={0} stripeCount={1}")
  @CsvSource({"false, 1", "false, 3", "true, 1", "true, 3"})
  void commitsSoonAfterGatewayLeavesHoleAfterDiskStall(boolean isStaged, int stripeCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try (var cluster = SimulatedCluster.startCluster(seed, createSpec(isStaged, stripeCount))) {
        var firstClient = new ScenarioClient(cluster);
        var secondClient = new ScenarioClient(cluster);
        firstClient.commitRecord(0, 10);
        secondClient.commitRecord(1, 10);
        commitDuringStall(cluster, firstClient, stripeCount);

        killGatewayWithOffset(cluster, firstClient);

        assertThat(secondClient.commitRecord(3, 10)).isLessThan(PartitionCheck.MAX_GAP);
      }
    }
  }

  private static void commitDuringStall(
      SimulatedCluster cluster, ScenarioClient client, int commitCount) {
    List<SimulatedNode> replicas = cluster.getNodes(Role.STORAGE);
    replicas.forEach(node -> node.setDiskLatency(SECONDS.toNanos(5)));
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (int index = 0; index < commitCount; index++) {
      commits.add(client.startCommit(10 + index, 10));
      cluster.runFor(Duration.ofMillis(5));
    }
    replicas.forEach(node -> node.setDiskLatency(LATENCY_NANOS));
    cluster.waitUntil(() -> commits.stream().allMatch(CompletableFuture::isDone), RECOVERY_TIMEOUT);
  }

  private static void killGatewayWithOffset(SimulatedCluster cluster, ScenarioClient client) {
    MessageRule lostEntries =
        cluster
            .getNetwork()
            .holdMessages(
                sent -> sent.message() instanceof Write || sent.message() instanceof Stage);
    var _ = client.startCommit(2, 10);
    cluster.waitUntil(() -> !lostEntries.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);
    // A staged batch gets its offset afterwards.
    cluster.runFor(Duration.ofMillis(3));
    cluster.getNode(lostEntries.getHeldMessages().getFirst().senderId()).kill();
    lostEntries.dropMessages();
  }

  private static ClusterSpec createSpec(boolean isStaged, int stripeCount) {
    ClusterSpec base =
        MessageCensus.createSpec(stripeCount, /* shardCount= */ 1, /* gatewayCount= */ 2);
    NodeSettings defaults = NodeSettings.DEFAULT;
    StagingSettings staging =
        isStaged ? StagingSettings.ofInterval(MILLISECONDS.toNanos(2)) : StagingSettings.OFF;
    var settings =
        new NodeSettings(
            defaults.layout(),
            base.settings().storage(),
            defaults.reader(),
            defaults.gateway().withStaging(staging));
    return new ClusterSpec(base.topology(), settings, LATENCY_NANOS, LATENCY_NANOS);
  }
}
