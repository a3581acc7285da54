package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.RestoreAdmin;
import io.sealstore.tools.backup.BackupReplay;
import io.sealstore.tools.backup.BackupSeries;
import io.sealstore.tools.backup.Restore;
import io.sealstore.tools.backup.RestorePoint;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transaction.replay.RestoreFence;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Like every operations command, a restore can be interrupted and repeated. */
class InterruptedRestoreTest {
  private static final Key SEAT = Key.of("seat", "1");
  private static final long FENCE_VALUE = -7;

  private static Path backup;

  @BeforeAll
  static void createBackup(@TempDir Path directory) throws Exception {
    backup = directory.resolve("backup");
    try (var source = ProcessCluster.startCluster(directory.resolve("source"), 0);
        var client = source.connectClient()) {
      client.commitConditionally(
          Map.of(),
          writes -> {
            writes.put(SEAT, new byte[1]);
            writes.addToCounter(SEAT, 3, /* minimum= */ 0);
          });
      source.runSubcommand("backup", "--to", backup).assertSuccess();
    }
  }

  @Test
  void repeatsRestoreThatEndedAfterItsFirstCommit(@TempDir Path directory) throws Exception {
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      setFence(client, FENCE_VALUE);

      target.runSubcommand("restore", "--from", backup).assertSuccess();

      assertThat(client.runReadOnly(transaction -> transaction.get(SEAT)).value()).isPresent();
    }
  }

  @Test
  void removesRecordsOfOtherBackupAndExcludesTheirRestore(@TempDir Path directory)
      throws Exception {
    Key other = Key.of("seat", "2");
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient();
        var admin = new ClusterAdmin(ClientConfig.load(target.getClusterFile()));
        var earlier = new BulkWriter(ClientConfig.load(target.getClusterFile()), (_, _) -> {})) {
      setFence(client, FENCE_VALUE);
      earlier.requireFence(FENCE_VALUE);
      // The other backup's log was decades ahead of the calendar.
      long startOffset = 3L << 45;
      new RestoreAdmin(admin, ProcessCluster.TIMEOUT)
          .advanceOffsets(startOffset, earlier::checkFence);
      earlier.changeFence(-Position.getSnapshotAt(startOffset - 1));
      earlier.addRecord(new BulkRecord(SEAT, new byte[2]));
      earlier.addRecord(new BulkRecord(other, new byte[2], /* expiryMillis= */ 1));
      earlier.addRecord(BulkRecord.ofCounter(SEAT, 40));
      earlier.addRecord(BulkRecord.ofCounter(other, Long.MIN_VALUE));
      earlier.finishWrites();

      target.runSubcommand("restore", "--from", backup).assertSuccess();

      earlier.addRecord(new BulkRecord(SEAT, new byte[2]));
      assertThatThrownBy(earlier::finishWrites).hasMessageContaining("OUT_OF_BOUNDS");
      Transaction reads = client.beginTransaction();
      assertThat(reads.get(SEAT)).contains(new byte[1]);
      assertThat(reads.get(other)).isEmpty();
      assertThat(reads.getCounter(SEAT)).isEqualTo(3);
      assertThat(reads.getCounter(other)).isZero();
    }
  }

  @Test
  void replacedRestoreLeavesLogOfServingCluster(@TempDir Path directory) throws Exception {
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      setFence(client, FENCE_VALUE);
      var servedPosition = new AtomicReference<Position>();
      Progress progress =
          runAfterTakeover(() -> {
            target.runSubcommand("restore", "--from", backup).assertSuccess();
            servedPosition.set(client.fetchLatestPosition());
            return client.commitConditionally(Map.of(), writes -> writes.put(SEAT, new byte[3]));
          });
      var restore = new Restore(ClientConfig.load(target.getClusterFile()), progress);
      var point = RestorePoint.findLatest(new BackupSeries(backup).readGenerations());

      Throwable failure =
          catchThrowable(() -> restore.runRestore(point, new BackupReplay.Settings(1)));

      assertThat(target.fetchStatus().get("trimPosition").asLong())
          .isLessThan(servedPosition.get().value());
      assertThat(client.fetchLatestPosition().getOffset() - servedPosition.get().getOffset())
          .isLessThan(100);
      assertThat(failure).hasMessageContaining("another restore has replaced");
    }
  }

  @Test
  void damagedBackupDoesNotEndRunningRestore(@TempDir Path directory) throws Exception {
    Path damaged = Files.createDirectory(directory.resolve("damaged"));
    for (String name : backup.toFile().list()) {
      byte[] bytes = Files.readAllBytes(backup.resolve(name));
      if (name.startsWith("log")) {
        bytes[bytes.length - 1] ^= 1;
      }
      Files.write(damaged.resolve(name), bytes);
    }
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient();
        var earlier = new BulkWriter(ClientConfig.load(target.getClusterFile()), (_, _) -> {})) {
      setFence(client, FENCE_VALUE);
      earlier.requireFence(FENCE_VALUE);

      target.runSubcommand("restore", "--from", damaged).assertFailure("damaged");

      earlier.addRecord(new BulkRecord(SEAT, new byte[2]));
      assertThatCode(earlier::finishWrites).doesNotThrowAnyException();
    }
  }

  @Test
  void refusesToRestoreBackupOfIncompleteRestore(@TempDir Path directory) throws Exception {
    Path partial = directory.resolve("partial");
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      setFence(client, FENCE_VALUE);
      target.runSubcommand("backup", "--to", partial, "--no-verify").assertSuccess();

      target
          .runSubcommand("restore", "--from", partial)
          .assertFailure("is within an incomplete restore");
    }
  }

  @Test
  void printsNoBackupRangeThatEndsInIncompleteRestore(@TempDir Path directory) throws Exception {
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      long positionBeforeRestore = client.fetchLatestPosition().value();
      setFence(client, FENCE_VALUE);

      CommandResult result =
          target.runSubcommand(
              "backup", "--to", directory.resolve("partial"), "--no-verify", "--json");

      assertThat(result.parseJson().get("ranges").findValues("lastPosition"))
          .allMatch(position -> position.asLong() <= positionBeforeRestore);
    }
  }

  @Test
  void keepsCommitsBehindFenceOfVersion1(@TempDir Path directory) throws Exception {
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      setFence(client, -1);

      target.runSubcommand("restore", "--from", backup).assertFailure("commits of clients");
    }
  }

  /** Runs {@code action} once, when a restore has taken the fence over and replays a log. */
  private static Progress runAfterTakeover(Callable<?> action) {
    return new Progress() {
      private boolean isActionPending;

      @Override
      public boolean isDue() {
        return true;
      }

      @Override
      public void printLine(String text) {
        if (text.startsWith("Replacing")) {
          isActionPending = true;
        } else if (isActionPending && text.startsWith("Replaying")) {
          isActionPending = false;
          assertThatCode(action::call).doesNotThrowAnyException();
        }
      }
    };
  }

  /** The first commit of a restore. A killed process could have got further, or have finished. */
  private static void setFence(SealstoreClient client, long value) {
    Transaction fence = client.beginTransaction();
    fence.getCounter(RestoreFence.COUNTER_NAME);
    fence.addToCounter(RestoreFence.COUNTER_NAME, value, value, value);
    fence.commit();
  }
}
