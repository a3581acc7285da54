package io.sealstore.log.storage.file;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.disk.Disk;
import io.sealstore.log.storage.file.FileAllocator.EmptyFile;
import io.sealstore.log.storage.file.FileAppender.Group;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Group fsync without a timer. It passes the records of each batch of events to the {@link
 * FileAppender}, which starts the next group when the disk is free, without waiting for this
 * thread.
 */
final class LogWriter {
  /** Runs once {@code recordCount} records are durable. */
  private record Callback(long recordCount, Runnable task) {}

  private final Environment environment;
  private final Disk disk;
  private final EntryIndex index;
  private final FileAllocator allocator;
  private final FileCatalog catalog;
  private final ProgressStore progress;
  private final SpaceMonitor space;
  private final FileAppender appender;

  private final List<Consumer<List<LogRecord>>> listeners = new ArrayList<>();
  private final Queue<Callback> callbacks = new ArrayDeque<>();
  private final Counter groupCount;
  private final Counter writtenBytes;
  private final Counter writeMicros;

  /** The file of new records. Until one of them is durable, {@link #fileIndex} is the previous. */
  private EmptyFile currentFile;

  private FileIndex fileIndex;
  private List<LogRecord> newRecords = new ArrayList<>();
  private long appendedCount;
  private long submittedCount;
  private long durableCount;

  private long newRecordBytes;
  private long groupStartNanos;

  /** The lowest offset in {@link #fileIndex}. */
  private long lowestOffset = Long.MAX_VALUE;

  /** {@code allocator} must have a file ready. */
  LogWriter(
      Environment environment,
      Disk disk,
      FileSettings settings,
      EntryIndex index,
      FileAllocator allocator,
      FileCatalog catalog,
      ProgressStore progress,
      SpaceMonitor space) {
    this.environment = environment;
    this.disk = disk;
    this.index = index;
    this.allocator = allocator;
    this.catalog = catalog;
    this.progress = progress;
    this.space = space;
    this.appender = new FileAppender(settings, progress.getFile());
    this.currentFile = Objects.requireNonNull(allocator.takeFile());
    this.fileIndex = new FileIndex(currentFile.file());
    allocator.prepareSuccessor(currentFile);
    Metrics metrics = environment.getMetrics();
    this.groupCount = metrics.getCounter("storage_fsyncs", "Groups written to the log");
    this.writtenBytes = metrics.getCounter("storage_written_bytes", "Bytes written to the log");
    this.writeMicros = metrics.getCounter("storage_fsync_micros", "Time to write and sync groups");
    environment.addFlushHandler(FlushStage.DISK_WRITES, this::submitRecords);
  }

  void addListener(Consumer<List<LogRecord>> listener) {
    listeners.add(listener);
  }

  /** Returns whether new records would share a file with a trimmed one. */
  boolean hasTrimmedRecord() {
    return lowestOffset < index.getTrimOffset()
        && currentFile.file().equals(fileIndex.getSummary().file());
  }

  private long getCurrentFileBytes() {
    return fileIndex.getSummary().endPosition();
  }

  void appendRecord(LogRecord record) {
    newRecords.add(record);
    appendedCount++;
    newRecordBytes += RecordFormat.getRecordSize(record.entry().length);
  }

  void runWhenDurable(Runnable callback) {
    if (durableCount == appendedCount) {
      callback.run();
    } else {
      callbacks.add(new Callback(appendedCount, callback));
    }
  }

  /**
   * Separates the records that are durable now from new ones. Returns false if the next file is not
   * ready.
   */
  boolean tryFinishFile() {
    return getCurrentFileBytes() == LogFile.HEADER_BYTES || trySwitchFile();
  }

  long getNextFileNumber() {
    return allocator.getNextFileNumber();
  }

  /** Returns whether no file below {@code fileNumber} takes records any more. */
  boolean hasFinishedFilesBelow(long fileNumber) {
    return fileIndex.getSummary().file().number() >= fileNumber;
  }

  /** Finishes the oldest open file, even an empty one, unless it must wait for a disk task. */
  void finishOldestFile() {
    if (currentFile.file().equals(fileIndex.getSummary().file())) {
      var _ = trySwitchFile();
    } else if (submittedCount == durableCount) {
      finishPreviousFile();
    }
  }

  private boolean trySwitchFile() {
    EmptyFile nextFile = allocator.takeFile();
    if (nextFile == null) {
      return false;
    }
    currentFile = nextFile;
    // With a group in progress, the first group of nextFile finishes the previous file.
    if (submittedCount == durableCount) {
      finishPreviousFile();
    }
    return true;
  }

  private void submitRecords() {
    if (newRecords.isEmpty()) {
      return;
    }
    if (submittedCount == durableCount) {
      groupStartNanos = environment.getNanoTime();
    }
    List<LogRecord> records = newRecords;
    long position = getCurrentFileBytes() + space.getBacklogBytes() - newRecordBytes;
    newRecords = new ArrayList<>();
    newRecordBytes = 0;
    submittedCount = appendedCount;

    int fittingCount = countFittingRecords(records, position);
    // A file grows past its capacity if the next one is not ready, so a group never waits.
    EmptyFile nextFile = fittingCount < records.size() ? allocator.takeFile() : null;
    if (nextFile == null) {
      passRecords(records);
    } else {
      passRecords(records.subList(0, fittingCount));
      currentFile = nextFile;
      passRecords(records.subList(fittingCount, records.size()));
    }
  }

  /** A file is filled to its end, because no other can use the rest of its space. */
  private int countFittingRecords(List<LogRecord> records, long startPosition) {
    long position = startPosition;
    for (int count = 0; count < records.size(); count++) {

      position += RecordFormat.getRecordSize(records.get(count).entry().length);
      if (position > currentFile.capacityBytes() && startPosition > LogFile.HEADER_BYTES) {
        return count;
      }
    }
    return records.size();
  }

  private void passRecords(List<LogRecord> records) {
    if (!records.isEmpty()
        && appender.addRecords(currentFile.file(), environment.getLogId(), records)) {
      disk.submit(
          Disk.Queue.LOG, appender::writeGroups, groups -> groups.forEach(this::completeGroup));
    }
  }

  private void finishPreviousFile() {
    // The write that lists the successor stores the finished file's summary too.
    catalog.finishFile(fileIndex);
    allocator.prepareSuccessor(currentFile);
    fileIndex = new FileIndex(currentFile.file());
    lowestOffset = Long.MAX_VALUE;
  }

  private void completeGroup(Group group) {
    if (!group.file().equals(fileIndex.getSummary().file())) {
      finishPreviousFile();
    }
    long startPosition = getCurrentFileBytes();
    checkInvariant(
        group.firstPosition() > startPosition,
        "a group at position=%s overwrites the durable records up to endPosition=%s",
        group.firstPosition(),
        startPosition);
    long recordBytes = 0;
    for (int recordIndex = 0; recordIndex < group.records().size(); recordIndex++) {
      LogRecord record = group.records().get(recordIndex);
      long extent = Extents.pack(group.firstPosition() + recordBytes, record.entry().length);
      fileIndex.addRecord(record.epoch(), record.offset(), extent);
      lowestOffset = Math.min(lowestOffset, record.offset());
      index.addRecord(record.epoch(), record.offset(), group.file(), extent);
      recordBytes += RecordFormat.getRecordSize(record.entry().length);
    }
    catalog.recordGrowth(fileIndex.getSummary());
    space.recordDurableRecords(recordBytes);
    progress.recordGroup();
    durableCount += group.records().size();
    long backlogBytes = space.getBacklogBytes();
    checkInvariant(
        durableCount <= submittedCount && (backlogBytes == 0) == (durableCount == appendedCount),
        "durableCount=%s contradicts submittedCount=%s, appendedCount=%s or backlogBytes=%s",
        durableCount,
        submittedCount,
        appendedCount,
        backlogBytes);
    groupCount.increment();
    writtenBytes.add(recordBytes);
    long nowNanos = environment.getNanoTime();
    writeMicros.add((nowNanos - groupStartNanos) / 1000);
    groupStartNanos = nowNanos;
    listeners.forEach(listener -> listener.accept(group.records()));
    while (!callbacks.isEmpty() && callbacks.element().recordCount() <= durableCount) {
      callbacks.remove().task().run();
    }
  }
}
