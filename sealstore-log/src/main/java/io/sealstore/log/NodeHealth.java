package io.sealstore.log;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.log.GatewayState;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.LayoutHealth;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.log.ReaderHealth;
import io.sealstore.protocol.log.SequencerHealth;
import io.sealstore.protocol.log.StorageHealth;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.TrimHold;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What the roles of one node report to the controllers in its heartbeats. */
public final class NodeHealth {
  /** Layout server: the epoch of the layout on its disk, or -1 until the disk has been read. */
  public long storedEpoch = -1;

  /** Layout server: whether a write of its state waits for disk space. */
  public boolean isLayoutDiskFull;

  /** Layout server: whether its disk hangs. */
  public BooleanSupplier isLayoutDiskStalled = () -> false;

  /** Layout server: whether a write has been running since before the previous heartbeat. */
  public BooleanSupplier isLayoutDiskBusy = () -> false;

  /** Storage: whether its disk hangs. */
  public BooleanSupplier isStorageDiskStalled = () -> false;

  /** Sequencer: the lowest offset that has not been granted. */
  public long nextOffset;

  /** Sequencer: the lowest offset that has not been released. */
  public long watermark;

  /** Sequencer or standby: its median round trip to f+1 replicas. */
  public long quorumLatencyNanos = SequencerHealth.UNKNOWN_LATENCY_NANOS;

  /** Sequencer of a standby: the state of its copy. */
  public Supplier<MirrorHealth> mirror = () -> MirrorHealth.NONE;

  /** Gateway: whether a client has shown it a later term than its layout's. Heartbeats omit it. */
  public boolean isSuperseded;

  /** Gateway: whether its {@link RoleLease} is valid now. Heartbeats omit it. */
  public BooleanSupplier hasRoleLease = () -> true;

  /** Gateway: whether it has been asking for that lease for a while. Heartbeats omit it. */
  public boolean isUnconfirmed;

  /** The CPU time of the event loop, when called on it. Heartbeats omit it. */
  public LongSupplier loopCpuNanos = () -> 0;

  /** Storage: whether the disk has been opened, so that the node answers a seal promptly. */
  public boolean isStorageReady;

  /** Storage: the highest epoch that is sealed on this node, or -1. */
  public long sealedEpoch = -1;

  /** Storage: the epoch as whose member the node has verified its disk and lacks nothing, or 0. */
  public long repairedEpoch;

  /** Storage: the first offset of its stripe that the node lacks, or 0 if it lacks none. */
  public long missingOffset;

  /** Storage: the node holds every untrimmed entry of its stripe below this offset. */
  public long durableEndOffset;

  /** Storage: whether the node lacks files, and has not yet held all of its stripe. */
  public boolean isCopyingFiles;

  /** Storage: the stored files that the node lacks and has failed to copy. */
  public int unrepairableFileCount;

  /** Storage: whether the node refuses writes for lack of disk space. */
  public boolean isDiskFull;

  /** Storage: how much log the node holds and can hold. */
  public DiskSpace disk = DiskSpace.UNKNOWN;

  /** Storage: lower offsets are trimmed. */
  public long trimOffset;

  /** Reader: the last offset that it has applied. */
  public long appliedOffset;

  /** Reader: the log time at that offset. */
  public long logTimeMillis;

  /** The clock of the node at its last heartbeat. */
  public long wallClockMillis;

  /** Reader: the expected size of its shard's next checkpoint. */
  public long checkpointBytes;

  /** Reader: how far its checkpoints are behind the space of the disks, from 0 to 100. */
  public int slowdownPercent;

  /** Reader: whether it answers reads. */
  public boolean isReaderServing;

  /** Reader: whether its records exceed its memory limit. */
  public boolean isMemoryFull;

  /** Reader: whether the restore of a backup has begun and not finished. */
  public boolean hasIncompleteRestore;

  /** Reader: the buckets that it holds. */
  public BucketRange readerBuckets = BucketRange.NONE;

  /** Reader: some checkpoint files that it needs, and that no storage node returns. */
  public List<StoredFile> missingFiles = List.of();

  /** Reader: what it needs to finish its restore, or to catch up. */
  public TrimHold trimHold = TrimHold.NONE;

  /** Gateway: whether its requests complete, and how fast. */
  public GatewayState gateway = GatewayState.INITIAL;

  /** Whether the process is about to exit, so that its roles should take no new work. */
  public boolean isStopping;

  /** Stopping gateway: whether an admitted request is unanswered. Heartbeats omit it. */
  public boolean hasRequestsInFlight;

  /** Reader or storage: whether the node's polls for releases get no answer. */
  public boolean isSequencerSilent;

  /** Storage: whether its disk is slow, and has recently completed a write. */
  public BooleanSupplier isStorageDiskSlowButWorking = () -> false;

  /** Storage: whether its writes keep taking longer than a replica may lag. */
  public BooleanSupplier isStorageDiskSlow = () -> false;

  /** The last incarnation of the node that an operator has drained, or 0. */
  public long drainedIncarnation;

  /** Storage: whether a write has been running since before the previous heartbeat. */
  public BooleanSupplier isStorageDiskBusy = () -> false;

  /** The hash of the node's cluster file without the addresses. */
  public int topologyHash;

  /** The hash of the addresses in the node's cluster file. */
  public int addressHash;

  /** The highest cluster version that the node supports. */
  public int highestVersion;

  /** Whether the process has adopted its cluster file in a reload. Heartbeats omit it. */
  public boolean hasReloaded;

  /**
   * Reader or storage: the watermark of a layout server that finds the node lagging, or 0 if none
   * does. Heartbeats omit it.
   */
  public long missedWatermark;

  /** Gateway: the result of its last read barrier. Heartbeats omit it. */
  public long barrierOffset;

  /** By how much the node now lengthens its periods, for lack of work. Heartbeats omit it. */
  public int idleFactor = 1;

  private final List<BooleanSupplier> logFailureChecks = new ArrayList<>();

  /** {@code isFailing} tells whether one kind of this node's requests to the log keeps failing. */
  public void addLogFailureCheck(BooleanSupplier isFailing) {
    logFailureChecks.add(isFailing);
  }

  public boolean isLogResponsive() {
    return logFailureChecks.stream().noneMatch(BooleanSupplier::getAsBoolean);
  }

  /** The roles of a node share one disk. */
  public boolean isDiskStalled() {
    return isLayoutDiskStalled.getAsBoolean() || isStorageDiskStalled.getAsBoolean();
  }

  public Health createSnapshot() {
    return new Health(
        new LayoutHealth(storedEpoch, isLayoutDiskFull),
        new SequencerHealth(nextOffset, watermark, quorumLatencyNanos, mirror.get()),
        new StorageHealth(
            isStorageReady,
            sealedEpoch,
            repairedEpoch,
            missingOffset,
            durableEndOffset,
            unrepairableFileCount,
            isDiskFull,
            isStorageDiskSlow.getAsBoolean(),
            disk,
            trimOffset),
        new ReaderHealth(
            appliedOffset,
            logTimeMillis,
            checkpointBytes,
            slowdownPercent,
            isReaderServing,
            isMemoryFull,
            hasIncompleteRestore,
            readerBuckets,
            missingFiles,
            trimHold),
        isDiskStalled(),
        wallClockMillis,
        gateway,
        isStopping,
        isSequencerSilent,
        drainedIncarnation,
        isLayoutDiskBusy.getAsBoolean() || isStorageDiskBusy.getAsBoolean(),
        topologyHash,
        addressHash,
        highestVersion,
        isLogResponsive());
  }
}
