package io.sealstore.log.storage.file;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The finished log files. Trimmed ones are kept for recycling while the log fills files, because a
 * deletion can delay the fsyncs of commits by tens of milliseconds.
 */
final class FileCatalog {
  private static final long RECYCLING_WINDOW_NANOS = 2 * Timing.SETTLING_TIME_NANOS;

  private final NodeContext context;
  private final Disk disk;
  private final FileSettings settings;
  private final StateStore state;
  private final List<FileSummary> files;
  private final Deque<FileSummary> recyclableFiles = new ArrayDeque<>();
  private final Counter deletionCount;
  private long storedBytes;
  private long trimmedBytes;
  private long unmeasuredDeletedBytes;
  private int recentFileCount;

  FileCatalog(NodeContext context, Disk disk, FileSettings settings, StateStore state) {
    this.context = context;
    this.disk = disk;
    this.settings = settings;
    this.state = state;
    this.files = new ArrayList<>(state.getDurableState().files().finishedFiles());
    this.storedBytes = files.stream().mapToLong(FileSummary::endPosition).sum();
    this.deletionCount =
        context.environment().getMetrics().getCounter("storage_deleted_files", "Deleted log files");
  }

  long getStoredBytes() {
    return storedBytes;
  }

  /** Returns the size of the finished files that exist, trimmed or not. */
  long getFileBytes() {
    return storedBytes + trimmedBytes;
  }

  /** Returns the size of the unreused trimmed files that the last measurement counted as used. */
  long getTrimmedBytes() {
    return trimmedBytes + unmeasuredDeletedBytes;
  }

  /** Called with each measurement of the free space, which shares the queue of the deletions. */
  void recordMeasurement() {
    unmeasuredDeletedBytes = 0;
  }

  /** Takes over a file, whose records are all durable, from the writer. */
  void addFile(FileIndex fileIndex) {
    FileSummary summary = fileIndex.getSummary();
    // The progress file holds this summary until the next file is listed.
    state.stageUpdate(old -> old.withFiles(old.files().withFinishedFile(summary)));
    DiskOwner owner = DiskOwner.of(context);
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          fileIndex.write(directory, owner);
          return summary;
        },
        finishedFile -> {
          files.add(finishedFile);
          storedBytes += finishedFile.endPosition();
          retireTrimmedFiles();
        });
    recentFileCount++;
    context
        .environment()
        .schedule(
            RECYCLING_WINDOW_NANOS,
            () -> {
              recentFileCount--;
              deleteRecyclableFilesIfIdle();
            });
  }

  @Nullable LogFile takeRecyclableFile() {
    FileSummary file = recyclableFiles.poll();
    if (file == null) {
      return null;
    }
    trimmedBytes -= file.endPosition();
    return file.file();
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

  void deleteRecyclableFiles() {
    while (!recyclableFiles.isEmpty()) {
      deleteFile(recyclableFiles.remove());
    }
  }

  private void deleteRecyclableFilesIfIdle() {
    if (recentFileCount == 0) {
      deleteRecyclableFiles();
    }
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
      if (file.endPosition() >= settings.maxFileBytes() / 2) {
        recyclableFiles.add(file);
      } else {
        deleteFile(file);
      }
    }
    deleteRecyclableFilesIfIdle();
  }

  private void deleteFile(FileSummary trimmedFile) {
    LogFile file = trimmedFile.file();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          directory.deleteFile(file.getName());
          directory.deleteFile(file.getIndexName());
          return file;
        },
        _ -> {
          deletionCount.increment();
          trimmedBytes -= trimmedFile.endPosition();
          unmeasuredDeletedBytes += trimmedFile.endPosition();
        });
  }
}
