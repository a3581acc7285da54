package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.admin.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens data that each version of the formats wrote. A failure means that a change has broken the
 * promise in docs/formats.md: fix the change, and never regenerate an archive.
 */
@ParameterizedClass
@ValueSource(
    strings = {
      "1",
      "2",
      "2-released",
      "2-upgraded-to-3",
      "3",
      "3-complete",
      "3-released",
      "4",
      "5",
      "6"
    })
@Execution(ExecutionMode.CONCURRENT)
class ReleasedFormatTest {
  /**
   * The first sample of version 3 has no fence, no fixed id and one copy per progress file.
   * Versions 0.2.0 and 0.3.0 wrote the released ones, and 0.3.0 ran on that of 0.2.0 for the
   * upgraded one.
   */
  @Parameter String formatVersion;

  @TempDir Path directory;

  @Test
  void startsNodesOnReleasedDataDirectories() throws Exception {
    FormatSample sample = extractSample();
    try (var cluster = sample.createCluster(directory)) {
      ClusterConfig config = ClusterConfig.load(cluster.getClusterFile());
      Map<String, Long> unindexedCounts = new TreeMap<>();
      for (String nodeId : config.toTopology().getNodeIds(Role.STORAGE)) {
        unindexedCounts.put(nodeId, countUnindexedFiles(config.getNode(nodeId)));
      }

      cluster.startNodes();

      checkContents(cluster, sample);
      checkNothingWasDamaged(cluster, config, unindexedCounts);
    }
  }

  /** The simulator interrupts the first start at each disk operation, but has no old entries. */
  @Test
  void startsNodesAfterFirstStartWasKilled() throws Exception {
    FormatSample sample = extractSample();
    try (var cluster = sample.createCluster(directory)) {
      CommandResult.runCommand("upgrade", "adopt", "--config", cluster.getClusterFile())
          .assertSuccess();
      Path stateFile = directory.resolve("data/storage-1/storage.state");
      byte[] oldState = Files.readAllBytes(stateFile);
      cluster.launchNodes();
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () ->
              Arrays.equals(Files.readAllBytes(stateFile), oldState)
                  ? Optional.of("file=" + stateFile + " is unchanged")
                  : Optional.empty());
      cluster.killNodes();

      cluster.startNodes();

      checkContents(cluster, sample);
    }
  }

  /** The first checkpoint in files replaces the one in the log, which is then trimmed. */
  @Test
  void keepsContentsIfFirstCheckpointIsKilled(@TempDir Path targetDirectory) throws Exception {
    FormatSample sample = extractSample();
    Path backup = directory.resolve("backup-before-checkpoint");
    try (var cluster = sample.createCluster(directory)) {
      cluster.startNodes();
      cluster.killNodesDuringCheckpoint();
      cluster.startNodes();
      cluster.runSubcommand("backup", "--to", backup).assertSuccess();

      cluster.runSubcommand("checkpoint").assertSuccess();
      String feedName = sample.listedTextsByCommand().get("feed");
      if (feedName != null) {
        FormatSample.acknowledgeFeed(cluster, feedName);
        cluster.runSubcommand("checkpoint").assertSuccess();
      }
      cluster.killNodes();
      cluster.startNodes();

      assertThat(Position.getOffset(cluster.fetchStatus().get("trimPosition").asLong()))
          .isGreaterThan(sample.lastOffset());
      checkState(cluster, sample);
    }
    checkRestore(backup, targetDirectory, sample);
  }

  @Test
  void restoresReleasedBackup(@TempDir Path clusterDirectory) throws Exception {
    checkRestore(directory.resolve("backup"), clusterDirectory, extractSample());
  }

  /** Before version 4, the file {@code checkpoint} holds all of a checkpoint. */
  @Test
  void detectsDamagedCheckpointOfReleasedBackup() throws Exception {
    var _ = extractSample();
    Path backup = directory.resolve("backup");
    CommandResult.runCommand("verify-backup", "--from", backup).assertSuccess();
    Path file;
    try (Stream<Path> files = Files.list(backup)) {
      file =
          files.filter(BackupTest::isCheckpointFile).findAny().orElse(backup.resolve("checkpoint"));
    }
    byte[] contents = Files.readAllBytes(file);
    contents[contents.length - 1] ^= 1;
    Files.write(file, contents);

    CommandResult.runCommand("verify-backup", "--from", backup).assertFailure("file=" + file);
  }

  private void checkRestore(Path backup, Path clusterDirectory, FormatSample sample)
      throws Exception {
    try (var cluster = ProcessCluster.startCluster(clusterDirectory, /* tolerance= */ 0);
        var client = cluster.connectClient()) {
      cluster.runSubcommand("restore", "--from", backup).assertSuccess();

      assertThat(FormatSample.removeVersions(FormatSample.readRecords(client)))
          .isEqualTo(FormatSample.removeVersions(sample.records()));
      checkListings(cluster, sample);
      checkCounters(client, sample);
      checkIdempotencyKeys(client, sample);
    }
  }

  private FormatSample extractSample() throws Exception {
    return FormatSample.extractArchive(formatVersion, directory);
  }

  private void checkContents(ProcessCluster cluster, FormatSample sample) throws Exception {
    checkState(cluster, sample);
    assertThat(
            FormatSample.formatEntries(
                FormatSample.readLog(cluster, sample.firstOffset(), sample.lastOffset())))
        .isEqualTo(sample.entries());
  }

  private void checkState(ProcessCluster cluster, FormatSample sample) throws Exception {
    checkListings(cluster, sample);
    try (var client = cluster.connectClient()) {
      assertThat(FormatSample.readRecords(client)).isEqualTo(sample.records());
      checkCounters(client, sample);
      checkIdempotencyKeys(client, sample);
      sample
          .positionsByTransactionId()
          .forEach((id, position) ->
              assertThat(client.resolveOutcome(id)).contains(new Position(position)));
      assertThat(client.resolveOutcome(sample.abortedTransactionId())).isEmpty();
    }
  }

  private static void checkListings(ProcessCluster cluster, FormatSample sample) throws Exception {
    for (Map.Entry<String, String> expected : sample.listedTextsByCommand().entrySet()) {
      assertThat(
              CommandResult.runCommand(
                      expected.getKey(), "list", "--json", "--config", cluster.getClusterFile())
                  .assertSuccess())
          .contains(expected.getValue());
    }
  }

  private void checkIdempotencyKeys(SealstoreClient client, FormatSample sample) {
    assertThat(sample.idempotencyKeys().isEmpty()).isEqualTo(formatVersion.equals("1"));
    for (String idempotencyKey : sample.idempotencyKeys()) {
      var result =
          client.commitConditionally(
              FormatSample.createIdempotentOptions(idempotencyKey),
              Map.of(),
              writes -> writes.put(Key.of(FormatSample.TABLE, "duplicate"), new byte[0]));
      assertThat(result.isDuplicate()).isTrue();
      assertThat(result.storedResult()).contains(idempotencyKey.getBytes(UTF_8));
    }
  }

  /** A node survives an unreadable index file or header, which would hide a change of either. */
  private static void checkNothingWasDamaged(
      ProcessCluster cluster, ClusterConfig config, Map<String, Long> unindexedCounts)
      throws Exception {
    for (NodeConfig node : config.nodes()) {
      assertThat(cluster.getNodeProcess(node.id()).getLogFile())
          .content()
          .doesNotContain("damaged", "checksum");
      if (node.hasRole(Role.STORAGE)) {
        assertThat(HttpEndpoint.ofNode(cluster, node.id()).getPath("/metrics").body())
            .contains(
                "\nsealstore_storage_scanned_files_total "
                    + unindexedCounts.get(node.id())
                    + ".0\n");
      }
    }
  }

  private long countUnindexedFiles(NodeConfig node) {
    List<String> names = List.of(directory.resolve(node.dataDirectory()).toFile().list());
    assertThat(names).anyMatch(name -> name.endsWith(".index"));
    return names.stream()
        .filter(name -> name.endsWith(".log") && !names.contains(name + ".index"))
        .count();
  }

  private static void checkCounters(SealstoreClient client, FormatSample sample) {
    assertThat(sample.counters())
        .isNotEmpty()
        .allSatisfy((name, value) ->
            assertThat(
                    client
                        .runReadOnly(view -> view.getCounter(Key.of(FormatSample.TABLE, name)))
                        .value())
                .isEqualTo(value));
  }
}
