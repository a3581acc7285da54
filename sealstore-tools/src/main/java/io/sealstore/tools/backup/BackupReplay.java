package io.sealstore.tools.backup;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.tools.backup.BackupManifest.LogSegment;
import io.sealstore.tools.backup.EntryFileReader.Frame;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.checkpoint.EntrySource;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.replay.RestoreFence;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Rebuilds the state at a position from a backup, as a reader would from the log. Each pass holds
 * one range of buckets in memory. At the end of every segment that it replays, the state must have
 * the digests that the source cluster's readers reported.
 */
public final class BackupReplay {
  /** Nothing reads old versions, so the undo log only needs room for the largest value. */
  private static final StoreSettings STORE_SETTINGS =
      new StoreSettings(
          StoreSettings.DEFAULT.pageBytes(),
          StoreSettings.DEFAULT.hashTableBits(),
          StoreSettings.DEFAULT.treeNodeBytes(),
          /* maxUndoBytes= */ 16 << 20);

  /** {@code passCount} is the number of bucket ranges, or 0 for the source's number of shards. */
  public record Settings(int passCount) {
    public Settings {
      if (passCount < 0 || passCount > BucketRange.BUCKET_COUNT) {
        throw new IllegalArgumentException(
            "passes=" + passCount + " is not in [1, " + BucketRange.BUCKET_COUNT + "]");
      }
    }
  }

  /** Receives the records of one pass. */
  @FunctionalInterface
  interface PassHandler {
    void handlePass(RecordStore store, BucketRange buckets)
        throws IOException, InterruptedException;
  }

  private final BackupDirectory directory;
  private final BackupManifest manifest;
  private final CheckpointSet checkpoints;
  private final int passCount;
  private final Progress progress;
  private int passIndex;
  private long passBytes;
  private byte[] timeState = {};

  public BackupReplay(
      BackupDirectory directory, BackupManifest manifest, Settings settings, Progress progress) {
    this.directory = directory;
    this.manifest = manifest;
    this.checkpoints = new CheckpointSet(manifest.checkpoints());
    this.passCount = settings.passCount() == 0 ? manifest.shardCount() : settings.passCount();
    this.progress = progress;
  }

  /** Replays the whole backup and returns the number of records at its last position. */
  public long verifyBackup() throws IOException, InterruptedException {
    return replayThrough(manifest.getLastPosition(), (_, _) -> {});
  }

  /**
   * Passes the state that includes the commits through {@code position}, and counts its records.
   */
  long replayThrough(long position, PassHandler handler) throws IOException, InterruptedException {
    return replayPasses(position, handler, /* ignoresFence= */ false);
  }

  /** Passes the last state, with the records that an incomplete restore has written. */
  void replayIncompleteRestore(PassHandler handler) throws IOException, InterruptedException {
    var _ = replayPasses(manifest.getLastPosition(), handler, /* ignoresFence= */ true);
  }

  /**
   * Passes the record of {@code key} at the last position, or at the damage for which it throws.
   * Only its bucket is held in memory.
   */
  void readLastValue(Key key, Consumer<VersionedValue> consumer) throws IOException {
    int bucket = BucketRange.getBucket(key.getPartitionHash());
    var buckets = new BucketRange(bucket, bucket + 1);
    var replayer = new Replayer(ReplayFormat.DEFAULT, buckets, new Metrics());
    long position = manifest.getLastPosition();
    verifyCheckpointFiles();
    try (var store = new RecordStore(STORE_SETTINGS)) {
      loadCheckpoints(buckets, replayer, store);
      try {
        for (int index = 0; index < manifest.segments().size(); index++) {
          replaySegment(index, position, checkpoints.getReplayOffset(buckets), replayer, store);
        }
      } finally {
        consumer.accept(store.getValue(key, position));
      }
    }
  }

  /** Returns the {@linkplain Replayer#exportTimeState log time} of the last pass. */
  byte[] getTimeState() {
    return timeState;
  }

  private long replayPasses(long position, PassHandler handler, boolean ignoresFence)
      throws IOException, InterruptedException {
    verifyCheckpointFiles();
    long[] recordDigests = new long[manifest.segments().size()];
    long recordCount = 0;
    for (passIndex = 0; passIndex < passCount; passIndex++) {
      passBytes = 0;
      BucketRange buckets = BucketRange.ofShard(passIndex, passCount);
      var replayer = new Replayer(ReplayFormat.DEFAULT, buckets, new Metrics());
      try (var store = new RecordStore(STORE_SETTINGS)) {
        loadCheckpoints(buckets, replayer, store);
        for (int index = 0; index < recordDigests.length; index++) {
          replaySegment(index, position, checkpoints.getReplayOffset(buckets), replayer, store);
          ClusterDigests expected = manifest.segments().get(index).end();
          if (position < Position.getSnapshotAt(expected.offset())) {
            break;
          }
          recordDigests[index] += store.getDigest();
          checkDigest("verdictDigest", replayer.getDigest(), expected.verdictDigest());
          if (passIndex == passCount - 1 && !expected.lacksRecordDigest()) {
            checkDigest("recordDigest", recordDigests[index], expected.recordDigest());
          }
        }
        timeState = replayer.exportTimeState();
        if (!ignoresFence) {
          // Hides the expired records, which the takeover of a restore must remove like the others.
          store.setLogTime(position, replayer.getLogTime());
        }
        if (!replayer.isFenced() || ignoresFence) {
          recordCount += store.getRecordCount();
          handler.handlePass(store, buckets);
        } else {
          passStateBeforeRestore(position, replayer, buckets, handler);
        }
      }
    }
    return recordCount;
  }

  /**
   * A restore begins in an empty cluster, and takes effect with its last record. A backup that
   * begins after its gap, or ends before that record, must not pass for one of the restored data.
   */
  private void passStateBeforeRestore(
      long position, Replayer replayer, BucketRange buckets, PassHandler handler)
      throws IOException, InterruptedException {
    long fenceValue = replayer.getCounterValue(RestoreFence.COUNTER_KEY);
    boolean beginsAfterGap =
        -fenceValue >= Layout.MIN_RESTORED_POSITION && -fenceValue <= manifest.getFirstPosition();
    if (beginsAfterGap
        || position == manifest.getLastPosition()
        || fenceValue > RestoreTakeover.MAX_EXCLUSIVE_FENCE) {
      throw new IOException("position=" + position + " is within an incomplete restore");
    }
    try (var emptyStore = new RecordStore(STORE_SETTINGS)) {
      handler.handlePass(emptyStore, buckets);
    }
  }

  /** A load may skip parts of a file, and would not name the file that is damaged. */
  private void verifyCheckpointFiles() throws IOException {
    for (StoredFile file : checkpoints.listFiles()) {
      if (progress.isDue()) {
        progress.printLine("Verifying the files of the checkpoint");
      }
      directory.getCheckpointFiles().verifyFile(file);
    }
  }

  private void loadCheckpoints(BucketRange buckets, Replayer replayer, RecordStore store)
      throws IOException {
    Path path = directory.getCheckpointFile();
    try (var file = new EntryFileReader(path, manifest.backupId(), manifest.checkpointBytes())) {
      Map<Long, Frame> framesByOffset = new HashMap<>();
      for (Frame frame = file.readNextFrame(); frame != null; frame = file.readNextFrame()) {
        framesByOffset.put(frame.offset(), frame);
      }
      EntrySource source =
          (_, offset, tags, consumer) -> {
            try {
              Frame frame = framesByOffset.get(offset);
              if (frame == null) {
                throw new IOException("file=" + path + " is damaged: it lacks offset=" + offset);
              }
              consumer.accept(Entries.selectFragments(readEntry(file, frame), tags));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          };
      checkpoints.loadBuckets(
          buckets, source, directory.getCheckpointFiles()::readRange, replayer, store);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void replaySegment(
      int index, long lastPosition, long firstOffset, Replayer replayer, RecordStore store)
      throws IOException {
    MutationSink sink =
        (position,
            bytes,
            prefixOffset,
            sortKeyOffset,
            sortKeySize,
            valueOffset,
            valueSize,
            expiryMillis) -> {
          if (position <= lastPosition) {
            store.applyMutation(
                position,
                bytes,
                prefixOffset,
                sortKeyOffset,
                sortKeySize,
                valueOffset,
                valueSize,
                expiryMillis);
          }
        };
    LogSegment segment = manifest.segments().get(index);
    try (var file =
        new EntryFileReader(
            directory.getLogFile(index), manifest.backupId(), segment.sizeBytes())) {
      for (Frame frame = file.readNextFrame(); frame != null; frame = file.readNextFrame()) {
        // The offset decides nothing before the checksum has confirmed it.
        byte[] entry = readEntry(file, frame);
        if (frame.offset() > Position.getOffset(lastPosition)) {
          return;
        }
        if (frame.offset() >= firstOffset) {
          replayer.applyBatch(frame.offset(), entry, sink);
          store.flushWrites();
        }
      }
    }
  }

  private byte[] readEntry(EntryFileReader file, Frame frame) throws IOException {
    passBytes += frame.entrySize();
    if (progress.isDue()) {
      progress.printLine(
          "Replaying the backup, pass %d of %d: %,d of at most %,d MB"
              .formatted(
                  passIndex + 1,
                  passCount,
                  passBytes / 1_000_000,
                  manifest.getSizeBytes() / 1_000_000));
    }
    return file.readEntry(frame);
  }

  private void checkDigest(String name, long actual, long expected) throws IOException {
    if (actual != expected) {
      throw new IOException(
          "directory=%s replays to %s=%x, but the source cluster had %x"
              .formatted(directory, name, actual, expected));
    }
  }
}
