package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Restores of a backup with many counters, whose log went on after it. */
class RestoreTest {
  private static final int COUNTER_COUNT = 262_144;
  private static final int COUNTERS_PER_TRANSACTION = 16_384;
  private static final int LATER_COMMIT_COUNT = 30;
  private static final Key SEAT = Key.of("seat", "1");

  @TempDir static Path directory;
  private static Path backup;
  private static Position seatPosition;
  private static Position backupSnapshot;
  private static Position oldEndPosition;
  private static String oldTransactionId;

  @BeforeAll
  static void createBackup() throws Exception {
    backup = directory.resolve("backup");
    try (var source = ProcessCluster.startCluster(directory.resolve("source"), 0);
        var client = source.connectClient()) {
      seatPosition = putSeat(client);
      oldTransactionId =
          runCommand("log", "read", "--config", source.getClusterFile(), "--json")
              .parseJson()
              .findValue("transactionId")
              .asString();
      for (int first = 0; first < COUNTER_COUNT; first += COUNTERS_PER_TRANSACTION) {
        addCounters(client, first);
      }
      backupSnapshot = client.fetchLatestPosition();
      source.runSubcommand("backup", "--to", backup).assertSuccess();
      oldEndPosition = putSeats(client, LATER_COMMIT_COUNT).getLast();
    }
  }

  @Test
  void hidesTheBackupFromOtherUsers() throws Exception {
    try (Stream<Path> paths = Files.walk(backup)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as(path.toString())
            .endsWith("------");
      }
    }
  }

  @Test
  void refusesWritesAndTheFeedAfterAnInterruptionAndARestart() throws Exception {
    try (var target = ProcessCluster.startCluster(directory.resolve("interrupted"), 0);
        var client = target.connectClient()) {
      Object[] arguments = {
        "restore", "--config", target.getClusterFile(), "--from", backup, "--passes=4096"
      };
      Process restore = CommandResult.createCommand(arguments).start();
      try {
        waitUntilFenced(client);
        assertFenced(client);
      } finally {
        restore.destroyForcibly().waitFor();
      }
      target.stopNodes().assertSuccess();
      var nodes = new LocalCluster(directory.resolve("interrupted"));
      for (NodeConfig node : ClusterConfig.load(target.getClusterFile()).nodes()) {
        nodes.launchNode(node.id());
      }
      waitUntilFenced(client);
      assertFenced(client);
    }
  }

  @Test
  void acceptsNothingOfAnEarlierLog() throws Exception {
    Position firstRestoreEnd;
    try (var target = ProcessCluster.startCluster(directory.resolve("first"), 0);
        var client = target.connectClient()) {
      // The position precedes the counters, so this log is far shorter than the old one.
      target.runSubcommand("restore", "--from", backup, "--position", seatPosition).assertSuccess();
      firstRestoreEnd = putSeats(client, 4 * LATER_COMMIT_COUNT).getLast();

      assertFailure(() -> openFeed(client, oldEndPosition).readPage(), Reason.POSITION_TRIMMED);
      assertThatThrownBy(() -> client.resolveOutcome(oldTransactionId))
          .isInstanceOf(OutcomeUnknownException.class);
    }
    try (var target = ProcessCluster.startCluster(directory.resolve("second"), 0);
        var client = target.connectClient()) {
      JsonNode report = target.runSubcommand("restore", "--from", backup, "--json").parseJson();
      var start = new Position(report.get("clusterPosition").asLong());

      assertThat(report.get("recordCount").asInt()).isEqualTo(COUNTER_COUNT + 1);
      assertThat(client.runReadOnly(tx -> tx.getRecord(SEAT)).value().orElseThrow().version())
          .isGreaterThan(Math.max(oldEndPosition.value(), firstRestoreEnd.value()));
      assertFailure(() -> openFeed(client, firstRestoreEnd).readPage(), Reason.POSITION_TRIMMED);
      List<Position> positions = putSeats(client, LATER_COMMIT_COUNT);
      assertThat(readPositions(openFeed(client, start), positions.getLast())).isEqualTo(positions);
      waitUntilTrimmedThroughCheckpoint(target);
      runCommand("log", "verify", "--config", target.getClusterFile()).assertSuccess();
      target.runSubcommand("backup", "--to", directory.resolve("second-backup")).assertSuccess();
    }
  }

  @Test
  void reachesOnlyMinimumPositionsThatRestoresInclude() throws Exception {
    Path laterBackup = directory.resolve("later-backup");
    Position includedPosition;
    Position omittedPosition;
    try (var target = ProcessCluster.startCluster(directory.resolve("restored"), 0);
        var client = target.connectClient()) {
      target.runSubcommand("restore", "--from", backup).assertSuccess();
      includedPosition = putSeat(client);

      assertReached(client, seatPosition, backupSnapshot, includedPosition);
      assertOmitted(client, oldEndPosition);
      target.runSubcommand("backup", "--to", laterBackup).assertSuccess();
      omittedPosition = putSeat(client);
    }
    try (var target = ProcessCluster.startCluster(directory.resolve("restored-again"), 0);
        var client = target.connectClient()) {
      JsonNode report =
          target.runSubcommand("restore", "--from", laterBackup, "--json").parseJson();

      assertThat(report.get("recordCount").asInt()).isEqualTo(COUNTER_COUNT + 1);
      assertReached(client, seatPosition, includedPosition, putSeat(client));
      assertOmitted(client, oldEndPosition);
      assertOmitted(client, omittedPosition);
    }
  }

  @Test
  void refusesOmittedMinimumPositionInCallsWithoutReads() throws Exception {
    var options = TransactionOptions.DEFAULT.withMinimumPosition(oldEndPosition);
    try (var target = ProcessCluster.startCluster(directory.resolve("restored-for-conditions"), 0);
        var client = target.connectClient()) {
      target.runSubcommand("restore", "--from", backup).assertSuccess();
      List<Precondition> conditions = List.of(Precondition.ofPresence(SEAT));

      assertThatThrownBy(
              () -> client.commitConditionally(options, conditions, writes -> writes.delete(SEAT)))
          .hasMessageContainingAll("INVALID_REQUEST", "minimumPosition");
      assertThatThrownBy(() -> client.getAsyncClient().fetchLatestPosition(options).join())
          .hasMessageContainingAll("INVALID_REQUEST", "minimumPosition");
      client.commitConditionally(
          options.withMinimumPosition(seatPosition), conditions, writes -> writes.delete(SEAT));
    }
  }

  private static void assertReached(SealstoreClient client, Position... positions) {
    for (Position position : positions) {
      var options = TransactionOptions.DEFAULT.withMinimumPosition(position);
      assertThat(client.runReadOnly(options, tx -> tx.get(SEAT)).value()).isPresent();
    }
  }

  private static void assertOmitted(SealstoreClient client, Position position) {
    List<Key> keys = IntStream.range(0, 20).mapToObj(index -> Key.of("seat", "" + index)).toList();
    for (ReadMode mode : ReadMode.values()) {
      var options = TransactionOptions.DEFAULT.withReadMode(mode).withMinimumPosition(position);
      // The next attempt could read this write without a reader.
      client.runTransaction(tx -> {
        tx.put(SEAT, tx.get(SEAT).orElseThrow());
        return true;
      });
      List<ThrowingCallable> calls =
          List.of(
              () -> client.runTransaction(options, tx -> tx.get(SEAT)),
              () -> client.runReadOnly(options, tx -> tx.getAll(keys)),
              () -> client.runReadOnly(options, tx -> tx.scan(ScanQuery.ofPartition(SEAT))),
              () -> client.scanTable(options, "seat", _ -> {}));
      for (ThrowingCallable call : calls) {
        assertThatThrownBy(call)
            .hasMessageContainingAll("INVALID_REQUEST", "minimumPosition=" + position.value());
      }
    }
  }

  private static void waitUntilFenced(SealstoreClient client) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          try {
            client.runReadOnly(transaction -> transaction.get(SEAT));
            return Optional.of("reads succeed");
          } catch (NotAppliedException e) {
            return Optional.of(e.toString()).filter(_ -> e.getReason() != Reason.INVALID_REQUEST);
          }
        });
  }

  private static void assertFenced(SealstoreClient client) {
    assertFailure(() -> putSeat(client), Reason.INVALID_REQUEST);
    assertFailure(
        () -> client.commitConditionally(Map.of(), writes -> writes.delete(SEAT)),
        Reason.INVALID_REQUEST);
    assertFailure(() -> openFeed(client, new Position(0)).readPage(), Reason.INVALID_REQUEST);
  }

  private static void assertFailure(ThrowingCallable call, Reason expectedReason) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            NotAppliedException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason));
  }

  private static ChangeFeed openFeed(SealstoreClient client, Position after) {
    return client.openChangeFeed(after, Set.of());
  }

  private static List<Position> readPositions(ChangeFeed feed, Position lastPosition) {
    List<Position> positions = new ArrayList<>();
    while (feed.getPosition().compareTo(lastPosition) < 0) {
      feed.readPage().transactions().forEach(transaction -> positions.add(transaction.position()));
    }
    return positions;
  }

  private static void addCounters(SealstoreClient client, int firstIndex) {
    client.commitConditionally(
        Map.of(),
        writes -> {
          for (int index = 0; index < COUNTERS_PER_TRANSACTION; index++) {
            writes.addToCounter(Key.of("stock", Integer.toString(firstIndex + index)), 1, 0);
          }
        });
  }

  private static List<Position> putSeats(SealstoreClient client, int commitCount) {
    return Stream.generate(() -> putSeat(client)).limit(commitCount).toList();
  }

  private static Position putSeat(SealstoreClient client) {
    return client.commitConditionally(Map.of(), writes -> writes.put(SEAT, new byte[1])).position();
  }

  /** The last trim of the restore's checkpoint comes 5 s later, and would overtake a comparison. */
  private static void waitUntilTrimmedThroughCheckpoint(ProcessCluster cluster) throws Exception {
    try (var admin = new ClusterAdmin(ClientConfig.load(cluster.getClusterFile()))) {
      long startOffset =
          admin.fetchMetrics("reader-1").join().samples().stream()
              .filter(sample -> sample.name().equals("checkpoint_start_offset"))
              .findFirst()
              .orElseThrow()
              .value();
      cluster.waitUntilStatus(
          status -> Position.getOffset(status.get("trimPosition").asLong()) > startOffset);
    }
  }
}
