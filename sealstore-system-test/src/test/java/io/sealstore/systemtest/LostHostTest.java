package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All nodes stop, and one member of each group does not return. */
class LostHostTest {
  private static final List<String> LOST_IDS = List.of("layout-3", "storage-3");

  @TempDir Path directory;
  private ProcessCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 1);
    cluster.waitUntilStatus(status -> status.get("fullyReplicated").asBoolean());
    cluster.runSubcommand("put", "seat", "17", "--value", "booked").assertSuccess();
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void recoversFromCrashAndFromCleanStopWithPrintedCommand() throws Exception {
    cluster.killNodes();
    launchSurvivors();
    waitUntilCommandIsPrinted();
    cluster.runSubcommand("declare-lost", "storage-1").assertFailure("is running");
    cluster.runSubcommand("declare-lost", "storage-9").assertFailure("storage-9");

    CommandResult result = cluster.runSubcommand("declare-lost", LOST_IDS.toArray());

    assertThat(result.assertSuccess()).contains("runs without them");
    assertThat(result.errorOutput()).contains("This assumes");
    assertServesBooking();
    cluster.runSubcommand("declare-lost", LOST_IDS.toArray()).assertSuccess();
    cluster.startNodes();
    cluster.waitUntilStatus(status -> status.get("fullyReplicated").asBoolean());

    cluster.stopNodes().assertSuccess();
    // Version 0.2.0 left this file at a clean stop.
    Files.writeString(directory.resolve("data/storage-1/stop"), "obsolete");
    launchSurvivors();
    waitUntilCommandIsPrinted();
    cluster.runSubcommand("declare-lost", LOST_IDS.toArray()).assertSuccess();

    assertServesBooking();
  }

  @Test
  void declaresMembersLostThatClusterFileHasReplaced() throws Exception {
    cluster.killNodes();
    replaceLostNodesInClusterFile();
    for (NodeConfig node : ClusterConfig.load(cluster.getClusterFile()).nodes()) {
      if (!node.id().equals("storage-4")) {
        new LocalCluster(directory).launchNode(node.id());
      }
    }
    waitUntilCommandIsPrinted();
    assertThat(cluster.runSubcommand("bootstrap").assertSuccess())
        .contains("does not serve", "no recovery quorum");
    cluster.runSubcommand("declare-lost", "storage-4").assertFailure("no members", "storage-3");

    cluster.runSubcommand("declare-lost", LOST_IDS.toArray()).assertSuccess();

    assertServesBooking();
  }

  @Test
  void repeatsDeclarationOfMembersThatClusterFileHasReplaced() throws Exception {
    cluster.killNodes();
    replaceLostNodesInClusterFile();
    launchSurvivors();
    waitUntilCommandIsPrinted();
    cluster.runSubcommand("declare-lost", LOST_IDS.toArray()).assertSuccess();

    cluster.runSubcommand("declare-lost", LOST_IDS.toArray()).assertSuccess();
  }

  private void replaceLostNodesInClusterFile() throws Exception {
    Files.writeString(
        cluster.getClusterFile(),
        Files.readString(cluster.getClusterFile())
            .replace("layout-3", "layout-4")
            .replace("storage-3", "storage-4"));
  }

  private void waitUntilCommandIsPrinted() throws Exception {
    cluster.waitUntilStatus(status ->
        status
            .get("problems")
            .toString()
            .contains("'sealstore declare-lost --config FILE layout-3 storage-3'. This assumes"));
  }

  private void launchSurvivors() throws Exception {
    for (NodeConfig node : ClusterConfig.load(cluster.getClusterFile()).nodes()) {
      if (!LOST_IDS.contains(node.id())) {
        new LocalCluster(directory).launchNode(node.id());
      }
    }
  }

  private void assertServesBooking() throws Exception {
    cluster.waitUntilStatus(status -> status.get("available").asBoolean());
    assertThat(cluster.runSubcommand("get", "seat", "17").assertSuccess()).startsWith("booked");
    cluster.runSubcommand("put", "seat", "18", "--value", "booked").assertSuccess();
  }
}
