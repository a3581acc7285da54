package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.ReserveFile;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which writes the free space allows. Only a checkpoint and its trim shrink the log, so
 * ordinary entries are refused while deletes and a checkpoint still fit. Replicas on one file
 * system divide its free space evenly. A reserve file keeps seal, copy and trim working when
 * another program fills the file system.
 */
final class SpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceMonitor.class);

  /** A checkpoint, and a quarter for its framing and for the slices that failed writers repeat. */
  private static final double CHECKPOINT_RESERVE_FACTOR = 1.25;

  /** Below this, only deletes and commits in flight are stored. */
  private static final double DELETE_RESERVE_FACTOR = 1.5;

  /** The least share of the node's space that is reserved. */
  private static final double MIN_RESERVE_SHARE = 0.2;

  /** A trim frees only whole files, so each is a small part of the capacity. */
  private static final int MIN_FILES_PER_CAPACITY = 16;

  /** The header of a record, and the summary of a group that it has to itself. */
  private static final int ENTRY_FRAMING_BYTES = 120;

  /** Each start creates two log files, and each write of the state a temporary one. */
  private static final int RESERVED_INODE_COUNT = 16;

  /** The free space of the file system. Unless {@code isConfirmed}, a quota may leave less. */
  private record Measurement(long freeBytes, boolean isConfirmed) {}

  private final NodeContext context;
  private final Disk disk;
  private final FileSettings settings;
  private final FileCatalog catalog;
  private final CheckpointReserve reserve;
  private final QuotaProbe quota;
  private long fileSystemId;
  private long currentFileUsedBytes;

  /** This node's share of the free space. */
  private long freeBytes;

  private long bytesUsedDuringPoll;

  // Space that is no longer free, but that entries will use.
  private long currentFileUnusedBytes;
  private long nextFileBytes;

  private boolean hasReserveFile;
  private boolean isLoggedAsFull;
  private long lastFullNanos;

  SpaceMonitor(NodeContext context, Disk disk, FileSettings settings, FileCatalog catalog) {
    this.context = context;
    this.disk = disk;
    this.settings = settings;
    this.catalog = catalog;
    this.quota = new QuotaProbe(context.environment().getSelf().incarnation());
    this.reserve = new CheckpointReserve(context, disk);
    context
        .environment()
        .getMetrics()
        .setGauge("storage_free_bytes", "This node's share of the free space", () -> freeBytes);
    context
        .environment()
        .getMetrics()
        .setGauge(
            "storage_capacity_bytes",
            "Size of the log at which the disk is full",
            () -> context.health().disk.capacityBytes());
  }

  static ReserveFile createReserveFile(FileSettings settings) {
    return new ReserveFile("storage.reserve", settings.reserveFileBytes(), RESERVED_INODE_COUNT);
  }

  /** Starts to poll the free space, and runs {@code onFirstResult} once it is known. */
  void start(Runnable onFirstResult) {
    disk.submit(
        Disk.Queue.BACKGROUND,
        Directory::getFileSystemId,
        id -> {
          fileSystemId = id;
          reserve.start(() -> pollRepeatedly(onFirstResult));
        });
  }

  private void pollRepeatedly(Runnable onFirstResult) {
    bytesUsedDuringPoll = 0;
    boolean hadReserveFile = hasReserveFile;
    boolean isFull = isDiskFull();
    // The replicas on this file system may share a quota, and their logs grow alike.
    long usedBytes = reserve.getShareCount() * getFileBytes();
    long reserveBytes = reserve.getShareCount() * getQuotaReserveBytes();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          if (isFull) {
            quota.recordFullDisk();
          }
          return pollDisk(directory, hadReserveFile, usedBytes, reserveBytes);
        },
        measurement -> {
          handleMeasurement(measurement);
          // A node that starts because a write exceeded its quota must not write so much again.
          if (measurement.isConfirmed()) {
            onFirstResult.run();
          }
          Runnable onNextResult = measurement.isConfirmed() ? () -> {} : onFirstResult;
          context
              .environment()
              .schedule(
                  DetectionTiming.HEARTBEAT_INTERVAL_NANOS, () -> pollRepeatedly(onNextResult));
        });
  }

  boolean isDiskFull() {
    return context.health().isDiskFull;
  }

  boolean hasSpace(int sizeBytes, boolean mayUseReserve) {
    return (mayUseReserve || !isDiskFull()) && freeBytes - sizeBytes >= settings.minFreeBytes();
  }

  /** Markers and optional epoch changes may use half of what even a checkpoint must leave free. */
  boolean hasSpaceForRecovery(long sizeBytes) {
    return freeBytes - sizeBytes >= settings.minFreeBytes() / 2;
  }

  /**
   * Reads wait for the copies of a failover, so these may use most of the reserve file's space. The
   * rest is for seal, trim and a start.
   */
  boolean hasSpaceForCopy(long sizeBytes) {
    return freeBytes - sizeBytes >= settings.reserveFileBytes() / 4;
  }

  /** Returns whether preallocated and recyclable files cannot be the cause of a refusal. */
  boolean hasSurplusSpace() {
    return freeBytes >= getRequiredBytes() + settings.minFreeBytes() + 2 * getMaxFileBytes();
  }

  /** Returns the highest capacity of a log file on this disk, in whole blocks. */
  long getMaxFileBytes() {
    long sizeBytes = context.health().disk.capacityBytes() / MIN_FILES_PER_CAPACITY;
    return Math.clamp(
        sizeBytes - sizeBytes % settings.blockBytes(),
        settings.minFileBytes(),
        settings.maxFileBytes());
  }

  void setNextFileBytes(long sizeBytes) {
    nextFileBytes = sizeBytes;
  }

  void recordFileSwitch() {
    currentFileUsedBytes = 0;
    currentFileUnusedBytes = nextFileBytes;
    nextFileBytes = 0;
  }

  /** Entries in a recycled or preallocated file take no free space, so their usage is undone. */
  void recordFileGrowth(long sizeBytes) {
    currentFileUsedBytes += sizeBytes;
    long allocatedBytes = Math.max(0, currentFileUnusedBytes - LogFile.HEADER_BYTES);
    long reusedBytes = Math.min(Math.min(sizeBytes, allocatedBytes), bytesUsedDuringPoll);
    freeBytes += reusedBytes;
    bytesUsedDuringPoll -= reusedBytes;
    currentFileUnusedBytes = Math.max(0, currentFileUnusedBytes - sizeBytes);
  }

  /** As {@link #recordUsage}, for an entry, by which the next checkpoint may grow too. */
  void recordAppend(long sizeBytes) {
    reserve.recordAppend(sizeBytes);
    recordUsage(sizeBytes);
  }

  /** Counts {@code sizeBytes} as used until the next poll, which may be late on a busy disk. */
  void recordUsage(long sizeBytes) {
    freeBytes -= sizeBytes;
    bytesUsedDuringPoll += sizeBytes;
    if (getUsableBytes() < getRequiredBytes()) {
      context.health().isDiskFull = true;
    }
    logStateChange();
  }

  /** A full disk has space again after each trim or deleted file, and that is not logged. */
  private void logStateChange() {
    long nowNanos = context.environment().getNanoTime();
    if (isDiskFull()) {
      lastFullNanos = nowNanos;
    }
    if (isDiskFull() && !isLoggedAsFull) {
      isLoggedAsFull = true;
      LOG.error(
          "The disk is full: freeBytes={} is below requiredBytes={}. Only deletes and checkpoints are"
              + " accepted until a trim or the operator frees space",
          getUsableBytes(),
          getRequiredBytes());
    } else if (isLoggedAsFull && nowNanos - lastFullNanos >= Timing.SETTLING_TIME_NANOS) {
      isLoggedAsFull = false;
      LOG.info("The disk has space again: freeBytes={}", freeBytes);
    }
  }

  private Measurement pollDisk(
      Directory directory, boolean hadReserveFile, long usedBytes, long reserveBytes)
      throws IOException {
    long measuredBytes =
        quota.limitFreeBytes(directory, directory.getFreeBytes(), usedBytes, reserveBytes);
    var measurement = new Measurement(measuredBytes, quota.isConfirmed());
    ReserveFile reserveFile = createReserveFile(settings);
    reserveFile.releaseIfExhausted(directory, measuredBytes);
    if (!hadReserveFile && canCreateReserveFile(measurement)) {
      reserveFile.allocateSpace(directory);
    }
    return measurement;
  }

  private boolean canCreateReserveFile(Measurement measurement) {
    return measurement.isConfirmed()
        && measurement.freeBytes() >= settings.minFreeBytes() + settings.reserveFileBytes();
  }

  private void handleMeasurement(Measurement measurement) {
    catalog.recordMeasurement();
    hasReserveFile = canCreateReserveFile(measurement);
    freeBytes = measurement.freeBytes() / reserve.getShareCount() - bytesUsedDuringPoll;
    // The margin keeps the health from changing with every poll.
    if (isDiskFull() && getUsableBytes() >= getRequiredBytes() + settings.minFreeBytes()) {
      context.health().isDiskFull = false;
    }
    recordUsage(0);
    long capacityBytes = Math.max(0, getTotalBytes() - getRequiredBytes());
    long checkpointBytes = reserve.getCheckpointBytes();
    double reservedBytes =
        1.5 * settings.minFreeBytes() + CHECKPOINT_RESERVE_FACTOR * checkpointBytes;
    context.health().disk =
        new DiskSpace(
            fileSystemId,
            catalog.getStoredBytes(),
            capacityBytes,
            ENTRY_FRAMING_BYTES + settings.blockBytes(),
            /* fitsCheckpoint= */ checkpointBytes < capacityBytes,
            /* acceptsDeletes= */ getUsableBytes() >= reservedBytes,
            /* acceptsCopies= */ hasSpaceForRecovery(settings.minFreeBytes() / 4));
    if (freeBytes >= settings.minFreeBytes()) {
      reserve.saveIfChanged();
    }
    if (!hasSurplusSpace()) {
      catalog.deleteRecyclableFiles();
    }
  }

  /** Leaves room for deletes, and for the checkpoints that the next trim may need. */
  private long getRequiredBytes() {
    double checkpointBytes = DELETE_RESERVE_FACTOR * reserve.getCheckpointBytes();
    return 2 * settings.minFreeBytes()
        + (long) Math.max(checkpointBytes, MIN_RESERVE_SHARE * getTotalBytes());
  }

  /** Unlike {@link #getRequiredBytes}, it does not grow with free space that a quota may deny. */
  private long getQuotaReserveBytes() {
    return 4 * settings.minFreeBytes() + 2 * reserve.getCheckpointBytes();
  }

  private long getFileBytes() {
    return catalog.getFileBytes() + currentFileUsedBytes + currentFileUnusedBytes + nextFileBytes;
  }

  /** Omits the records in the file that is being written. */
  private long getTotalBytes() {
    return catalog.getStoredBytes() + getUsableBytes() + currentFileUnusedBytes + nextFileBytes;
  }

  private long getUsableBytes() {
    return freeBytes + catalog.getTrimmedBytes();
  }
}
