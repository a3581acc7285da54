package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Describes a complete backup. It is written last, so files without it are an interrupted one.
 *
 * @param backupId random, and part of every checksum, so a file of another backup is rejected
 * @param shardCount that of the source cluster
 * @param checkpoints an encoded {@link CheckpointSet}
 * @param checkpointBytes the size of the checkpoint file
 * @param segments the log files in order, one for each run of the backup
 */
@SuppressWarnings("ArrayRecordComponent")
public record BackupManifest(
    long backupId,
    String clusterId,
    int shardCount,
    byte[] checkpoints,
    long checkpointBytes,
    List<LogSegment> segments) {

  /**
   * The batches from the end of the previous segment through {@code end.offset()}.
   *
   * @param endFingerprint identifies what the log holds at the last offset
   */
  public record LogSegment(long sizeBytes, long endFingerprint, ClusterDigests end) {}

  /** Returns the lowest position that can be restored. */
  public long getFirstPosition() {
    long manifestOffset = new CheckpointSet(checkpoints).getManifestOffset();
    return manifestOffset == 0 ? 0 : Position.getSnapshotAt(manifestOffset);
  }

  /** Returns the highest position that can be restored. */
  public long getLastPosition() {
    return Position.getSnapshotAt(segments.getLast().end().offset());
  }

  public long getSizeBytes() {
    return checkpointBytes + segments.stream().mapToLong(LogSegment::sizeBytes).sum();
  }

  BackupManifest withSegment(LogSegment segment) {
    List<LogSegment> extended = Stream.concat(segments.stream(), Stream.of(segment)).toList();
    return new BackupManifest(
        backupId, clusterId, shardCount, checkpoints, checkpointBytes, extended);
  }
}
