package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.checker.CheckResult;
import io.sealstore.checker.HistoryChecker;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.checker.history.RestoredState;
import io.sealstore.checker.workload.Workload;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.backup.BackupManifest;
import io.sealstore.tools.backup.BackupSeries;
import io.sealstore.tools.backup.BackupSeries.Generation;
import io.sealstore.tools.backup.ContinuousBackup;
import io.sealstore.tools.bulk.Progress;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** A continuous backup across trims, outages and its own crash, and restores to a time. */
@Execution(ExecutionMode.CONCURRENT)
class ContinuousBackupTest {
  @TempDir Path directory;
  private Path backup;
  private ProcessCluster source;
  private SealstoreClient client;

  @BeforeEach
  void startSource() throws Exception {
    backup = directory.resolve("backup");
    source = ProcessCluster.startCluster(directory.resolve("source"), 0);
    client = source.connectClient();
  }

  @AfterEach
  void stopSource() throws Exception {
    client.close();
    source.close();
  }

  @Test
  void restoresATimeBeforeTrimsAndTheLatestStateAfterACrash() throws Exception {
    var settings = new Workload.Settings(/* clientCount= */ 8, /* rate= */ 200, /* seed= */ 1);
    try (var workload = new Workload(ClientConfig.load(source.getClusterFile()), settings)) {
      checkRestoresUnderLoad(workload);
    }
  }

  private void checkRestoresUnderLoad(Workload workload) throws Exception {
    CommittedTransaction firstSale;
    Position laterPosition;
    Position lastPosition;
    Instant missingTime;
    Process process = startBackup();
    try {
      waitUntilCovered(sellSeat("a").position());
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () ->
              Optional.of("the workload has no commit")
                  .filter(_ ->
                      workload.getHistory().stream()
                          .noneMatch(operation -> operation.status() == Status.COMMITTED)));
      firstSale = sellSeat("b");
      laterPosition = sellSeatAfter("c", firstSale.commitTime().orElseThrow());
      source.runSubcommand("checkpoint").assertSuccess();
      waitUntilCovered(sellSeat("d").position());
      source.runSubcommand("backup", "--to", backup, "--continuous").assertFailure("is locked");
      source.stopNodes().assertSuccess();
      source.startNodes();
      waitUntilCovered(sellSeat("e").position());
    } finally {
      process.destroyForcibly().waitFor();
    }
    missingTime = sellSeat("f").commitTime().orElseThrow();
    sellSeatAfter("g", missingTime);
    // This waits until the lease of the killed process has expired.
    source.runSubcommand("checkpoint").assertSuccess();
    process = startBackup();
    try {
      lastPosition = sellSeat("h").position();
      waitUntilCovered(lastPosition);
    } finally {
      process.destroyForcibly().waitFor();
    }

    workload.finishHistory();
    CheckResult result = HistoryChecker.checkHistory(workload.getHistory());
    assertThat(result.violations()).isEmpty();

    Instant firstTime = firstSale.commitTime().orElseThrow();
    JsonNode report = runCommand("verify-backup", "--from", backup, "--json").parseJson();
    assertThat(report.get("ranges")).hasSize(2);
    assertThat(Instant.parse(report.at("/ranges/0/lastTime").asString()))
        .isBetween(firstTime, missingTime);
    source
        .runSubcommand("restore", "--from", backup, "--time", missingTime)
        .assertFailure("time=" + missingTime, "lastTime=");
    source.runSubcommand("backup", "--to", backup).assertFailure("neither empty nor a backup");
    assertThat(
            restoreSeats(
                "early",
                checkPrefix(workload, firstSale.position(), laterPosition),
                "--time",
                firstTime))
        .containsExactlyInAnyOrder("a", "b");
    assertThat(
            restoreSeats(
                "latest", checkPrefix(workload, lastPosition, new Position(Long.MAX_VALUE))))
        .containsExactlyInAnyOrder("a", "b", "c", "d", "e", "f", "g", "h");
  }

  @Test
  void showsOneCommitTimeInBothFeedsAndInTheLog() throws Exception {
    Instant start = Instant.now();
    CommittedTransaction sale = sellSeat("a");
    Instant time = sale.commitTime().orElseThrow();

    assertThat(time).isBetween(start.minus(ProcessCluster.TIMEOUT), Instant.now());
    JsonNode log =
        runCommand(
                "log",
                "read",
                "--config",
                source.getClusterFile(),
                "--from",
                sale.position(),
                "--json")
            .parseJson();
    assertThat(Instant.parse(log.at("/entries/0/time").asString())).isEqualTo(time);
    try (Stream<String> lines =
        HttpEndpoint.ofNode(source, "gateway-1").streamLines("/v1/changes?after=0", Map.of())) {
      assertThat(lines.filter(line -> line.startsWith("data")).findFirst().orElseThrow())
          .contains("\"commitTimeMillis\":\"" + time.toEpochMilli() + "\"");
    }
  }

  @Test
  void replacesALongGenerationWithoutAGapAndDeletesExpiredOnes() throws Exception {
    Instant start = Instant.now();
    runBackupUntil(Duration.ofHours(1), generations -> generations.size() >= 2);
    List<Generation> kept = new BackupSeries(backup).readGenerations();
    assertThat(BackupSeries.mergeRanges(kept)).hasSize(1);
    assertThat(BackupSeries.mergeRanges(kept).getFirst().lastTime())
        .isBetween(start, Instant.now());

    runBackupUntil(
        Duration.ZERO,
        generations ->
            generations.getFirst().manifest().backupId() != kept.getFirst().manifest().backupId());

    runCommand("verify-backup", "--from", backup).assertSuccess();
    assertThat(restoreSeats("target", _ -> {})).containsExactly("large");
  }

  /** To the backup, an idle cluster looks like one whose clocks have jumped forward. */
  @Test
  void expiresNothingWhileTimePassesWithoutCommits() throws Exception {
    runBackupUntil(
        Duration.ZERO,
        generations -> {
          BackupManifest newest = generations.getLast().manifest();
          return newest.firstTimeMillis() > 0
              && newest.lastTimeMillis() > newest.firstTimeMillis() + 1500;
        });

    assertThat(new BackupSeries(backup).readGenerations()).hasSize(2);
  }

  /** The first generation has no checkpoint, so any log is too long for it. */
  private void runBackupUntil(Duration retention, Predicate<List<Generation>> condition)
      throws Exception {
    var continuous =
        new ContinuousBackup(
            () -> ClientConfig.load(source.getClusterFile()),
            new BackupSeries(backup),
            new ContinuousBackup.Settings(retention, /* minGenerationBytes= */ 1),
            new Progress());
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<?> run =
          executor.submit(() -> {
            continuous.runBackup();
            return true;
          });
      try {
        waitUntilCovered(putSeat("large", new byte[100_000]));
        source.runSubcommand("checkpoint").assertSuccess();
        waitForGenerations(condition);
        assertThat(run).isNotDone();
      } finally {
        run.cancel(/* mayInterruptIfRunning= */ true);
      }
    }
  }

  private Process startBackup() throws IOException {
    return CommandResult.createCommand(
            "backup", "--config", source.getClusterFile(), "--to", backup, "--continuous")
        .redirectError(Redirect.INHERIT)
        .start();
  }

  private void waitUntilCovered(Position position) throws Exception {
    waitForGenerations(
        generations -> generations.getLast().manifest().getLastPosition() >= position.value());
  }

  private void waitForGenerations(Predicate<List<Generation>> condition) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          try {
            List<Generation> generations = new BackupSeries(backup).readGenerations();
            return Optional.of("generationCount=" + generations.size())
                .filter(_ -> !condition.test(generations));
          } catch (IOException e) {
            return Optional.of(e.toString());
          }
        });
  }

  private Position sellSeatAfter(String seat, Instant time) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            Optional.of("time=" + time).filter(_ -> Instant.now().isBefore(time.plusMillis(200))));
    CommittedTransaction sale = sellSeat(seat);
    assertThat(sale.commitTime().orElseThrow()).isAfter(time);
    return sale.position();
  }

  private CommittedTransaction sellSeat(String seat) {
    ChangeFeed feed =
        client.openChangeFeed(new Position(putSeat(seat, new byte[1]).value() - 1), Set.of("seat"));
    List<CommittedTransaction> transactions = new ArrayList<>();
    while (transactions.isEmpty()) {
      transactions.addAll(feed.readPage().transactions());
    }
    return transactions.getFirst();
  }

  private Position putSeat(String seat, byte[] value) {
    return client
        .commitConditionally(Map.of(), writes -> writes.put(Key.of("seat", seat), value))
        .position();
  }

  /** Returns a check that a cluster has the state of {@code workload} between two positions. */
  private static Consumer<SealstoreClient> checkPrefix(
      Workload workload, Position min, Position max) {
    return target -> {
      RestoredState state = workload.readRestoredState(target);
      assertThat(state.lists()).isNotEmpty();
      assertThat(
              HistoryChecker.checkRestore(workload.getHistory(), state, min.value(), max.value())
                  .violations())
          .isEmpty();
    };
  }

  private List<String> restoreSeats(String name, Consumer<SealstoreClient> check, Object... options)
      throws Exception {
    try (var target = ProcessCluster.startCluster(directory.resolve(name), 0);
        var targetClient = target.connectClient()) {
      List<Object> arguments = new ArrayList<>(List.of("--from", backup));
      arguments.addAll(List.of(options));
      target.runSubcommand("restore", arguments.toArray()).assertSuccess();
      check.accept(targetClient);
      List<String> seats = new ArrayList<>();
      targetClient.scanTable(
          "seat", page -> page.forEach(row -> seats.add(row.key().getPartitionKey())));
      return seats;
    }
  }
}
