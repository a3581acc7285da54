package io.sealstore.log.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.storage.file.EntryIndex;
import io.sealstore.log.storage.file.EntryLocation;
import io.sealstore.log.storage.file.EntryReader;
import io.sealstore.log.storage.file.LocalFiles;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads every stored entry and file from the device, in repeated scans. After a start and after any
 * damage, the disk is unverified until a whole scan has found no damage (rule 3). Those scans run
 * at the repair rate, and the others at the scrub rate.
 */
final class LogScrubber {
  private static final int MIN_STEPS_PER_SECOND = 8;

  /** A larger log is read faster, so that the age of undetected damage does not grow with it. */
  private static final int MAX_SCAN_SECONDS = 600;

  /**
   * The delay after a read as a multiple of its duration, which leaves a slow device to commits. It
   * is bounded, because the process may have been paused during the read.
   */
  private static final int DELAY_FACTOR = 3;

  private final NodeContext context;
  private final Environment environment;
  private final Disk disk;
  private final StorageSettings settings;
  private final LocalLog log;
  private final EntryReader reader;
  private final Counter scrubbedBytes;

  /** The highest epoch of the records that earlier incarnations wrote, or 0 without any. */
  private final long inheritedEpoch;

  private EntryIndex.@Nullable Scan scan;

  /** The files that the scan has yet to read, the first one from {@link #filePosition} on. */
  private final Deque<StoredFile> unreadFiles = new ArrayDeque<>();

  private long filePosition;
  private long scanStartNanos;
  private boolean hasDamageDuringScan;
  private boolean isVerified;

  /** The start of the last scan without damage, or of the incarnation. */
  private long verifiedNanos;

  private long fileCheckNanos;
  private boolean isReading;
  private long lastTimerId;

  LogScrubber(NodeContext context, Disk disk, StorageSettings settings, LocalLog log) {
    this.context = context;
    this.environment = context.environment();
    this.disk = disk;
    this.settings = settings;
    this.log = log;
    this.reader = new EntryReader(settings.files());
    this.inheritedEpoch = log.getIndex().getHighestEpoch();
    this.isVerified = inheritedEpoch == 0 && log.getFiles().listCopies().isEmpty();
    this.verifiedNanos = environment.getNanoTime();
    this.fileCheckNanos = verifiedNanos;
    Metrics metrics = environment.getMetrics();
    this.scrubbedBytes = metrics.getCounter("storage_scrubbed_bytes", "Bytes verified");
    metrics.setGauge(
        "storage_verification_age_seconds",
        "Damage that is older has been found and dropped; -1 while the disk is unverified",
        () -> isVerified ? (environment.getNanoTime() - verifiedNanos) / SECONDS.toNanos(1) : -1);
    log.addDamageListener(_ -> handleDamage());
    log.getFiles().addDamageListener(this::handleDamage);
    scheduleStep(Timing.RETRY_INTERVAL_NANOS);
  }

  /** Returns whether this incarnation has written or read everything, with no damage since. */
  boolean isVerified() {
    return isVerified;
  }

  /** Damage is correlated, so one damaged entry makes the whole disk unverified. */
  private void handleDamage() {
    isVerified = false;
    hasDamageDuringScan = true;
    if (!isReading) {
      scheduleStep(0);
    }
  }

  /** Replaces the step that is scheduled. */
  private void scheduleStep(long delayNanos) {
    long timerId = ++lastTimerId;
    environment.schedule(
        delayNanos,
        () -> {
          if (timerId == lastTimerId) {
            runStep();
          }
        });
  }

  private void runStep() {
    // Damage in an undecided segment ends the incarnation, which would delay that decision.
    if (context.layouts().getLayout().epoch() <= inheritedEpoch) {
      scheduleStep(Timing.RETRY_INTERVAL_NANOS);
      return;
    }
    if (scan == null) {
      scan = log.getIndex().startScan(environment.getRandom());
      scanStartNanos = environment.getNanoTime();
      hasDamageDuringScan = false;
      unreadFiles.addAll(log.getFiles().listCopies());
    }
    long stepBytes =
        Math.min(settings.files().chunkBytes(), getBytesPerSecond() / MIN_STEPS_PER_SECOND);
    if (tryReadFile(stepBytes)) {
      return;
    }
    List<EntryLocation> locations = scan.collectNextEntries(stepBytes);
    if (locations.isEmpty()) {
      checkFilesIfDue();
    } else {
      startRead(locations);
    }
  }

  /** Skips the files that are deleted, or whose damage is known. Returns false if none is left. */
  private boolean tryReadFile(long stepBytes) {
    LocalFiles files = log.getFiles();
    while (!unreadFiles.isEmpty()
        && (filePosition == unreadFiles.getFirst().sizeBytes()
            || !files.hasIntactCopy(unreadFiles.getFirst()))) {
      unreadFiles.removeFirst();
      filePosition = 0;
    }
    StoredFile file = unreadFiles.peekFirst();
    if (file == null) {
      return false;
    }
    long startNanos = environment.getNanoTime();
    int sizeBytes = files.getPagedFile(file).computeChunkBytes(filePosition, stepBytes);
    isReading = true;
    files.verifyRange(file, filePosition, sizeBytes, () -> finishRead(startNanos, sizeBytes));
    filePosition += sizeBytes;
    return true;
  }

  /** The scans of a small log are so frequent that a listing in each would occupy a slow disk. */
  private void checkFilesIfDue() {
    if (isVerified && environment.getNanoTime() - fileCheckNanos < Timing.SETTLING_TIME_NANOS) {
      finishScan();
    } else {
      isReading = true;
      fileCheckNanos = environment.getNanoTime();
      log.checkRequiredFiles(this::finishScan);
    }
  }

  private void finishScan() {
    isReading = false;
    scan = null;
    if (!hasDamageDuringScan) {
      isVerified = true;
      verifiedNanos = Math.min(scanStartNanos, fileCheckNanos);
    }
    scheduleStep(Timing.RETRY_INTERVAL_NANOS);
  }

  private void startRead(List<EntryLocation> locations) {
    long startNanos = environment.getNanoTime();
    isReading = true;
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> reader.findDamagedEntries(directory, locations),
        damagedLocations -> {
          damagedLocations.forEach(log::handleDamage);
          finishRead(startNanos, locations.stream().mapToLong(EntryLocation::getEntrySize).sum());
        });
  }

  private void finishRead(long startNanos, long sizeBytes) {
    isReading = false;
    scrubbedBytes.add(sizeBytes);
    long readNanos = environment.getNanoTime() - startNanos;
    scheduleStep(
        Math.max(
            SECONDS.toNanos(sizeBytes) / getBytesPerSecond() - readNanos,
            Math.min(DELAY_FACTOR * readNanos, Timing.REFRESH_INTERVAL_NANOS)));
  }

  private long getBytesPerSecond() {
    if (!isVerified) {
      return settings.repairBytesPerSecond();
    }
    return Math.max(
        settings.scrubBytesPerSecond(),
        Math.min(
            (log.getStoredBytes() + log.getFiles().getUsedBytes()) / MAX_SCAN_SECONDS,
            settings.repairBytesPerSecond()));
  }
}
