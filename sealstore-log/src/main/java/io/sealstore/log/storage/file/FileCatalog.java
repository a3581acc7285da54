package io.sealstore.log.storage.file;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The untrimmed log files and their sizes. Trimmed ones go to the {@link FilePool}, because a
 * deletion can delay the fsyncs of commits by tens of milliseconds.
 */
final class FileCatalog {
  private static final long RECYCLING_WINDOW_NANOS = 2 * Timing.SETTLING_TIME_NANOS;

  private static final class OpenFile {
    long allocatedBytes;
    long endPosition = LogFile.HEADER_BYTES;
  }

  private final NodeContext context;
  private final Disk disk;

  private final StateStore state;
  private final FilePool pool;
  private final List<FileSummary> files;
  private final Map<LogFile, OpenFile> openFiles = new HashMap<>();
  private final Counter deletionCount;

  /** The size of the records in all untrimmed files. */
  private long storedBytes;

  /** The size of the trimmed files that have not reached the pool yet. */
  private long trimmedBytes;

  private int recentFileCount;
  private int transferCount;
  private long maxFileBytes;
  private long firstReusableNumber;

  FileCatalog(NodeContext context, Disk disk, StateStore state, FilePool pool) {
    this.context = context;
    this.disk = disk;

    this.state = state;
    this.pool = pool;
    this.files = new ArrayList<>(state.getDurableState().files().finishedFiles());
    this.storedBytes = files.stream().mapToLong(FileSummary::endPosition).sum();
    this.deletionCount =
        context
            .environment()
            .getMetrics()
            .getCounter("storage_deleted_files", "Trimmed files that were not reused");
  }

  long getStoredBytes() {
    return storedBytes;
  }

  /** Returns the space of all log files outside the pool. */
  long getFileBytes() {
    return storedBytes
        + trimmedBytes
        + openFiles.values().stream()
            .mapToLong(file -> Math.max(0, file.allocatedBytes - file.endPosition))
            .sum();
  }

  /** Returns whether the log has recently finished a file, and so will reuse trimmed ones. */
  boolean isFillingFiles() {
    return recentFileCount > 0;
  }

  /** Files below half of {@code sizeBytes} are deleted instead of reused. */
  void setMaxFileBytes(long sizeBytes) {
    maxFileBytes = sizeBytes;
  }

  /** Deletes the pool's trimmed files, and each file below {@code fileNumber} after its trim. */
  void stopRecyclingBelow(long fileNumber) {
    firstReusableNumber = fileNumber;
    transferCount++;
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          pool.deleteTrimmedFiles(directory);
          return fileNumber;
        },
        _ -> transferCount--);
  }

  /** Returns whether a file below {@code fileNumber} is listed, or any awaits its deletion. */
  boolean mayHaveFileBelow(long fileNumber) {
    return trimmedBytes > 0
        || state.getLatestState().files().listAllFiles().stream()
            .anyMatch(file -> file.number() < fileNumber);
  }

  /** Returns whether a queued task may move a file to or from the pool. */
  boolean hasPendingTransfer() {
    return transferCount > 0;
  }

  /** Called when a task is submitted that {@link #addOpenFile} will follow. */
  void expectOpenFile() {
    transferCount++;
  }

  /** Called when the task that has created {@code file} completes. */
  void addOpenFile(LogFile file, long allocatedBytes) {
    transferCount--;
    var openFile = new OpenFile();
    openFile.allocatedBytes = allocatedBytes;
    openFiles.put(file, openFile);
    storedBytes += openFile.endPosition;
  }

  /** Counts the records of an open file that have become durable. */
  void recordGrowth(FileSummary summary) {
    OpenFile openFile = Objects.requireNonNull(openFiles.get(summary.file()));
    storedBytes += summary.endPosition() - openFile.endPosition;
    openFile.endPosition = summary.endPosition();
  }

  /** Takes over a file, whose records are all durable, from the writer. */
  void finishFile(FileIndex fileIndex) {
    FileSummary summary = fileIndex.getSummary();
    openFiles.remove(summary.file());
    // The progress file holds this summary until the next file is listed.
    state.stageUpdate(old -> old.withFiles(old.files().withFinishedFile(summary)));
    DiskOwner owner = DiskOwner.of(context);
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          fileIndex.writeIfSpaceAllows(directory, owner);
          return summary;
        },
        finishedFile -> {
          files.add(finishedFile);
          retireTrimmedFiles();
        });
    recentFileCount++;
    context.environment().schedule(RECYCLING_WINDOW_NANOS, () -> recentFileCount--);
  }

  /** Retires the files whose records are all below the durable trim offset. */
  void retireTrimmedFiles() {
    long trimOffset = state.getDurableState().trimOffset();
    List<FileSummary> trimmedFiles =
        files.stream().filter(file -> file.highestOffset() < trimOffset).toList();
    if (trimmedFiles.isEmpty()) {
      return;
    }
    files.removeIf(file -> file.highestOffset() < trimOffset);
    for (FileSummary file : trimmedFiles) {
      storedBytes -= file.endPosition();
      trimmedBytes += file.endPosition();
    }
    // A listed file that is missing counts as lost, and a queued read may still refer to a file.
    state.updateState(
        old -> old.withFiles(old.files().withoutFinishedFiles(trimmedFiles)),
        () -> disk.submit(Disk.Queue.READ, _ -> trimmedFiles, this::releaseFiles));
  }

  private void releaseFiles(List<FileSummary> trimmedFiles) {
    StorageState durable = state.getDurableState();
    for (FileSummary file : trimmedFiles) {
      checkInvariant(
          file.highestOffset() < durable.trimOffset()
              && !durable.files().finishedFiles().contains(file),
          "file=%s is released, but is listed or exceeds durable trimOffset=%s",
          file,
          durable.trimOffset());
      moveToPool(file);
    }
  }

  private void moveToPool(FileSummary file) {

    boolean isReusable =
        isFillingFiles()
            && file.endPosition() >= maxFileBytes / 2
            && file.file().number() >= firstReusableNumber;

    transferCount++;

    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> pool.tryAddTrimmedFile(directory, file.file(), isReusable),
        isKept -> {
          transferCount--;
          deletionCount.add(isKept ? 0 : 1);
          trimmedBytes -= file.endPosition();
        });
  }
}
