package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.NamedFeed;
import io.sealstore.log.disk.Directory;
import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** After a trim, the stored files are the only copy of the records. Real processes and files. */
@Execution(ExecutionMode.CONCURRENT)
class CheckpointFilesTest {
  private static final int COMMIT_COUNT = 60;

  @TempDir Path directory;

  private final RecordedTable table = new RecordedTable(/* seed= */ 1, /* maxValueBytes= */ 400);
  private ProcessCluster cluster;

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void keepsRecordsIfAllNodesAreKilledDuringCheckpoint() throws Exception {
    startWithCheckpoint(/* tolerance= */ 1);
    List<Path> earlierFiles = listStoredFiles("storage-1");

    cluster.killNodesDuringCheckpoint();
    cluster.startNodes();

    table.assertContents(cluster);
    cluster.runSubcommand("checkpoint").assertSuccess();
    assertThat(listStoredFiles("storage-1")).doesNotContainAnyElementsOf(earlierFiles);
    assertContentsAfterRestart();
  }

  @Test
  void restartsAndRestoresFromIncrementalCheckpoints() throws Exception {
    startWithCheckpoint(/* tolerance= */ 0);
    List<Path> firstFiles = listStoredFiles("storage-1");
    Path backup = directory.resolve("backup");

    for (int round = 0; round < 2; round++) {
      table.writeCommits(cluster, /* count= */ 3);
      overwriteRecordUntilTrim();
      assertContentsAfterRestart();
    }
    cluster.runSubcommand("backup", "--to", backup).assertSuccess();

    assertThat(listStoredFiles("storage-1")).containsAnyElementsOf(firstFiles);
    assertRestore(backup);
  }

  @Test
  void repairsDamagedDeletedAndLostFilesOfEachStorageNode() throws Exception {
    startWithCheckpoint(/* tolerance= */ 1);
    waitUntilFullyReplicated();
    Map<Path, byte[]> intactFiles = readFiles(listStoredFiles("storage-1"));

    cluster.killNode("storage-1");
    for (Path file : listStoredFiles("storage-1")) {
      Files.write(file, flipBit(Files.readAllBytes(file)));
    }
    assertRepair("storage-1", intactFiles);

    cluster.killNode("storage-2");
    for (Path file : listStoredFiles("storage-2")) {
      Files.delete(file);
    }
    assertRepair("storage-2", intactFiles);

    cluster.killNode("storage-3");
    Directories.deleteRecursively(cluster.getDataDirectory("storage-3"));
    assertRepair("storage-3", intactFiles);

    assertContentsAfterRestart();
    CommandResult.runCommand("log", "verify", "--config", cluster.getClusterFile()).assertSuccess();
  }

  @Test
  void refusesReadsUntilOnlyCopyOfFileIsIntact() throws Exception {
    startWithCheckpoint(/* tolerance= */ 0);
    cluster.killNodes();
    Map<Path, byte[]> intactFiles = readFiles(listStoredFiles("storage-1"));
    for (Path file : listStoredFiles("storage-1")) {
      Files.write(file, flipBit(Files.readAllBytes(file)));
    }

    cluster.launchNodes();
    cluster.waitUntilStatus(status -> status.get("epoch").asLong() > 1);
    cluster
        .runSubcommand("get", FormatSample.TABLE, "partition-1", "row-1", "--timeout", 10)
        .assertFailure("sealstore:");
    assertThat(cluster.fetchStatus().get("available").asBoolean()).isFalse();

    cluster.killNodes();
    writeFiles(cluster.getDataDirectory("storage-1"), intactFiles);
    cluster.startNodes();
    table.assertContents(cluster);
  }

  @Test
  void erasesDeletedValueFromStorageNodesAndReaders() throws Exception {
    startWithCheckpoint(/* tolerance= */ 1);
    // Random bytes do not compress.
    byte[] marker = new byte[16];
    new Random(3).nextBytes(marker);
    byte[] value = new String(marker, ISO_8859_1).repeat(3).getBytes(ISO_8859_1);
    Key key = Key.of("customer", "erased");
    try (var client = cluster.connectClient()) {
      client.commitConditionally(Map.of(), writes -> writes.put(key, value));
      cluster.runSubcommand("checkpoint").assertSuccess();
      assertThat(findFiles(marker)).anyMatch(CheckpointFilesTest::isStoredFile);
      client.commitConditionally(Map.of(), writes -> writes.delete(key));
    }

    JsonNode report = cluster.runSubcommand("checkpoint", "--erase", "--json").parseJson();

    assertThat(findFiles(marker)).isEmpty();
    assertThat(report.get("untrimmedNodes")).isEmpty();
    assertContentsAfterRestart();
  }

  /** The value shares the open log file with the checkpoint, as after a repair. */
  @Test
  void erasesLogFilesByDefault() throws Exception {
    cluster = ProcessCluster.startCluster(directory.resolve("source"), /* tolerance= */ 0);
    byte[] marker = new byte[16];
    new Random(3).nextBytes(marker);
    Key key = Key.of("customer", "erased");
    try (var client = cluster.connectClient()) {
      client.commitConditionally(Map.of(), writes -> writes.put(key, marker));
      client.commitConditionally(Map.of(), writes -> writes.delete(key));
    }
    assertThat(findFiles(marker)).isNotEmpty();

    cluster.runSubcommand("checkpoint").assertSuccess();

    assertThat(findFiles(marker)).allMatch(file -> file.toString().endsWith(".free"));
  }

  @Test
  void erasesRecycledLogFiles() throws Exception {
    cluster = ProcessCluster.startCluster(directory.resolve("source"), /* tolerance= */ 0);
    var random = new Random(3);
    byte[] marker = new byte[16];
    random.nextBytes(marker);
    byte[] value = new byte[500_000];
    Key key = Key.of("customer", "erased");
    try (var client = cluster.connectClient()) {
      // Only files of 32 MiB or more are recycled.
      for (int count = 0; count < 400; count++) {
        random.nextBytes(value);
        System.arraycopy(marker, 0, value, 0, marker.length);
        client.commitConditionally(Map.of(), writes -> writes.put(key, value));
      }
      client.commitConditionally(Map.of(), writes -> writes.delete(key));
    }

    cluster.runSubcommand("checkpoint", "--erase").assertSuccess();

    assertThat(findFiles(marker)).isEmpty();
  }

  @Test
  void confirmsNoErasureWhileSpareIsDown() throws Exception {
    var topology = new LocalTopology(/* basePort= */ 7100, 0, 1, /* spareCount= */ 1, 1, 1, 1);
    cluster = new ProcessCluster(directory.resolve("source"), topology);
    cluster.startNodes();
    cluster.killNode("storage-2");

    cluster.runSubcommand("checkpoint").assertSuccess();
    assertThat(cluster.runSubcommand("checkpoint", "--erase", "--json").assertUnconfirmed())
        .contains("storage-2");
  }

  /** The feed has acknowledged the delete, but holds later entries of the same log file. */
  @Test
  void erasesLogFilesOnceFeedAcknowledges() throws Exception {
    cluster = ProcessCluster.startCluster(directory.resolve("source"), /* tolerance= */ 0);
    CommandResult.runCommand("feed", "create", "audit", "--config", cluster.getClusterFile())
        .assertSuccess();
    byte[] marker = new byte[16];
    new Random(3).nextBytes(marker);
    Key key = Key.of("customer", "erased");
    try (var client = cluster.connectClient()) {
      NamedFeed feed = client.openNamedFeed("audit");
      client.commitConditionally(Map.of(), writes -> writes.put(key, marker));
      client.commitConditionally(Map.of(), writes -> writes.delete(key));
      feed.acknowledge(client.fetchLatestPosition());
      assertThat(findFiles(marker)).isNotEmpty();

      var erasure =
          new FutureTask<>(() -> cluster.runSubcommand("checkpoint", "--erase", "--json"));
      Thread.startVirtualThread(erasure);
      while (!erasure.isDone()) {
        feed.readPage();
        feed.acknowledge();
      }

      JsonNode report = erasure.get().parseJson();
      assertThat(report.get("holdingFeeds")).isEmpty();
      assertThat(report.get("untrimmedNodes")).isEmpty();
    }
    assertThat(findFiles(marker)).isEmpty();
  }

  @Test
  void backsUpOnlyFilesThatBaseLacks() throws Exception {
    startWithCheckpoint(/* tolerance= */ 0);
    Path base = directory.resolve("base");
    Path backup = directory.resolve("backup");
    cluster.runSubcommand("backup", "--to", base).assertSuccess();
    Path damagedFile =
        listFiles(base).stream().filter(BackupTest::isCheckpointFile).findFirst().orElseThrow();
    Files.write(damagedFile, flipBit(Files.readAllBytes(damagedFile)));
    table.writeCommits(cluster, COMMIT_COUNT);
    String damagedHash = damagedFile.getFileName().toString().substring("checkpoint-".length());
    for (Path file : listStoredFiles("storage-1")) {
      if (!file.toString().endsWith(damagedHash)) {
        Files.write(file, flipBit(Files.readAllBytes(file)));
      }
    }

    cluster.runSubcommand("backup", "--to", backup, "--base", base).assertSuccess();

    Directories.deleteRecursively(base);
    assertRestore(backup);
  }

  /** Without replication, each entry and file of the removed stripe has only one source. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRecordsAfterRemovalOfStripeAndItsNode(boolean hasEqualCapacities) throws Exception {
    Path clusterDirectory = directory.resolve("source");
    cluster = new ProcessCluster(clusterDirectory, new LocalTopology(1, 0, 2, 0, 1, 1, 1));
    cluster.startNodes();
    // With equal capacities both stripes get files, whatever else uses the file system.
    if (hasEqualCapacities) {
      Path clusterFile = cluster.getClusterFile();
      Files.writeString(clusterFile, "log_capacity_mib = 256\n" + Files.readString(clusterFile));
      cluster.killAndLaunchNodes();
      cluster.runSubcommand("status", "--wait").assertSuccess();
    }
    table.writeCommits(cluster, COMMIT_COUNT);
    cluster.runSubcommand("checkpoint").assertSuccess();
    table.writeCommits(cluster, COMMIT_COUNT);
    if (hasEqualCapacities) {
      assertThat(listStoredFiles("storage-2")).isNotEmpty();
    }

    try (var client = cluster.connectClient();
        var increments = new IncrementLoop(client)) {
      CommandResult.runCommand("local", "start", "--dir", clusterDirectory, "--stripes=1")
          .assertSuccess();
      increments.finishAndCheck();
    }

    assertThat(cluster.findProcess("storage-2")).isEmpty();
    cluster.killAndLaunchNodes();
    cluster.runSubcommand("status", "--wait").assertSuccess();
    table.assertContents(cluster);
    CommandResult.runCommand("log", "verify", "--config", cluster.getClusterFile()).assertSuccess();
  }

  /** Replaces the cluster by one with more shards and stripes. */
  private void assertRestore(Path backup) throws Exception {
    cluster.close();
    cluster = ProcessCluster.startShardedCluster(directory.resolve("target"));
    cluster.runSubcommand("restore", "--from", backup).assertSuccess();
    table.assertRestoredContents(cluster);
  }

  private void startWithCheckpoint(int tolerance) throws Exception {
    cluster =
        new ProcessCluster(directory.resolve("source"), LocalTopology.createDefault(tolerance));
    cluster.startNodes();
    table.writeCommits(cluster, COMMIT_COUNT);
    cluster.runSubcommand("checkpoint").assertSuccess();
    table.writeCommits(cluster, COMMIT_COUNT);
    assertThat(listStoredFiles("storage-1")).isNotEmpty();
  }

  /** Grows the log, and not the data, until a checkpoint has replaced all earlier entries. */
  private void overwriteRecordUntilTrim() throws Exception {
    byte[] value = new byte[256 << 10];
    try (var client = cluster.connectClient()) {
      long startPosition = client.fetchLatestPosition().value();
      long deadlineNanos = System.nanoTime() + ProcessCluster.TIMEOUT.toNanos();
      while (cluster.fetchStatus().get("trimPosition").asLong() <= startPosition) {
        assertThat(System.nanoTime() - deadlineNanos).as("time after the timeout").isNegative();
        for (int index = 0; index < 100; index++) {
          client.commitConditionally(Map.of(), writes -> writes.put(Key.of("padding", ""), value));
        }
      }
    }
  }

  private void assertContentsAfterRestart() throws Exception {
    cluster.killNodes();
    cluster.startNodes();
    table.assertContents(cluster);
  }

  /** The node must hold intact copies as soon as the cluster counts as fully replicated. */
  private void assertRepair(String nodeId, Map<Path, byte[]> expectedFiles) throws Exception {
    cluster.startNodes();
    waitUntilFullyReplicated();
    Map<Path, byte[]> files = readFiles(listStoredFiles(nodeId));
    assertThat(files.keySet()).isEqualTo(expectedFiles.keySet());
    files.forEach((name, bytes) -> assertThat(bytes).isEqualTo(expectedFiles.get(name)));
  }

  private void waitUntilFullyReplicated() throws Exception {
    cluster.waitUntilStatus(status -> status.get("fullyReplicated").asBoolean());
  }

  private List<Path> listStoredFiles(String nodeId) throws IOException {
    return listFiles(cluster.getDataDirectory(nodeId)).stream()
        .filter(CheckpointFilesTest::isStoredFile)
        .toList();
  }

  private List<Path> findFiles(byte[] marker) throws IOException {
    List<Path> matches = new ArrayList<>();
    for (Path nodeDirectory : listFiles(directory.resolve("source/data"))) {
      for (Path file : listFiles(nodeDirectory)) {
        try {
          if (readContents(file).contains(new String(marker, ISO_8859_1))) {
            matches.add(file);
          }
        } catch (NoSuchFileException _) {
          // The running node has deleted or renamed it.
        }
      }
    }
    return matches;
  }

  /** Omits the checksum after each page of a stored file, which can divide a value. */
  private static String readContents(Path file) throws IOException {
    String contents = Files.readString(file, ISO_8859_1);
    return isStoredFile(file) ? contents.replaceAll("(?s)(.{4092}).{4}", "$1") : contents;
  }

  private static boolean isStoredFile(Path file) {
    return file.getFileName().toString().startsWith(Directory.STORED_FILE_PREFIX);
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.sorted().toList();
    }
  }

  private static Map<Path, byte[]> readFiles(List<Path> files) throws IOException {
    Map<Path, byte[]> contentsByName = new HashMap<>();
    for (Path file : files) {
      contentsByName.put(file.getFileName(), Files.readAllBytes(file));
    }
    return contentsByName;
  }

  private static void writeFiles(Path parent, Map<Path, byte[]> contentsByName) throws IOException {
    Files.createDirectories(parent);
    for (Map.Entry<Path, byte[]> file : contentsByName.entrySet()) {
      Files.write(parent.resolve(file.getKey()), file.getValue());
    }
  }

  private static byte[] flipBit(byte[] bytes) {
    if (bytes.length > 0) {
      bytes[bytes.length / 2] ^= 1;
    }
    return bytes;
  }
}
