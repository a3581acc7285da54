package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.chaos.ProxyNetwork;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Damage to the only copies of the newest commits, on real processes and files. */
@Execution(ExecutionMode.CONCURRENT)
class DiskDamageTest {
  private static final int BLOCK_BYTES = 4096;

  @TempDir Path directory;

  @Test
  void refusesAcrossRestartsUntilDamagedRecordIsRestored() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 0)) {
      commitValues(cluster, "value-a", "value-b", "value-c");
      NodeConfig node = listStorageNodes(cluster).getFirst();
      cluster.killNode(node.id());
      cluster.stopNodes().assertSuccess();

      // Only the newest record could pass for a torn write.
      for (String value : List.of("value-c", "value-b")) {
        Path file = findLogFile(cluster, node, value);
        byte[] intactBytes = Files.readAllBytes(file);
        flipBit(file, value);
        assertRefusal(cluster);
        Files.write(file, intactBytes);
      }

      cluster.startNodes();
      assertValues(cluster, "value-a", "value-b", "value-c");
    }
  }

  @Test
  void refusesAfterDamageToBothCopiesAndAfterTruncation() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 1)) {
      cluster.killNode(listStorageNodes(cluster).getFirst().id());
      commitValues(cluster, "value-a", "value-b", "value-c");
      // A graceful stop would hand over the sequencer, which seals the epoch.
      cluster.killNode(listStorageNodes(cluster).get(1).id());
      cluster.killNode(listStorageNodes(cluster).get(2).id());
      cluster.stopNodes().assertSuccess();
      List<Path> files =
          List.of(
              findLogFile(cluster, listStorageNodes(cluster).get(1), "value-b"),
              findLogFile(cluster, listStorageNodes(cluster).get(2), "value-b"));

      for (Path file : files) {
        flipBit(file, "value-b");
      }
      assertRefusal(cluster);

      for (Path file : files) {
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), findText(file, "value-a")));
      }
      assertRefusal(cluster);
    }
  }

  @Test
  void refusesAfterTruncationOfNewestFile() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 0)) {
      commitValues(cluster, "value-a", "value-b");
      cluster.stopNodes().assertSuccess();
      Path file = findLogFile(cluster, listStorageNodes(cluster).getFirst(), "value-b");

      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), findText(file, "value-b")));

      assertRefusal(cluster);
      assertRefusal(cluster);
    }
  }

  /** The two replicas that answer the seal first are a recovery quorum without an intact copy. */
  @Test
  void recoversFromDeclaredReplicaThatReturnsWithSlowerLink() throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1));
        var network = cluster.startNodesWithProxies()) {
      var processes = new LocalCluster(directory);
      commitValues(cluster, "value-a");
      processes.terminateNode("storage-3");
      commitValues(cluster, "value-b", "value-c");
      processes.terminateNode("storage-1");
      processes.terminateNode("storage-2");
      cluster.stopNodes().assertSuccess();
      flipBit(findLogFile(cluster, cluster.getNode("storage-1"), "value-b"), "value-b");
      for (NodeConfig node : ClusterConfig.load(cluster.getClusterFile()).nodes()) {
        if (!node.id().equals("storage-2")) {
          processes.launchNode(node.id());
        }
      }
      cluster.waitUntilStatus(status -> getRemedies(status).contains("FILE storage-2'"));
      cluster
          .runSubcommand("declare-lost", "--timeout=10", "storage-2")
          .assertFailure("sealstore:");
      cluster.waitUntilStatus(status -> getRemedies(status).contains("original disks"));

      network.addRule(
          new ProxyNetwork.Rule(
              (senderId, receiverId) -> List.of(senderId, receiverId).contains("storage-2"),
              Duration.ofMillis(40)));
      processes.launchNode("storage-2");

      cluster.waitUntilStatus(status -> status.get("available").asBoolean());
      assertValues(cluster, "value-a", "value-b", "value-c");
    }
  }

  /** Builds the files that a power loss leaves if it garbles every block of the second commit. */
  @Test
  void keepsAcknowledgedCommitWhenNextWriteIsTorn() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 0)) {
      commitValues(cluster, "value-a");
      NodeConfig node = listStorageNodes(cluster).getFirst();
      Path logFile = findLogFile(cluster, node, "value-a");
      Map<Path, byte[]> earlierFiles = new HashMap<>();
      for (Path file : listFiles(cluster, node, "storage.")) {
        earlierFiles.put(file, Files.readAllBytes(file));
      }
      byte[] tornBytes = Files.readAllBytes(logFile);
      commitValues(cluster, "value-b");
      cluster.killNode(node.id());
      cluster.stopNodes().assertSuccess();

      byte[] laterBytes = Files.readAllBytes(logFile);
      for (int start = 0; start < tornBytes.length; start += BLOCK_BYTES) {
        int end = start + BLOCK_BYTES;
        if (!Arrays.equals(tornBytes, start, end, laterBytes, start, end)) {
          Arrays.fill(tornBytes, start, end, (byte) 0x55);
        }
      }
      earlierFiles.put(logFile, tornBytes);
      for (Map.Entry<Path, byte[]> file : earlierFiles.entrySet()) {
        Files.write(file.getKey(), file.getValue());
      }

      cluster.startNodes();
      assertValues(cluster, "value-a");
    }
  }

  /** Starts all nodes, expects that they refuse to serve for lost data, and stops them. */
  private static void assertRefusal(ProcessCluster cluster) throws Exception {
    cluster.launchNodes();
    cluster.waitUntilStatus(status ->
        status.get("available").asBoolean() || getRemedies(status).contains("original disks"));
    JsonNode status = cluster.fetchStatus();
    assertThat(status.get("available").asBoolean()).as("status=%s", status).isFalse();
    cluster.stopNodes().assertSuccess();
  }

  private static String getRemedies(JsonNode status) {
    return status.get("problems").findValuesAsString("remedy").toString();
  }

  private static void commitValues(ProcessCluster cluster, String... values) {
    try (var client = cluster.connectClient()) {
      for (String value : values) {
        client.runTransaction(transaction -> {
          transaction.put(createKey(value), value.getBytes(ISO_8859_1));
          return true;
        });
      }
    }
  }

  private static void assertValues(ProcessCluster cluster, String... values) {
    try (var client = cluster.connectClient()) {
      for (String value : values) {
        assertThat(client.runTransaction(transaction -> transaction.get(createKey(value))).value())
            .contains(value.getBytes(ISO_8859_1));
      }
    }
  }

  private static Key createKey(String value) {
    return Key.of("records", Integer.toString(value.hashCode()));
  }

  private static List<NodeConfig> listStorageNodes(ProcessCluster cluster) {
    return ClusterConfig.load(cluster.getClusterFile()).nodes().stream()
        .filter(node -> node.roles().contains(Role.STORAGE))
        .toList();
  }

  private static List<Path> listFiles(ProcessCluster cluster, NodeConfig node, String namePart)
      throws IOException {
    try (Stream<Path> files = Files.list(node.resolveDataDirectory(cluster.getClusterFile()))) {
      return files
          .filter(file -> file.getFileName().toString().contains(namePart))
          .filter(file -> !file.toString().endsWith(".tmp"))
          .toList();
    }
  }

  private static Path findLogFile(ProcessCluster cluster, NodeConfig node, String value)
      throws IOException {
    for (Path file : listFiles(cluster, node, ".log")) {
      if (findText(file, value) >= 0) {
        return file;
      }
    }
    throw new AssertionError("no log file of node=" + node.id() + " holds value=" + value);
  }

  private static int findText(Path file, String text) throws IOException {
    return Files.readString(file, ISO_8859_1).indexOf(text);
  }

  private static void flipBit(Path file, String value) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[findText(file, value)] ^= 1;
    Files.write(file, bytes);
  }
}
