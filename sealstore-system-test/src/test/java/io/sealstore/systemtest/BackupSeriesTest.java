package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.VersionedRecord;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.backup.BackupDirectory;
import io.sealstore.tools.backup.BackupManifest;
import io.sealstore.tools.backup.BackupManifest.LogSegment;
import io.sealstore.tools.backup.BackupSeries;
import io.sealstore.tools.files.DurableFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** The range, the retention and the lease of a continuous backup under faults. */
@Execution(ExecutionMode.CONCURRENT)
class BackupSeriesTest {
  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();
  private Path series;
  private ProcessCluster source;

  @BeforeEach
  void startSource() throws Exception {
    series = directory.resolve("series");
    source = ProcessCluster.startCluster(directory.resolve("source"), 0);
  }

  @AfterEach
  void stopProcesses() throws Exception {
    stopBackups();
    source.close();
  }

  @Test
  void keepsFirstTimeAfterSplitCommit() throws Exception {
    long position = putSeat(source, "a", 1);
    source.runSubcommand("checkpoint").assertSuccess();
    startBackup();
    long firstTimeMillis = waitUntilCovered(position).firstTimeMillis();

    BackupManifest manifest = waitUntilCovered(putSeat(source, "a", 600_000));

    assertThat(manifest.firstTimeMillis()).isEqualTo(firstTimeMillis);
  }

  @Test
  void startsRangeOfRestoredClusterAtEndOfRestore() throws Exception {
    putSeat(source, "a", 1);
    source.runSubcommand("backup", "--to", directory.resolve("first")).assertSuccess();
    Path second = directory.resolve("second");
    JsonNode range;
    try (var restored = ProcessCluster.startCluster(directory.resolve("restored"), 0)) {
      restored.runSubcommand("restore", "--from", directory.resolve("first")).assertSuccess();
      range = restored.runSubcommand("backup", "--to", second, "--json").parseJson();
    }

    for (String option : List.of("position", "time")) {
      String point =
          range.at(option.equals("time") ? "/ranges/0/firstTime" : "/firstPosition").asString();
      try (var target = ProcessCluster.startCluster(directory.resolve(option), 0)) {
        target.runSubcommand("restore", "--from", second, "--" + option, point).assertSuccess();
        target.runSubcommand("get", "seat", "a").assertSuccess();
      }
    }
  }

  @Test
  void startsRangeOfVersion2ManifestAtEndOfRestore() throws Exception {
    putSeat(source, "a", 1);
    source.runSubcommand("backup", "--to", directory.resolve("first")).assertSuccess();
    Path second = directory.resolve("second");
    JsonNode report;
    try (var restored = ProcessCluster.startCluster(directory.resolve("restored"), 0)) {
      restored.runSubcommand("restore", "--from", directory.resolve("first")).assertSuccess();
      report = restored.runSubcommand("backup", "--to", second, "--json").parseJson();
    }
    LegacyManifests.convertToVersion2(second);

    assertThat(CommandResult.runCommand("verify-backup", "--from", second, "--json").parseJson())
        .isEqualTo(report);
  }

  @Test
  void startsRangeOfVersion2ManifestThatPrecedesRestoreAtItsEnd() throws Exception {
    Path first = directory.resolve("first");
    putSeat(source, "a", 1);
    source.runSubcommand("backup", "--to", first).assertSuccess();
    createSourceAnew();
    // Otherwise the probe of "local start" is a commit that precedes the restore.
    source.runSubcommand("checkpoint").assertSuccess();
    startBackup();
    long emptyPosition = waitUntilCovered(0).getLastPosition();
    source.runSubcommand("restore", "--from", first).assertSuccess();
    BackupManifest expected = waitUntilCovered(putSeat(source, "b", 1));
    stopBackups();
    LegacyManifests.convertToVersion2(getGeneration(1));

    BackupManifest manifest = new BackupSeries(series).readGenerations().getFirst().manifest();

    assertThat(manifest.getFirstPosition())
        .isGreaterThan(emptyPosition)
        .isEqualTo(expected.getFirstPosition());
    assertThat(manifest.firstTimeMillis()).isEqualTo(expected.firstTimeMillis());
  }

  @Test
  void restoresEmptyStateAtPositionWithinRestore() throws Exception {
    Path first = directory.resolve("first");
    startBackup();
    waitUntilCovered(putSeat(source, "a", 1));
    source.runSubcommand("backup", "--to", first).assertSuccess();
    source.runSubcommand("delete", "seat", "a").assertSuccess();
    source.runSubcommand("restore", "--from", first).assertSuccess();
    long restoredVersion = readSeat(source, "a").orElseThrow().version();
    waitUntilCovered(putSeat(source, "b", 1));

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target
          .runSubcommand("restore", "--from", series, "--position", restoredVersion)
          .assertSuccess();

      assertThat(readSeat(target, "a")).isEmpty();
    }
  }

  private static Optional<VersionedRecord> readSeat(ProcessCluster cluster, String name) {
    try (var client = cluster.connectClient()) {
      return client.runReadOnly(tx -> tx.getRecord(Key.of("seat", name))).value();
    }
  }

  @Test
  void refusesAnotherLogThatIsTrimmedBeyondTheBackup() throws Exception {
    startBackup();
    waitUntilCovered(putSeat(source, "a", 1));
    stopBackups();

    createSourceAnew();
    putSeat(source, "b", 1);
    putSeat(source, "c", 1);
    source.runSubcommand("checkpoint").assertSuccess();
    source.stopNodes().assertSuccess();
    source.startNodes();

    Process backup = startBackup(source);
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            Optional.of("the backup runs")
                .filter(_ -> backup.isAlive() && !Files.exists(getGeneration(2))));

    assertThat(getGeneration(2)).doesNotExist();
    source.runSubcommand("backup", "--to", series, "--continuous").assertFailure("another log");
  }

  @Test
  void restoresBesideSupervisedBackupOfFormerLog() throws Exception {
    startBackup();
    waitUntilCovered(putSeat(source, "a", 1));
    stopBackups();
    createSourceAnew();

    try (var executor = Executors.newSingleThreadExecutor()) {
      startBackup(source).waitFor();
      Future<CommandResult> restore =
          executor.submit(() -> source.runSubcommand("restore", "--from", series));
      while (!restore.isDone()) {
        assertThat(startBackup(source).waitFor()).isOne();
      }
      restore.get().assertSuccess();
    }
  }

  /** No manifest is written meanwhile, for longer than a stopped backup's lease lasts. */
  @Test
  void keepsLeaseWhileNoGatewayAnswers() throws Exception {
    startBackup();
    waitUntilCovered(putSeat(source, "a", 1));
    source.killNode("gateway-1");

    source.runSubcommand("checkpoint", "--timeout", 30).assertFailure("did not reply");
    source.startNodes();

    waitUntilCovered(putSeat(source, "b", 1));
    assertThat(new BackupSeries(series).readGenerations()).hasSize(1);
  }

  @Test
  void refusesOrdinaryBackupIntoGenerationOfRunningOne() throws Exception {
    startBackup();
    waitUntilCovered(putSeat(source, "a", 1));

    source.runSubcommand("backup", "--to", getGeneration(1)).assertFailure("is locked");
  }

  @Test
  void deletesNoGenerationWhileAnotherProcessReads() throws Exception {
    createTwoGenerations();
    try (var _ = new BackupSeries(series).preventDeletion()) {
      startBackup(source, "--retention", 0);
      waitUntilCovered(putSeat(source, "c", 1));
      waitUntilCovered(putSeat(source, "d", 1));

      assertThat(getGeneration(1)).exists();
    }
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> Optional.of("generation 1 exists").filter(_ -> Files.exists(getGeneration(1))));
  }

  /** The creation of the next log file fails, as on a full disk. */
  @Test
  void appliesRetentionBeforeFirstWrite() throws Exception {
    createTwoGenerations();
    Path logFile = getGeneration(2).resolve("log-000001");
    Files.createDirectories(logFile.resolve("child"));

    runBackupWithZeroRetention().assertFailure(logFile.toString());

    assertThat(getGeneration(1)).doesNotExist();
    runCommand("verify-backup", "--from", series).assertSuccess();
  }

  @Test
  void continuesAfterRestartDuringOutage() throws Exception {
    createTwoGenerations();
    source.killNodes();
    Process backup =
        CommandResult.createCommand(
                "backup", "--config", source.getClusterFile(), "--to", series, "--continuous")
            .start();
    processes.add(backup);

    assertThat(
            backup.errorReader().lines().anyMatch(line -> line.contains("Waiting for the cluster")))
        .as("the backup waits instead of exiting")
        .isTrue();
    source.startNodes();
    waitUntilCovered(putSeat(source, "c", 1));
  }

  @Test
  void restoresAndContinuesBesideDamagedManifest() throws Exception {
    long firstPosition = createTwoGenerations();
    try (var channel = FileChannel.open(getGeneration(2).resolve("manifest"), WRITE)) {
      channel.truncate(20);
    }
    runCommand("verify-backup", "--from", series).assertFailure("fails its checksum");

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target.runSubcommand("restore", "--from", series).assertFailure("fails its checksum");
      target
          .runSubcommand("restore", "--from", series, "--position", firstPosition)
          .assertSuccess();
    }
    startBackup();
    waitUntilCovered(putSeat(source, "c", 1));
    stopBackups();

    try (var target = ProcessCluster.startCluster(directory.resolve("latest"), 0)) {
      target.runSubcommand("restore", "--from", series).assertSuccess();
      target.runSubcommand("get", "seat", "c").assertSuccess();
    }
  }

  /** A copy of a running backup can have a manifest that is newer than its log file. */
  @Test
  void startsNewGenerationAfterTruncatedOne() throws Exception {
    createTwoGenerations();
    Files.write(getGeneration(2).resolve("log-000000"), new byte[0]);

    startBackup();
    waitUntilCovered(putSeat(source, "c", 1));
    stopBackups();

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target.runSubcommand("restore", "--from", series).assertSuccess();
      target.runSubcommand("get", "seat", "c").assertSuccess();
    }
  }

  @Test
  void keepsPredecessorOfTruncatedGeneration() throws Exception {
    createTwoGenerations();
    Files.write(getGeneration(2).resolve("log-000000"), new byte[0]);
    Path undeletableFile = getGeneration(3).resolve("checkpoint");
    Files.createDirectories(undeletableFile.resolve("child"));
    Files.createFile(getGeneration(3).resolve("unfinished"));

    // It applies the retention, and then fails to delete the incomplete generation.
    runBackupWithZeroRetention().assertFailure(undeletableFile.toString());

    assertThat(getGeneration(1)).exists();
  }

  @Test
  void refusesOtherClusterIdAfterTruncatedGeneration() throws Exception {
    createTwoGenerations();
    changeIdentity(getGeneration(2), "-other", /* fingerprintDelta= */ 0);
    Files.write(getGeneration(2).resolve("log-000000"), new byte[0]);

    assertBackupRefusesSource();
  }

  @Test
  void refusesOtherLastEntryAfterTruncatedGeneration() throws Exception {
    createTwoGenerations();
    changeIdentity(getGeneration(2), "", /* fingerprintDelta= */ 1);
    Files.write(getGeneration(2).resolve("log-000000"), new byte[0]);

    assertBackupRefusesSource();
  }

  @Test
  void refusesOtherLastEntryBeforeDamagedManifest() throws Exception {
    createTwoGenerations();
    changeIdentity(getGeneration(2), "", /* fingerprintDelta= */ 1);
    Files.write(
        Files.createDirectory(getGeneration(3)).resolve("manifest"),
        Arrays.copyOf(Files.readAllBytes(getGeneration(2).resolve("manifest")), 20));

    assertBackupRefusesSource();
  }

  @Test
  void verifiesGenerationAfterDamagedOne() throws Exception {
    createTwoGenerations();
    String expectedRange = "lastPosition=" + readNewestManifest().getLastPosition();

    for (String name : List.of("log-000000", "manifest")) {
      Path file = getGeneration(1).resolve(name);
      try (var channel = FileChannel.open(file, WRITE)) {
        channel.truncate(20);
      }
      runCommand("verify-backup", "--from", series).assertFailure("file=" + file, expectedRange);
    }
  }

  @Test
  void restoresFromPredecessorOfTruncatedGeneration() throws Exception {
    long position = putSeat(source, "a", 1);
    source.runSubcommand("backup", "--to", getGeneration(1)).assertSuccess();
    source.runSubcommand("backup", "--to", getGeneration(2)).assertSuccess();
    Files.write(getGeneration(2).resolve("log-000000"), new byte[0]);

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target.runSubcommand("restore", "--from", series, "--position", position).assertSuccess();
      target.runSubcommand("get", "seat", "a").assertSuccess();
    }
  }

  @Test
  void deletesNoGenerationOfOtherCluster() throws Exception {
    createTwoGenerations();
    changeIdentity(getGeneration(2), "-other", /* fingerprintDelta= */ 0);

    runBackupWithZeroRetention().assertFailure("another log");

    assertThat(getGeneration(1)).exists();
  }

  @Test
  void deletesNoGenerationOfLogWithOtherLastEntry() throws Exception {
    createTwoGenerations();
    changeIdentity(getGeneration(2), "", /* fingerprintDelta= */ 1);
    Files.createDirectory(getGeneration(3));

    runBackupWithZeroRetention().assertFailure("another log");

    assertThat(getGeneration(1)).exists();
    assertThat(getGeneration(3)).exists();
  }

  @Test
  void verifiesGenerationAfterUnreadableManifest() throws Exception {
    createTwoGenerations();
    String expectedRange = "lastPosition=" + readNewestManifest().getLastPosition();
    Path manifestFile = getGeneration(1).resolve("manifest");
    Files.delete(manifestFile);
    Files.createDirectory(manifestFile);

    runCommand("verify-backup", "--from", series).assertFailure(expectedRange);
  }

  @Test
  void restoresNoOlderGenerationIfNewestManifestIsMissing() throws Exception {
    long firstPosition = createTwoGenerations();
    startBackup();
    waitUntilCovered(putSeat(source, "c", 1));
    waitUntilCovered(putSeat(source, "d", 1));
    stopBackups();
    Files.createFile(Files.createDirectory(getGeneration(3)).resolve("checkpoint"));
    Files.createFile(getGeneration(3).resolve("unfinished"));
    runCommand("verify-backup", "--from", series).assertSuccess();
    Files.delete(getGeneration(2).resolve("manifest"));

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target.runSubcommand("restore", "--from", series).assertFailure("manifest is missing");
      Path lost = Files.move(getGeneration(2), directory.resolve("lost"));
      target.runSubcommand("restore", "--from", series).assertFailure("000000002 holds no backup");
      Files.move(lost, getGeneration(2));
      target
          .runSubcommand("restore", "--from", series, "--position", firstPosition)
          .assertSuccess();
    }
    runCommand("verify-backup", "--from", series).assertFailure("manifest is missing");
    startBackup();
    waitUntilCovered(putSeat(source, "e", 1));
    assertThat(getGeneration(3).resolve("manifest")).exists();
  }

  @Test
  void restoresNoOlderGenerationIfNewestManifestIsUnreadable() throws Exception {
    createTwoGenerations();
    Path manifestFile = getGeneration(2).resolve("manifest");
    Files.delete(manifestFile);
    // With a link to itself, stat fails too, as it does for EIO or EACCES.
    Files.createSymbolicLink(manifestFile, manifestFile);

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0)) {
      target.runSubcommand("restore", "--from", series).assertFailure("file=" + manifestFile);
    }
    startBackup();
    waitUntilCovered(putSeat(source, "c", 1));
    assertThat(manifestFile).isSymbolicLink();
  }

  @Test
  void refusesBackupIfNoManifestIsReadable() throws Exception {
    createTwoGenerations();
    for (int number : List.of(1, 2)) {
      Files.delete(getGeneration(number).resolve("manifest"));
      Files.createDirectory(getGeneration(number).resolve("manifest"));
    }

    runBackupWithZeroRetention().assertFailure("cannot read file=");

    assertThat(getGeneration(1)).exists();
  }

  private CommandResult runBackupWithZeroRetention() throws Exception {
    return source.runSubcommand("backup", "--to", series, "--continuous", "--retention", 0);
  }

  private void assertBackupRefusesSource() throws Exception {
    Process backup =
        CommandResult.createCommand(
                "backup", "--config", source.getClusterFile(), "--to", series, "--continuous")
            .start();
    processes.add(backup);

    Optional<String> outcome =
        backup
            .errorReader()
            .lines()
            .filter(line -> line.contains("another log") || line.contains("lastPosition="))
            .findFirst();
    assertThat(outcome.orElseThrow()).contains("holds a backup of another log");
    assertThat(backup.waitFor()).isOne();
  }

  /** Simulates a backup of another log with the same logId, as all logs of version 0.2.0 have. */
  private static void changeIdentity(Path generation, String clusterIdSuffix, long fingerprintDelta)
      throws IOException {
    BackupManifest manifest = new BackupDirectory(generation).readManifest();
    LogSegment segment = manifest.segments().getFirst();
    var changedManifest =
        new BackupManifest(
            manifest.backupId(),
            manifest.clusterId() + clusterIdSuffix,
            manifest.logId(),
            manifest.shardCount(),
            manifest.checkpoints(),
            manifest.checkpointBytes(),
            List.of(
                new LogSegment(
                    segment.sizeBytes(),
                    segment.endFingerprint() + fingerprintDelta,
                    segment.end())),
            manifest.summary(),
            manifest.lastTimeMillis(),
            manifest.initialBytes(),
            manifest.witness(),
            manifest.endsInRestore(),
            manifest.lostRanges());
    var envelope = new Envelope<>(BackupManifest.class, 4, new DiskOwner("", "backup"));
    DurableFiles.replaceFile(generation.resolve("manifest"), envelope.encode(changedManifest));
  }

  /** Returns a position of the first generation, which a retention of 0 makes obsolete. */
  private long createTwoGenerations() throws Exception {
    long position = putSeat(source, "a", 1);
    source.runSubcommand("backup", "--to", getGeneration(1)).assertSuccess();
    source.runSubcommand("checkpoint").assertSuccess();
    putSeat(source, "b", 1);
    source.runSubcommand("backup", "--to", getGeneration(2)).assertSuccess();
    Files.createFile(series.resolve("continuous.lock"));
    Files.createFile(series.resolve("retention.lock"));
    return position;
  }

  private void createSourceAnew() throws Exception {
    source.killNodes();
    Files.move(directory.resolve("source/data"), directory.resolve("lost-data"));
    Files.createFile(directory.resolve("source/bootstrap.pending"));
    source.startNodes();
  }

  private Path getGeneration(int number) {
    return series.resolve("generation-00000000" + number);
  }

  private void startBackup() throws IOException {
    startBackup(source);
  }

  private Process startBackup(ProcessCluster cluster, Object... options) throws IOException {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "backup", "--config", cluster.getClusterFile(), "--to", series, "--continuous"));
    arguments.addAll(List.of(options));
    processes.add(
        CommandResult.createCommand(arguments.toArray()).redirectError(Redirect.INHERIT).start());
    return processes.getLast();
  }

  private void stopBackups() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  private BackupManifest waitUntilCovered(long position) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          try {
            long lastPosition = readNewestManifest().getLastPosition();
            return Optional.of("lastPosition=" + lastPosition).filter(_ -> lastPosition < position);
          } catch (IOException e) {
            return Optional.of(e.toString());
          }
        });
    return readNewestManifest();
  }

  private BackupManifest readNewestManifest() throws IOException {
    return new BackupSeries(series)
        .readIntactGenerations(/* needsNewest= */ true)
        .getLast()
        .manifest();
  }

  private static long putSeat(ProcessCluster cluster, String seat, int sizeBytes) {
    try (SealstoreClient client = cluster.connectClient()) {
      return client
          .commitConditionally(
              Map.of(), writes -> writes.put(Key.of("seat", seat), new byte[sizeBytes]))
          .position()
          .value();
    }
  }
}
