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
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final List<ClusterStatus> statuses = new ArrayList<>();

  @BeforeEach
  void sampleStatusesDuringCommits() {
    var client = new ScenarioClient(cluster);
    cluster.getNode("storage-2").kill();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNode("storage-1").setDiskTaskDuration(Duration.ofMillis(1800));
    for (int index = 0; index < 5; index++) {
      var commit = client.startCommit(index, 10);
      while (!commit.isDone()) {
        cluster.runFor(Duration.ofMillis(100));
        statuses.add(cluster.fetchStatus().orElseThrow());
      }
      assertThat(commit).isCompleted();
    }
  }

  @Test
  void namesDiskThatCommitsWaitFor() {
    assertThat(statuses.toString())
        .contains("Commits wait for the disks of nodes=[storage-1]")
        .doesNotContain("No commit succeeds");
  }

  @Test
  @ExpectedToFail("journal/bug-status-denies-slow-commits.md")
  void reportsClusterAsAvailable() {
    assertThat(statuses).allMatch(ClusterStatus::isAvailable);
  }
}
