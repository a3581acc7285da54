package io.sealstore.log.storage.file;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which writes the free space allows. Only a checkpoint and its trim shrink the log, so
 * ordinary entries are refused while a checkpoint still fits. A reserve file keeps seal and trim
 * working when another program fills the file system.
 */
final class SpaceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceMonitor.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Without a trim, the disk is low when the log has 40% of its space, and full at 67%. */
  private static final int LOW_SPACE_FACTOR = 3;

  private static final String RESERVE_FILE_NAME = "storage.reserve";

  private final NodeContext context;
  private final Disk disk;
  private final FileSettings settings;
  private final FileCatalog catalog;
  private long freeBytes;
  private long bytesUsedDuringPoll;
  private boolean hasReserveFile;

  SpaceMonitor(NodeContext context, Disk disk, FileSettings settings, FileCatalog catalog) {
    this.context = context;
    this.disk = disk;
    this.settings = settings;
    this.catalog = catalog;
    context
        .environment()
        .getMetrics()
        .setGauge("storage_free_bytes", "Free space of the file system", () -> freeBytes);
  }

  /** Returns the free space, after deleting the reserve file if almost none is left. */
  static long releaseReserveIfExhausted(Directory directory, FileSettings settings)
      throws IOException {
    long freeBytes = directory.getFreeBytes();
    if (freeBytes < settings.reserveFileBytes()) {
      directory.deleteFile(RESERVE_FILE_NAME);
    }
    return freeBytes;
  }

  /** Polls the free space, and runs {@code onFirstResult} once it is known. */
  void pollRepeatedly(Runnable onFirstResult) {
    bytesUsedDuringPoll = 0;
    boolean hadReserveFile = hasReserveFile;
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> pollDisk(directory, hadReserveFile),
        measuredBytes -> {
          handleMeasurement(measuredBytes);
          onFirstResult.run();
          context.environment().schedule(POLL_INTERVAL_NANOS, () -> pollRepeatedly(() -> {}));
        });
  }

  boolean isDiskFull() {
    return context.health().isDiskFull;
  }

  boolean hasSpace(int sizeBytes, boolean mayUseReserve) {
    return (mayUseReserve || !isDiskFull()) && freeBytes - sizeBytes >= settings.minFreeBytes();
  }

  /** Markers and a recovery's copies may use half of what even a checkpoint must leave free. */
  boolean hasSpaceForRecovery(int sizeBytes) {
    return freeBytes - sizeBytes >= settings.minFreeBytes() / 2;
  }

  /** Returns whether preallocated and recyclable files cannot be the cause of a refusal. */
  boolean hasAmpleSpace() {
    return freeBytes >= getRequiredBytes() + settings.minFreeBytes() + 2L * settings.maxFileBytes();
  }

  /** Counts {@code sizeBytes} as used until the next poll, which may be late on a busy disk. */
  void recordUsage(long sizeBytes) {
    freeBytes -= sizeBytes;
    bytesUsedDuringPoll += sizeBytes;
    if (!isDiskFull() && freeBytes < getRequiredBytes()) {
      context.health().isDiskFull = true;

      LOG.error(
          "The disk is full: freeBytes={} is below requiredBytes={}. Only checkpoint entries are"
              + " accepted until a trim or the operator frees space",
          freeBytes,
          getRequiredBytes());
    }
  }

  private long pollDisk(Directory directory, boolean hadReserveFile) throws IOException {
    long measuredBytes = releaseReserveIfExhausted(directory, settings);
    if (!hadReserveFile && canCreateReserveFile(measuredBytes)) {
      try (DiskFile file = directory.openFile(RESERVE_FILE_NAME)) {
        if (file.getSize() < settings.reserveFileBytes()) {
          file.write(ByteBuffer.allocate(settings.reserveFileBytes()), 0);
          file.sync();
        }
      }
    }
    return measuredBytes;
  }

  private boolean canCreateReserveFile(long measuredBytes) {
    return measuredBytes >= settings.minFreeBytes() + settings.reserveFileBytes();
  }

  private void handleMeasurement(long measuredBytes) {
    hasReserveFile = canCreateReserveFile(measuredBytes);
    freeBytes = measuredBytes - bytesUsedDuringPoll;
    // The margin keeps the health from changing with every poll.
    if (isDiskFull() && freeBytes >= getRequiredBytes() + settings.minFreeBytes()) {
      context.health().isDiskFull = false;
      LOG.info("The disk has space again: freeBytes={}", freeBytes);
    }
    recordUsage(0);
    context.health().isDiskLow = freeBytes < LOW_SPACE_FACTOR * getRequiredBytes();
    if (!hasAmpleSpace()) {
      catalog.deleteRecyclableFiles(0);
    }
  }

  /** Leaves room for a checkpoint of half the size of the stored log. */
  private long getRequiredBytes() {
    return 2 * settings.minFreeBytes() + catalog.getStoredBytes() / 2;
  }
}
