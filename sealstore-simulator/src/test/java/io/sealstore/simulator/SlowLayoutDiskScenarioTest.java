package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each write of a layout server takes seconds, and less than the 10 s of a disk that hangs. */
class SlowLayoutDiskScenarioTest {
  private static final long WRITE_MILLIS = 9000;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, /* spareCount= */ 1));

  @BeforeEach
  void finishFirstWrites() {
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** The first layout server is the controller. */
  @ParameterizedTest
  @CsvSource({"layout-0, 2400", "layout-2, 2400", "layout-0, 9000", "layout-2, 9000"})
  void replacesReplicaAfterOneWriteWithoutStoppingCommits(String slowId, long writeMillis) {
    var client = new SteadyClient(cluster, Duration.ofMillis(100));
    cluster.runFor(Duration.ofMillis(200));
    client.resetMeasurements();
    setWriteDuration(cluster.getNode(slowId), writeMillis);

    cluster.getNode("storage-0").kill();

    cluster.waitUntil(
        () -> cluster.getLayout().hasNode("storage-3"), Duration.ofMillis(writeMillis + 3000));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(client.getMaxGap()).isLessThan(Duration.ofMillis(500));
    assertThat(cluster.getLayout().hasNode(slowId)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesSequencerIfQuorumNeedsSlowDisk(boolean areAllDisksSlow) {
    List<SimulatedNode> servers = cluster.getNodes(Role.LAYOUT);
    if (areAllDisksSlow) {
      servers.forEach(node -> setWriteDuration(node, WRITE_MILLIS));
    } else {
      setWriteDuration(servers.get(2), WRITE_MILLIS);
      servers.get(1).kill();
    }

    cluster.getSequencer().kill();

    // One write for the promise, and one for the acceptance.
    cluster.waitUntil(
        () -> cluster.getLayout().epoch() > 1, Duration.ofMillis(2 * WRITE_MILLIS + 3000));
    cluster.pollUntil("every group is repaired", cluster::isFullyReplicated);
    new ScenarioClient(cluster).commitRecord(0, 10);
  }

  @Test
  void addsSlowSpareReplicaBesideSlowLayoutDisks() {
    var _ = new SteadyClient(cluster, Duration.ofMillis(100));
    cluster.getNodes(Role.LAYOUT).forEach(node -> setWriteDuration(node, WRITE_MILLIS));
    setWriteDuration(cluster.getNode("storage-3"), WRITE_MILLIS);

    cluster.getNode("storage-0").kill();

    // One write each for the promise and the acceptance, and two for the spare's seal.
    cluster.waitUntil(
        () -> cluster.getLayout().epoch() > 1, Duration.ofMillis(4 * WRITE_MILLIS + 3000));
    assertThat(cluster.getLayout().hasNode("storage-3")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, layout-4", "true, layout-3"})
  void addsSlowSpareServerOnlyWithoutFastOne(boolean areBothSlow, String expectedId) {
    try (var ownCluster =
        SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, /* spareCount= */ 2))) {
      ownCluster.runFor(Duration.ofSeconds(1));
      setWriteDuration(ownCluster.getNode("layout-3"), WRITE_MILLIS);
      if (areBothSlow) {
        setWriteDuration(ownCluster.getNode("layout-4"), WRITE_MILLIS);
      }

      ownCluster.getNode("layout-1").kill();
      ownCluster.runFor(Duration.ofSeconds(40));

      assertThat(ownCluster.getLayout().layoutServers().getNodeIds())
          .containsExactlyInAnyOrder("layout-0", "layout-2", expectedId);
      assertThat(ownCluster.getLayout().epoch()).isEqualTo(2);
    }
  }

  private static void setWriteDuration(SimulatedNode node, long writeMillis) {
    node.setDiskTaskDuration(Duration.ofMillis(writeMillis));
  }
}
