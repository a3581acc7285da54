package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * During a planned epoch change, one member's disk hangs and the controller is cut from others.
 * That disk is not what the quorum lacks, so another controller must take over.
 */
@SuppressWarnings("NullAway.Init")
class HungDiskAndCutLinkScenarioTest {
  @AutoClose private SimulatedCluster cluster;

  @Test
  void resumesCommitsAfterFaultsDuringSeal() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(/* tolerance= */ 1, 1, 1, 0));

    checkChange(startClient(), cluster.holdMessages(Seal.class), "storage-0", List.of("storage-1"));
  }

  @Test
  void resumesCommitsAfterFaultsDuringAcceptance() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(/* tolerance= */ 2, 1, 1, 0));

    checkChange(
        startClient(),
        cluster.holdMessages(Accept.class),
        "layout-1",
        List.of("layout-2", "layout-3"));
  }

  @Test
  void resumesCommitsAfterFaultsDuringCopies() {
    SteadyClient client = startClientWithUnreleasedEntry();

    checkChange(client, cluster.holdMessages(CopyEntry.class), "storage-0", List.of("storage-1"));
  }

  @Test
  void resumesCommitsAfterCutFromSourceOfCopies() {
    SteadyClient client = startClientWithUnreleasedEntry();
    MessageRule reads =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ReadEntries && sent.senderId().startsWith("layout-"));

    checkChange(client, reads, "storage-0", List.of("storage-2"));
  }

  @Test
  void resumesCommitsAfterCutFromSequencersDuringSeal() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(/* tolerance= */ 1, 1, 1, 0));

    checkChange(
        startClient(),
        cluster.holdMessages(Seal.class),
        "storage-0",
        List.of("sequencer-0", "sequencer-1"));
  }

  /** Only storage-2 holds that entry. */
  private SteadyClient startClientWithUnreleasedEntry() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(/* tolerance= */ 1, 1, 1, 0));
    SteadyClient client = startClient();
    long epoch = cluster.getLayout().epoch();
    MessageRule writes =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof Write write
                    && !sent.receiverId().equals("storage-2")
                    && write.epoch() == epoch);
    cluster.waitUntil(() -> !writes.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);
    // If the two other replicas answered the seal first, the change would copy nothing.
    cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof Sealed && sent.senderId().equals("storage-1"))
        .setDelay(Duration.ofMillis(2).toNanos());
    return client;
  }

  private SteadyClient startClient() {
    var client = new SteadyClient(cluster, Duration.ofMillis(50));
    cluster.runFor(Duration.ofSeconds(1));
    return client;
  }

  private void checkChange(
      SteadyClient client, MessageRule requests, String hungId, List<String> cutIds) {
    cluster.getSequencer().stopGracefully();
    cluster.waitUntil(() -> !requests.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);
    List<String> controllerIds = List.of(requests.getHeldMessages().getFirst().senderId());
    assertThat(controllerIds).doesNotContain(hungId).doesNotContainAnyElementsOf(cutIds);
    client.resetMeasurements();

    cluster.getNode(hungId).setDiskTaskDuration(Duration.ofDays(1));
    var _ = cluster.getNetwork().blockLinks(controllerIds, cutIds);
    var _ = cluster.getNetwork().blockLinks(cutIds, controllerIds);
    requests.releaseMessages();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(client.getMaxGap()).isLessThan(PartitionCheck.MAX_GAP);
  }
}
