package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One replica is dead, so every commit waits for another, whose writes take seconds. */
class SlowQuorumStatusScenarioTest {
  private static final int COMMIT_COUNT = 5;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final ScenarioClient client = new ScenarioClient(cluster);
  private final List<ClusterStatus> statuses = new ArrayList<>();

  @BeforeEach
  void sampleStatusesDuringCommits() {
    cluster.getNode("storage-2").kill();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNode("storage-1").setDiskTaskDuration(Duration.ofMillis(1800));
    sampleStatuses(/* firstIndex= */ 0);
  }

  @Test
  void namesDiskThatCommitsWaitFor() {
    assertThat(statuses.toString())
        .contains("Commits wait for the disks of nodes=[storage-1]")
        .doesNotContain("No commit succeeds");
  }

  @Test
  void reportsClusterAsAvailableOnceDiskIsKnownToBeSlow() {
    statuses.clear();

    sampleStatuses(/* firstIndex= */ COMMIT_COUNT);

    assertThat(statuses).allMatch(ClusterStatus::isAvailable);
    assertThat(statuses.toString()).contains("Commits wait for the disks of nodes=[storage-1]");
  }

  @Test
  void reportsOutageWhenOtherDiskHangs() {
    checkOutageAfterHang("storage-0", Duration.ofSeconds(1));
  }

  @Test
  void reportsOutageWhenSlowDiskHangs() {
    checkOutageAfterHang("storage-1", Duration.ofSeconds(11));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/operations/status-denies-slow-commits.md",
      withExceptions = AssertionError.class)
  void reportsClusterAsAvailable() {
    assertThat(statuses).allMatch(ClusterStatus::isAvailable);
  }

  private void sampleStatuses(int firstIndex) {
    for (int index = firstIndex; index < firstIndex + COMMIT_COUNT; index++) {
      var commit = client.startCommit(index, 10);
      while (!commit.isDone()) {
        cluster.runFor(Duration.ofMillis(100));
        statuses.add(cluster.fetchStatus().orElseThrow());
      }
      assertThat(commit).isCompleted();
    }
  }

  private void checkOutageAfterHang(String nodeId, Duration detectionTimeout) {
    cluster.getNode(nodeId).setDiskTaskDuration(Duration.ofDays(1));
    var _ = new SteadyClient(cluster, Duration.ofMillis(100));
    cluster.runFor(detectionTimeout);
    for (int index = 0; index < 400; index++) {
      assertThat(cluster.fetchStatus().orElseThrow().isAvailable())
          .as("sample %s", index)
          .isFalse();
      cluster.runFor(Duration.ofMillis(100));
    }
  }
}
