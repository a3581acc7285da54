package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Power losses, damaged files and exchanged disks. */
class DiskScenarioTest extends LoadedScenario {
  private final SimulatedNode replica = cluster.getNode("storage-0");

  @Test
  void startsUnaidedAfterRepeatedPowerLossOfAllNodes() {
    for (int operationCount = 1; operationCount <= 10; operationCount++) {
      replica.getDirectory().crashBeforeOperation(operationCount, replica::losePower);
      cluster.waitUntil(() -> replica.findMember() == null, RECOVERY_TIMEOUT);
      cluster.getNodes().forEach(SimulatedNode::losePower);
      cluster.getNodes().forEach(SimulatedNode::start);
      workload.waitUntilCommitsResume();
    }
    assertThat(cluster.getSimulation().getPathCounts().get("disk_torn_files")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flip", "truncate", "delete"})
  void repairsDamagedLogFiles(String damage) {
    SimulatedDirectory directory = replica.getDirectory();
    workload.stopOperations();
    cluster.runFor(Duration.ofMillis(200));
    replica.kill();
    for (String name :
        directory.listFiles().stream().filter(file -> file.endsWith(".log")).toList()) {
      switch (damage) {
        // A single flip is likely to hit the header of so small a file.
        case "flip" -> IntStream.range(0, 10).forEach(_ -> directory.flipBit(name::equals));
        case "truncate" -> directory.truncateFile(name::equals);
        default -> directory.removeFile(name::equals);
      }
    }
    replica.start();

    waitForCounter(replica, "storage_repaired_entries", 1);
  }

  @Test
  void rejoinsAsNewIncarnationAfterFailedFsync() {
    Member failedMember = replica.findMember();
    replica.getDirectory().failNextSync();
    waitForEpoch(2);

    assertThat(cluster.getLayout().findStripeIndex(failedMember)).isNegative();
  }

  @ParameterizedTest
  @CsvSource({"storage-0, true", "storage-0, false", "layout-0, true", "layout-0, false"})
  void catchesUpFromEmptyOrOldDisk(String nodeId, boolean isEmpty) {
    SimulatedNode node = cluster.getNode(nodeId);
    SimulatedDirectory oldDirectory = node.getDirectory().createCopy();
    SimulatedNode sequencer = cluster.getSequencer();
    sequencer.kill();
    workload.waitUntilCommitsResume();
    sequencer.start();

    node.replaceDirectory(isEmpty ? new SimulatedDirectory(cluster.getSimulation()) : oldDirectory);
    node.start();
    cluster.getSequencer().kill();

    waitForEpoch(3);
  }

  @ParameterizedTest
  @CsvSource({"storage-0, storage-1", "layout-0, layout-1"})
  void refusesDiskOfAnotherNode(String nodeId, String sourceNodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    SimulatedDirectory ownDirectory = node.getDirectory();
    node.mountForeignDirectory(cluster.getNode(sourceNodeId).getDirectory().createCopy());
    node.start();

    cluster.waitUntil(() -> node.findMember() == null, Duration.ofSeconds(1));
    node.replaceDirectory(ownDirectory);
    node.start();
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage", "layout"})
  void namesLostDisksAtEveryLayoutServerAndResumesWithThem(String role) {
    List<SimulatedNode> nodes = List.of(cluster.getNode(role + "-0"), cluster.getNode(role + "-1"));
    List<SimulatedDirectory> directories = nodes.stream().map(SimulatedNode::getDirectory).toList();
    nodes.forEach(node -> node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation())));
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(2));

    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      ClusterStatus status =
          cluster
              .getOperator()
              .fetchReply(server.getId(), StatusRequest::new, StatusReply.class)
              .orElseThrow()
              .status();
      assertThat(status.isAvailable()).isFalse();
      assertThat(status.problems().getFirst().cause()).contains(role + "-0", role + "-1");
      assertThat(status.problems().getFirst().remedy()).contains("original disks");
    }
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceDirectory(directories.get(index));
      nodes.get(index).start();
    }
  }

  @Test
  void namesEntryWhoseDisksAreLostOneEpochAfterAnother() {
    workload.stopOperations();
    // The one disk that returns must hold the whole log, so no entry may be in flight or due.
    cluster.pollUntil(
        "the log is idle",
        () -> {
          long watermark = cluster.getSequencer().getHealth().sequencer().watermark();
          cluster.runFor(Duration.ofSeconds(10));
          return watermark == cluster.getSequencer().getHealth().sequencer().watermark();
        });

    replica.replaceDirectory(requireNonNull(loseDisksAndAssertProblem().get(replica)));
    replica.start();
  }

  /** The returning disk lacks the purges, which the two others have stored. */
  @Test
  void namesEntryWhoseDisksAreLostWhilePurgesAreDue() {
    workload.stopOperations();
    cluster.runFor(Duration.ofSeconds(2));

    replica.replaceDirectory(requireNonNull(loseDisksAndAssertProblem().get(replica)));
    replica.start();
  }

  /** Returns the original disks. */
  private Map<SimulatedNode, SimulatedDirectory> loseDisksAndAssertProblem() {
    MessageRule heldRepairs =
        holdMessages(StoredEntries.class, sent -> sent.receiverId().startsWith("storage-"));
    Map<SimulatedNode, SimulatedDirectory> directories = new LinkedHashMap<>();
    for (SimulatedNode node : cluster.getReplicas(0)) {
      directories.put(node, node.getDirectory());
      node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
      node.start();
      cluster.waitUntil(
          () -> cluster.getLayout().findStripeIndex(requireNonNull(node.findMember())) == 0,
          RECOVERY_TIMEOUT);
    }
    cluster.runFor(Duration.ofSeconds(1));
    heldRepairs.dropMessages();
    cluster.runFor(Duration.ofSeconds(1));

    ClusterStatus.Problem problem = cluster.fetchStatus().orElseThrow().problems().getFirst();
    assertThat(problem.cause()).startsWith("No member of stripe 0 holds the released offset=");
    assertThat(problem.remedy()).contains("original disks");
    return directories;
  }

  @Test
  @ExpectedToFail(value = "latent-damage", withExceptions = AssertionFailedError.class)
  void reportsDamageBeforeItIsRead() {
    cluster.pollUntil("the cluster is fully replicated", cluster::isFullyReplicated);

    // A scan can happen to follow one fault at once.
    for (int round = 0; round < 5; round++) {
      replica.getDirectory().flipBitOnDevice(name -> name.endsWith(".log"));
      cluster.runFor(Duration.ofMillis(300));

      assertThat(cluster.isFullyReplicated()).isFalse();
      cluster.pollUntil("the cluster is fully replicated", cluster::isFullyReplicated);
    }
  }

  @Test
  void commitsAsFastWithOneSlowDisk() {
    workload.stopOperations();
    var client = new ScenarioClient(cluster);
    Duration healthyDuration = measureSlowestCommit(client);

    replica.setDiskLatency(MILLISECONDS.toNanos(500));

    assertThat(measureSlowestCommit(client)).isLessThan(healthyDuration.multipliedBy(2));
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    replica.setDiskLatency(cluster.getSpec().diskLatencyNanos());
  }

  private static Duration measureSlowestCommit(ScenarioClient client) {
    return IntStream.range(0, 200)
        .mapToObj(index -> client.commitRecord(index % 4, 100))
        .max(Duration::compareTo)
        .orElseThrow();
  }
}
