package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.SharedHistory.LostRange;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.Witness;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import java.time.Instant;
import java.util.List;

/**
 * Describes a complete backup. It is written last, so files without it are an interrupted one.
 *
 * @param backupId random, and part of every checksum, so a file of another backup is rejected
 * @param logId that of the source cluster's log
 * @param shardCount that of the source cluster
 * @param checkpoints an encoded {@link CheckpointSet}
 * @param checkpointBytes the size of the file with the entries of checkpoints before version 4
 * @param segments the log files in order, one for each run of the backup
 * @param lastTimeMillis every commit that was acknowledged until then is included
 * @param initialBytes the size of the backup at its first manifest, or 0 if that is unknown
 * @param witness covers the last offset, or is {@link Witness#NONE}
 * @param endsInRestore whether the last position may lie within an incomplete restore
 * @param lostRanges the gaps of the forced failovers, which only the layout records (rule 19)
 */
@SuppressWarnings("ArrayRecordComponent")
public record BackupManifest(
    long backupId,
    String clusterId,
    long logId,
    int shardCount,
    byte[] checkpoints,
    long checkpointBytes,
    List<LogSegment> segments,
    LogSummary summary,
    long lastTimeMillis,
    long initialBytes,
    Witness witness,
    boolean endsInRestore,
    @Since(6) List<LostRange> lostRanges) {
  /** The first version of a manifest with {@code lostRanges}. Only one that has any needs it. */
  static final int LOST_RANGES_VERSION = 6;

  /** The first time of a backup whose log has no commit times. */
  static final long UNKNOWN_TIME = Long.MAX_VALUE;

  /**
   * The batches from the end of the previous segment through {@code end.offset()}.
   *
   * @param sizeBytes the rest of the file is not part of the backup
   * @param endFingerprint identifies what the log holds at the last offset
   */
  public record LogSegment(long sizeBytes, long endFingerprint, ClusterDigests end) {}

  /** The manifest of format version 1. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Version1(
      long backupId,
      String clusterId,
      int shardCount,
      byte[] checkpoints,
      long checkpointBytes,
      List<LogSegment> segments) {
    BackupManifest toManifest() {
      return new Version2(
              backupId,
              clusterId,
              shardCount,
              checkpoints,
              checkpointBytes,
              segments,
              UNKNOWN_TIME,
              0)
          .toManifest();
    }
  }

  /** The manifest of format version 2. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Version2(
      long backupId,
      String clusterId,
      int shardCount,
      byte[] checkpoints,
      long checkpointBytes,
      List<LogSegment> segments,
      long firstTimeMillis,
      long lastTimeMillis) {
    BackupManifest toManifest() {
      long manifestOffset = new CheckpointSet(checkpoints).getManifestOffset();
      return new Version3(
              backupId,
              clusterId,
              LogIds.LEGACY,
              shardCount,
              checkpoints,
              checkpointBytes,
              segments,
              LogSummary.createForTimes(manifestOffset, firstTimeMillis, lastTimeMillis),
              lastTimeMillis,
              0)
          .toManifest();
    }
  }

  /** The manifest of format version 3. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Version3(
      long backupId,
      String clusterId,
      long logId,
      int shardCount,
      byte[] checkpoints,
      long checkpointBytes,
      List<LogSegment> segments,
      LogSummary summary,
      long lastTimeMillis,
      long initialBytes) {
    BackupManifest toManifest() {
      return new BackupManifest(
          backupId,
          clusterId,
          logId,
          shardCount,
          checkpoints,
          checkpointBytes,
          segments,
          summary,
          lastTimeMillis,
          initialBytes,
          Witness.NONE,
          /* endsInRestore= */ false,
          List.of());
    }
  }

  /** Returns a time that no commit through the first position exceeds, or {@link #UNKNOWN_TIME}. */
  public long firstTimeMillis() {
    return summary.firstTimeMillis();
  }

  /** Returns the lowest position that can be restored. */
  public long getFirstPosition() {
    return summary.firstOffset() == 0 ? 0 : Position.getSnapshotAt(summary.firstOffset());
  }

  /** Returns the highest position that can be restored. */
  public long getLastPosition() {
    return Position.getSnapshotAt(getLastOffset());
  }

  long getLastOffset() {
    return segments.getLast().end().offset();
  }

  public long getSizeBytes() {
    return computeCheckpointBytes() + segments.stream().mapToLong(LogSegment::sizeBytes).sum();
  }

  /** Returns the size of the checkpoint's files and entries. */
  long computeCheckpointBytes() {
    return checkpointBytes + sumSizes(listFiles());
  }

  List<StoredFile> listFiles() {
    return new CheckpointSet(checkpoints).listFiles();
  }

  static long sumSizes(List<StoredFile> files) {
    return files.stream().mapToLong(StoredFile::sizeBytes).sum();
  }

  BackupManifest withSummary(LogSummary newSummary) {
    return new BackupManifest(
        backupId,
        clusterId,
        logId,
        shardCount,
        checkpoints,
        checkpointBytes,
        segments,
        newSummary,
        lastTimeMillis,
        initialBytes,
        witness,
        endsInRestore,
        lostRanges);
  }

  BackupRange getRange() {
    boolean hasTimes = firstTimeMillis() != UNKNOWN_TIME;
    return new BackupRange(
        getFirstPosition(),
        getLastPosition(),
        hasTimes ? Instant.ofEpochMilli(firstTimeMillis()) : null,
        hasTimes ? Instant.ofEpochMilli(lastTimeMillis) : null);
  }
}
