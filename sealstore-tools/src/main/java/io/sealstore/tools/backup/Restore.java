package io.sealstore.tools.backup;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.log.SharedHistory.LostRange;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.RestoreAdmin;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transaction.replay.OmittedPositions;
import io.sealstore.transaction.replay.RestoreFence;
import io.sealstore.transaction.store.RecordCursor;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.RecordVisitor;
import io.sealstore.transport.security.ClusterSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes the state of a backup into an empty cluster with ordinary transactions, at positions above
 * those of every earlier log. A {@link RestoreFence} excludes all clients until the readers'
 * digests match what was written (rule 12).
 */
public final class Restore {
  private static final int MAX_VISIT_COUNT = 4096;

  /** These waits are behind the fence, so their timeout costs the whole restore. */
  private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(10);

  /** The cluster holds {@code recordCount} records and counters as of {@code clusterPosition}. */
  public record Result(long restoredPosition, long clusterPosition, long recordCount) {}

  private final ClientConfig config;
  private final Progress progress;
  private final boolean ignoresLaterDamage;
  private final AtomicLong writtenDigest = new AtomicLong();
  private final AtomicLong lastWritePosition = new AtomicLong();

  /** The last position before the new log, or 0 until the gap exists. */
  private long basePosition;

  /** The value of the {@link ClusterSettings} at the point, which is written last. */
  private byte @Nullable [] settingsValue;

  private long recordCount;
  private int omittedBoundCount;

  public Restore(ClientConfig config, Progress progress) {
    this(config, progress, /* ignoresLaterDamage= */ false);
  }

  public Restore(ClientConfig config, Progress progress, boolean ignoresLaterDamage) {
    this.config = config;
    this.progress = progress;
    this.ignoresLaterDamage = ignoresLaterDamage;
  }

  /** Throws if damage after the restore point can give access back to a revoked identity. */
  public void handleLaterDamage(IOException failure) throws IOException {
    if (config.cluster().usesTls() && !ignoresLaterDamage) {
      throw new IOException(
          "nothing was restored, because damage may hide later revocations; pass --ignore-later-damage, and repeat them before clients connect: "
              + failure.getMessage(),
          failure);
    }
    progress.printLine(
        "Warning: repeat the revocations that follow this damage: " + failure.getMessage());
  }

  public Result runRestore(RestorePoint point, BackupReplay.Settings settings)
      throws IOException, InterruptedException {
    long position = point.position();
    try (var client = SealstoreClient.connect(config);
        var admin = new ClusterAdmin(config);
        var writer = new BulkWriter(config, this::recordCommit)) {
      admin.bindToLog();
      // Unlike the first transaction, this reports an unreachable cluster after the usual timeout.
      try (var watcher = new WriteWatcher(config, client)) {
        RestoreStart start =
            RestoreStart.beginInEmptyCluster(client, admin, watcher, config.cluster().clusterId());
        var replay =
            new BackupReplay(
                point.generation().directory(), point.generation().manifest(), settings, progress);
        var takeover = new RestoreTakeover(config, client, progress);
        var restrictions =
            LaterRestrictions.readRules(point, settings, progress, this::handleLaterDamage);
        String awaitedId =
            start == null ? RestoreStart.beginInAwaitingCluster(client, admin, takeover) : null;
        if (start == null && awaitedId == null) {
          watcher.releaseLease();
          // A damaged backup must not end a restore that still runs.
          var _ = replay.replayThrough(position, (_, _) -> {});
          writer.requireFence(takeover.takeOverFence(settings));
        }
        replay.replayThrough(
            position,
            (store, buckets) -> {
              // After the first pass, so that most damaged backups leave the cluster unchanged.
              if (basePosition == 0) {
                // An incomplete restore may have left a longer gap.
                long startOffset =
                    Math.max(
                        chooseStartOffset(admin, point),
                        client.fetchLatestPosition().getOffset() + 1);
                if (start != null) {
                  writer.requireFence(start.setFence());
                } else if (awaitedId != null) {
                  writer.requireFence(RestoreStart.setAwaitedFence(client, awaitedId));
                }
                watcher.releaseLease();
                startLog(
                    new RestoreAdmin(admin, ADMIN_TIMEOUT),
                    writer,
                    startOffset,
                    replay.getTimeState());
              }
              writeRecords(store.openCursor(buckets), writer);
            });
        writeSettings(restrictions, writer);
        for (LostRange range : point.generation().manifest().lostRanges()) {
          if (range.getFirstPosition() <= position) {
            writeOmittedRange(writer, range.getFirstPosition(), range.getLastPosition());
          }
        }
        writeOmittedRange(writer, position + 1, basePosition);
        writer.finishWrites();
        checkDigest(admin);
        lastWritePosition.set(writer.changeFence(0).value());
        // Waits for the readers, so that a lagging one refuses no read after this returns.
        var _ = fetchRecordDigest(admin, lastWritePosition.get());
        long clusterPosition = Position.getSnapshotAt(Position.getOffset(lastWritePosition.get()));
        return new Result(position, clusterPosition, recordCount);
      }
    }
  }

  private static long chooseStartOffset(ClusterAdmin admin, RestorePoint point) throws IOException {
    return StartOffsets.chooseStartOffset(
        Instant.ofEpochMilli(admin.fetchTimeMillis()),
        point.lastTime(),
        Position.getOffset(point.highestPosition()));
  }

  private void startLog(RestoreAdmin admin, BulkWriter writer, long startOffset, byte[] timeState)
      throws IOException, InterruptedException {
    admin.advanceOffsets(startOffset, writer::checkFence);
    // Trims the gap, which takes no time while the cluster is empty.
    admin.trimLog(writer.getFenceValue());
    basePosition = Position.getSnapshotAt(startOffset - 1);
    lastWritePosition.set(writer.changeFence(-basePosition).value());
    admin.importTimeState(timeState, writer.getFenceValue());
  }

  private void writeSettings(LaterRestrictions restrictions, BulkWriter writer) {
    byte[] value = restrictions.restrictSettings(settingsValue);
    if (value != null) {
      writer.addRecord(new BulkRecord(ClusterSettings.KEY, value));
      recordCount++;
    }
  }

  private void writeOmittedRange(BulkWriter writer, long firstPosition, long lastPosition) {
    for (long bound : new long[] {firstPosition, lastPosition}) {
      writer.addRecord(
          BulkRecord.ofCounter(OmittedPositions.createCounterName(omittedBoundCount++), bound));
    }
  }

  private void writeRecords(RecordCursor cursor, BulkWriter writer) {
    RecordVisitor visitor =
        (_, bytes, keySize, valueSize, _, expiryMillis) -> {
          Key key = Key.wrapEncoded(Arrays.copyOf(bytes, keySize));
          if (key.equals(ClusterSettings.KEY)) {
            settingsValue = Arrays.copyOfRange(bytes, keySize, keySize + valueSize);
          } else if (!key.equals(RestoreFence.COUNTER_KEY)) {
            // The fence is present if the position precedes an earlier restore's end in its entry.
            writer.addRecord(
                new BulkRecord(
                    key, Arrays.copyOfRange(bytes, keySize, keySize + valueSize), expiryMillis));
            if (OmittedPositions.isCounterKey(key)) {
              omittedBoundCount++;
            } else {
              recordCount++;
            }
          }

          return true;
        };
    while (cursor.visitRecords(MAX_VISIT_COUNT, visitor)) {
      if (progress.isDue()) {
        progress.printLine("Writing: %,d records".formatted(recordCount));
      }
    }
  }

  private void recordCommit(List<BulkRecord> records, Position position) {
    long digest = 0;
    for (BulkRecord record : records) {
      digest += computeDigest(record, position.value());
    }
    writtenDigest.addAndGet(digest);
    lastWritePosition.accumulateAndGet(position.value(), Math::max);
  }

  /** Every transaction of the restore also writes the fence's counter. */
  private void checkDigest(ClusterAdmin admin) throws IOException, InterruptedException {
    long position = lastWritePosition.get();
    BulkRecord fence = BulkRecord.ofCounter(RestoreFence.COUNTER_NAME, -basePosition);
    long expectedDigest = writtenDigest.get() + computeDigest(fence, position);
    long digest = fetchRecordDigest(admin, position);
    if (digest != expectedDigest) {
      throw new IOException(
          "recordDigest=%x differs from expectedDigest=%x; %s"
              .formatted(digest, expectedDigest, Refusal.RESTORE_DETAIL));
    }
  }

  private long fetchRecordDigest(ClusterAdmin admin, long position)
      throws IOException, InterruptedException {
    return ClusterDigests.fetchDigests(admin, new Position(position)).recordDigest();
  }

  private static long computeDigest(BulkRecord record, long version) {
    return RecordStore.computeDigest(record.key(), version, record.value(), record.expiryMillis());
  }
}
