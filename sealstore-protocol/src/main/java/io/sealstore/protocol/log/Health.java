package io.sealstore.protocol.log;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;

/**
 * What the roles of one node report in a heartbeat. The fields of roles that it lacks are unset.
 *
 * @param storedEpoch layout server: the epoch of the layout on its disk, or -1 until that is read
 * @param isLayoutDiskFull layout server: whether a write of its state waits for disk space
 * @param isDiskStalled layout server or storage: whether its disk hangs
 * @param nextOffset sequencer: the lowest offset that has not been granted
 * @param watermark sequencer: the lowest offset that has not been released
 * @param isStorageReady storage: whether the disk has been opened
 * @param sealedEpoch storage: the highest sealed epoch, or -1
 * @param repairedEpoch storage: the epoch in which it holds everything released of its stripe
 * @param missingOffset storage: the first offset of its stripe that it lacks, or 0 if it is
 *     repaired
 * @param durableEndOffset storage: it holds every untrimmed entry of its stripe below this offset
 * @param isDiskFull storage: whether it refuses writes for lack of disk space
 * @param disk storage: how much log it holds and can hold
 * @param trimOffset storage: lower offsets are trimmed
 * @param appliedOffset reader: the last applied offset
 * @param logTimeMillis reader: the log time at that offset
 * @param wallClockMillis the clock of the node when it sent the heartbeat, or 0
 * @param checkpointBytes reader: the expected size of its shard's next checkpoint
 * @param isReaderServing reader: whether it answers reads
 * @param isMemoryFull reader: whether its records exceed its memory limit
 * @param hasIncompleteRestore reader: whether the restore of a backup has begun and not finished
 * @param readerBuckets reader: the buckets that it holds
 * @param gateway gateway: whether its requests complete, and how fast
 * @param isStopping whether the process is about to exit
 * @param isSequencerSilent reader or storage: whether its polls for releases get no answer
 * @param isDiskSlow storage: whether its writes keep taking longer than a replica may lag
 * @param drainedIncarnation the last incarnation of the node that an operator has drained, or 0
 * @param isDiskBusy layout server or storage: whether a write has been running since before the
 *     previous heartbeat
 * @param topologyHash of the node's cluster file without the addresses
 * @param addressHash of the addresses in that file
 */
public record Health(
    long storedEpoch,
    boolean isLayoutDiskFull,
    boolean isDiskStalled,
    long nextOffset,
    long watermark,
    boolean isStorageReady,
    long sealedEpoch,
    long repairedEpoch,
    long missingOffset,
    long durableEndOffset,
    boolean isDiskFull,
    DiskSpace disk,
    long trimOffset,
    long appliedOffset,
    long logTimeMillis,
    long wallClockMillis,
    long checkpointBytes,
    boolean isReaderServing,
    boolean isMemoryFull,
    boolean hasIncompleteRestore,
    BucketRange readerBuckets,
    GatewayState gateway,
    boolean isStopping,
    boolean isSequencerSilent,
    boolean isDiskSlow,
    long drainedIncarnation,
    boolean isDiskBusy,
    int topologyHash,
    int addressHash) {
  /** The health of a node that has sent no heartbeat. */
  public static final Health UNKNOWN =
      new Health(
          -1,
          false,
          false,
          0,
          0,
          false,
          -1,
          0,
          0,
          0,
          false,
          DiskSpace.UNKNOWN,
          0,
          0,
          0,
          0,
          0,
          false,
          false,
          false,
          BucketRange.NONE,
          GatewayState.INITIAL,
          false,
          false,
          false,
          0,
          false,
          0,
          0);

  /** Returns false if the disk keeps the node from voting or sealing in {@code role}. */
  public boolean canWriteState(Role role) {
    return switch (role) {
      case LAYOUT -> !isDiskStalled && !isLayoutDiskFull;
      case STORAGE -> !isDiskStalled;
      case SEQUENCER, READER, GATEWAY -> true;
    };
  }

  /** Returns this health with another judgment of the replica and of the reader. */
  public Health withProgress(long newRepairedEpoch, boolean isNowServing) {
    return new Health(
        storedEpoch,
        isLayoutDiskFull,
        isDiskStalled,
        nextOffset,
        watermark,
        isStorageReady,
        sealedEpoch,
        newRepairedEpoch,
        missingOffset,
        durableEndOffset,
        isDiskFull,
        disk,
        trimOffset,
        appliedOffset,
        logTimeMillis,
        wallClockMillis,
        checkpointBytes,
        isNowServing,
        isMemoryFull,
        hasIncompleteRestore,
        readerBuckets,
        gateway,
        isStopping,
        isSequencerSilent,
        isDiskSlow,
        drainedIncarnation,
        isDiskBusy,
        topologyHash,
        addressHash);
  }
}
