package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sizes the {@link FilePool}, and decides which writes the free space allows. Only a checkpoint and
 * its trim shrink the log, so ordinary entries are refused while deletes and a checkpoint still
 * fit. That reserve is always allocated. See journal/decisions/preallocated-capacity.md.
 */
final class SpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceMonitor.class);

  /** A full checkpoint, and a half for the files that it replaces or that failed writers leave. */
  private static final double CHECKPOINT_RESERVE_FACTOR = 1.5;

  /** Below this, only deletes and commits in flight are stored. */
  private static final double DELETE_RESERVE_FACTOR = 1.75;

  /** The reserve is at least this part of the log. */
  private static final double MIN_RESERVE_SHARE = 0.25;

  private static final long CONTENTION_NANOS = 6 * Timing.SETTLING_TIME_NANOS;

  /** A trim frees only whole files, so each is a small part of the capacity. */
  private static final int MIN_FILES_PER_CAPACITY = 16;

  /** The header of a record, and the summary of a group that it has to itself. */
  private static final int ENTRY_FRAMING_BYTES = 120;

  private final NodeContext context;
  private final Disk disk;
  private final FileSettings settings;
  private final FileCatalog catalog;
  private final FileSpace files;
  private final FilePool pool;
  private final CheckpointReserve reserve;

  /** The log files, the stored files, the pool, and what the pool can still allocate. */
  private long totalBytes;

  /** Until then, the node leaves its surplus to the other nodes of its file system. */
  private long contentionEndNanos = Long.MIN_VALUE;

  /**
   * The space beyond the configured size that a checkpoint may use, because the log predates it.
   */
  private long excessBytes;

  /** The size of the log and the stored files at the start, or 0 once the disk has had space. */
  private long inheritedBytes;

  private long reserveFileBytes;
  private long backlogBytes;
  private boolean isLoggedAsFull;
  private long lastFullNanos;

  SpaceMonitor(
      NodeContext context,
      Disk disk,
      FileSettings settings,
      FileCatalog catalog,
      FileSpace files,
      FilePool pool) {
    this.context = context;
    this.disk = disk;
    this.settings = settings;
    this.catalog = catalog;
    this.files = files;
    this.pool = pool;
    this.reserve = new CheckpointReserve(context, disk);
    Metrics metrics = context.environment().getMetrics();
    metrics.setGauge("storage_free_bytes", "Unused space, with the reserve", this::getFreeBytes);
    metrics.setGauge(
        "storage_capacity_bytes",
        "Size of the log at which the disk is full",
        this::getCapacityBytes);
  }

  /** Starts to size the pool, and runs {@code onFirstResult} once the free space is known. */
  void start(Runnable onFirstResult) {
    inheritedBytes = getUsedBytes() + files.getUsedBytes();
    reserve.start(() -> resizeRepeatedly(onFirstResult));
  }

  boolean isDiskFull() {
    return context.health().isDiskFull;
  }

  /** A share of a file system grows with the node's files, which must not attract more of them. */
  long getTotalBytes() {
    return settings.shareCount() > 1 && !settings.hasCapacity()
        ? totalBytes - files.getAllocatedBytes()
        : totalBytes;
  }

  boolean hasSpace(long sizeBytes, boolean mayUseReserve) {
    return (mayUseReserve || !isDiskFull())
        && getFreeBytes() - sizeBytes >= settings.minFreeBytes();
  }

  /** Markers and optional epoch changes may use half of what even a checkpoint must leave free. */
  boolean hasSpaceForRecovery(long sizeBytes) {
    return getFreeBytes() - sizeBytes >= settings.minFreeBytes() / 2;
  }

  /**
   * Reads wait for the copies of a failover, so these may use most of the reserve file too. The
   * rest is for seal, trim and a start.
   */
  boolean hasSpaceForCopy(long sizeBytes) {
    return getFreeBytes() + reserveFileBytes - sizeBytes >= settings.reserveFileBytes() / 4;
  }

  /** Returns the highest capacity of a log file on this disk, in whole blocks. */
  long getMaxFileBytes() {
    return computeFileBytes(getCapacityBytes());
  }

  /** Returns the size of the records that await an fsync. */
  long getBacklogBytes() {
    return backlogBytes;
  }

  /** The next checkpoint may grow by the record too. */
  void recordAppend(long sizeBytes) {
    reserve.recordAppend(sizeBytes);
    backlogBytes += sizeBytes;
    checkFullness();
  }

  /** The catalog must already count these records. */
  void recordDurableRecords(long sizeBytes) {
    backlogBytes -= sizeBytes;
  }

  private void resizeRepeatedly(Runnable onResult) {
    FilePool.Target target = createTarget();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> pool.resize(directory, target),
        space -> {
          handleSpace(space);
          onResult.run();
          context
              .environment()
              .schedule(DetectionTiming.HEARTBEAT_INTERVAL_NANOS, () -> resizeRepeatedly(() -> {}));
        });
  }

  /** Without a configured size, a replica allocates its reserve, and keeps what it has used. */
  private FilePool.Target createTarget() {
    long logBytes = catalog.getFileBytes() + files.getAllocatedBytes();
    boolean keepsTrimmedFiles = catalog.isFillingFiles();
    if (catalog.hasPendingTransfer() || files.hasPendingTransfer()) {
      // That file would count twice, or not at all, so this step only measures.
      return new FilePool.Target(logBytes, 0, Long.MAX_VALUE, getMaxFileBytes(), keepsTrimmedFiles);
    }
    if (settings.hasCapacity()) {
      long sizeBytes = settings.capacityBytes();
      return new FilePool.Target(
          logBytes, sizeBytes, sizeBytes, getMaxFileBytes(), keepsTrimmedFiles);
    }
    long usedBytes = getUsedBytes();
    long reserveBytes = isSpare() ? 0 : computeReserveBytes(DELETE_RESERVE_FACTOR);
    // The margin finds a quota before the disk is full, but would unbalance nodes that share space.
    long minBytes =
        (settings.shareCount() > 1 ? 2 : 3) * settings.minFreeBytes()
            + usedBytes
            + getLiveFileBytes()
            + Math.max(reserveBytes, (long) (MIN_RESERVE_SHARE * usedBytes));
    long fileBytes = Math.min(computeFileBytes(minBytes), getMaxFileBytes());

    long maxBytes = keepsTrimmedFiles ? Long.MAX_VALUE : 2 * minBytes - getLiveFileBytes();
    if (context.environment().getNanoTime() < contentionEndNanos) {
      maxBytes = minBytes + Math.max(settings.minFileBytes(), fileBytes / 4);
    }
    return new FilePool.Target(logBytes, minBytes, maxBytes, fileBytes, keepsTrimmedFiles);
  }

  private boolean isSpare() {
    Layout layout = context.layouts().getLayout();
    String nodeId = context.environment().getSelf().nodeId();
    return layout.isBootstrapped()
        && layout.stripes().stream().noneMatch(stripe -> stripe.hasNode(nodeId));
  }

  private void handleSpace(FilePool.Space space) {
    totalBytes =
        catalog.getFileBytes()
            + files.getAllocatedBytes()
            + space.poolBytes()
            + space.unallocatedBytes();
    if (settings.hasCapacity()) {
      long availableBytes = totalBytes;
      totalBytes = Math.min(totalBytes, settings.capacityBytes());
      excessBytes = computeExcessBytes(availableBytes);
    }
    reserveFileBytes = space.reserveBytes();

    catalog.setMaxFileBytes(getMaxFileBytes());

    // The next stored files need unallocated space too.
    if (settings.shareCount() > 1
        && space.unallocatedBytes() < 2 * getMaxFileBytes() + reserve.getCheckpointBytes() / 2) {
      contentionEndNanos = context.environment().getNanoTime() + CONTENTION_NANOS;
    }

    long capacityBytes = getCapacityBytes();

    // The margin keeps the health from changing with every step.
    if (getUsedBytes() + settings.minFreeBytes() / 2 <= capacityBytes) {
      context.health().isDiskFull = false;
      inheritedBytes = 0;
    }
    checkFullness();
    double reservedBytes =
        1.5 * settings.minFreeBytes() + computeReserveBytes(CHECKPOINT_RESERVE_FACTOR);
    double fullBytes = 2.0 * settings.minFreeBytes() + computeReserveBytes(DELETE_RESERVE_FACTOR);
    // Replaced files use the reserve. They lower the headroom, so that readers drop them in time.
    context.health().disk =
        new DiskSpace(
            getUsedBytes() + files.getObsoleteBytes(),
            capacityBytes,
            ENTRY_FRAMING_BYTES + settings.blockBytes(),
            /* fitsCheckpoint= */ fitsFullCheckpoint(),
            /* acceptsDeletes= */ getFreeBytes() >= reservedBytes,
            /* acceptsCopies= */ hasSpaceForRecovery(settings.minFreeBytes() / 4),
            /* acceptsOutcomes= */ getFreeBytes() >= (reservedBytes + fullBytes) / 2);
    if (getFreeBytes() >= settings.minFreeBytes()) {
      reserve.saveIfChanged();
    }
  }

  /** Only a checkpoint can shrink a log that was written with a higher or no configured size. */
  private long computeExcessBytes(long availableBytes) {
    long neededBytes =
        inheritedBytes + 2 * settings.minFreeBytes() + computeReserveBytes(DELETE_RESERVE_FACTOR);
    return inheritedBytes > 0 && fitsFullCheckpoint()
        ? Math.max(0, Math.min(availableBytes, neededBytes) - totalBytes)
        : 0;
  }

  /** A full disk has space again after each trim or deleted file, and that is not logged. */
  private void checkFullness() {
    context.health().isDiskFull |= getUsedBytes() >= getCapacityBytes();
    long nowNanos = context.environment().getNanoTime();
    if (isDiskFull()) {
      lastFullNanos = nowNanos;
    }
    if (isDiskFull() && !isLoggedAsFull) {
      isLoggedAsFull = true;
      LOG.error(
          "The disk is full: logBytes={} has reached capacityBytes={}. Only deletes and checkpoints are accepted until a trim or the operator frees space",
          getUsedBytes(),
          getCapacityBytes());
    } else if (isLoggedAsFull && nowNanos - lastFullNanos >= Timing.SETTLING_TIME_NANOS) {
      isLoggedAsFull = false;
      LOG.info("The disk has space again: freeBytes={}", getFreeBytes());
    }
  }

  /** Leaves room for deletes, and for the checkpoints that the next trim may need. */
  private long getCapacityBytes() {
    double sizeBytes = totalBytes - getLiveFileBytes() - 2.0 * settings.minFreeBytes();
    double maxLogBytes = sizeBytes / (1 + MIN_RESERVE_SHARE);
    return (long)
        Math.max(0, Math.min(sizeBytes - computeReserveBytes(DELETE_RESERVE_FACTOR), maxLogBytes));
  }

  /** Returns whether an empty log would fit after a checkpoint that replaces all files. */
  private boolean fitsFullCheckpoint() {
    return DELETE_RESERVE_FACTOR * reserve.getCheckpointBytes()
        < totalBytes - 2.0 * settings.minFreeBytes();
  }

  /** A full checkpoint replaces the live files one by one, so it can reuse their space. */
  private long computeReserveBytes(double factor) {
    long checkpointBytes = reserve.getCheckpointBytes();
    return (long) (factor * checkpointBytes) - Math.min(checkpointBytes, getLiveFileBytes());
  }

  private long computeFileBytes(long capacityBytes) {
    long sizeBytes = capacityBytes / MIN_FILES_PER_CAPACITY;
    return Math.clamp(
        sizeBytes - sizeBytes % settings.blockBytes(),
        settings.minFileBytes(),
        settings.maxFileBytes());
  }

  private long getLiveFileBytes() {
    return files.getUsedBytes() - files.getObsoleteBytes();
  }

  private long getUsedBytes() {
    return catalog.getStoredBytes() + backlogBytes;
  }

  private long getFreeBytes() {
    return totalBytes + excessBytes - files.getUsedBytes() - getUsedBytes();
  }
}
