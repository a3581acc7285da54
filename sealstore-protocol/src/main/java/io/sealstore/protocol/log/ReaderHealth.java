package io.sealstore.protocol.log;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.Since;
import java.util.List;

/**
 * What a reader reports in a heartbeat.
 *
 * @param appliedOffset the last applied offset
 * @param logTimeMillis the log time at that offset
 * @param checkpointBytes the expected size of its shard's next checkpoint, or 0 until it has loaded
 *     its records
 * @param slowdownPercent how far its checkpoints are behind the space of the disks, from 0 to 100
 * @param isReaderServing whether it answers reads
 * @param isMemoryFull whether its records exceed its memory limit
 * @param hasIncompleteRestore whether the restore of a backup has begun and not finished
 * @param readerBuckets the buckets that it holds
 * @param missingFiles some checkpoint files that it needs, and that no storage node returns
 * @param trimHold what it needs to finish its restore, or to catch up
 */
public record ReaderHealth(
    long appliedOffset,
    long logTimeMillis,
    long checkpointBytes,
    int slowdownPercent,
    boolean isReaderServing,
    boolean isMemoryFull,
    boolean hasIncompleteRestore,
    BucketRange readerBuckets,
    @Since(value = 5, isIgnorable = true) List<StoredFile> missingFiles,
    @Since(value = 6, isIgnorable = true) TrimHold trimHold) {
  static final ReaderHealth UNKNOWN =
      new ReaderHealth(0, 0, 0, 0, false, false, false, BucketRange.NONE, List.of(), TrimHold.NONE);

  /** Returns whether it can carry its shard alone. One that still loads serves reads slowly. */
  public boolean isLoaded() {
    return isReaderServing && checkpointBytes > 0;
  }

  ReaderHealth withServing(boolean isNowServing) {
    return new ReaderHealth(
        appliedOffset,
        logTimeMillis,
        checkpointBytes,
        slowdownPercent,
        isNowServing,
        isMemoryFull,
        hasIncompleteRestore,
        readerBuckets,
        missingFiles,
        trimHold);
  }
}
