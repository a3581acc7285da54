package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Disk;
import io.sealstore.log.storage.file.FileAllocator.EmptyFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Group fsync without a timer: one group is on its way to the disk, and whatever arrives meanwhile
 * forms the next. A group starts a new block, and an incarnation a new file, so no write can tear
 * an acknowledged record.
 */
final class LogWriter {
  private static final class Group {
    final List<LogRecord> records = new ArrayList<>();
    final List<Runnable> callbacks = new ArrayList<>();
    long sizeBytes;
  }

  private final Environment environment;
  private final Disk disk;
  private final EntryIndex index;
  private final FileAllocator allocator;
  private final FileCatalog catalog;
  private final ProgressStore progress;
  private final SpaceMonitor space;
  private final FileAppender appender;
  private final int blockBytes;
  private final List<Consumer<List<LogRecord>>> listeners = new ArrayList<>();
  private final Counter groupCount;
  private final Counter writtenBytes;
  private final Counter writeMicros;
  private EmptyFile currentFile;
  private FileIndex fileIndex;
  private Group writingGroup = new Group();
  private Group nextGroup = new Group();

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
    this.appender = new FileAppender(settings);
    this.blockBytes = settings.blockBytes();
    this.currentFile = Objects.requireNonNull(allocator.takeFile());
    this.fileIndex = new FileIndex(currentFile.file());
    Metrics metrics = environment.getMetrics();
    this.groupCount = metrics.getCounter("storage_fsyncs", "Groups written to the log");
    this.writtenBytes = metrics.getCounter("storage_written_bytes", "Bytes written to the log");
    this.writeMicros = metrics.getCounter("storage_fsync_micros", "Time to write and sync groups");
    environment.addFlushHandler(this::startGroup);
  }

  void addListener(Consumer<List<LogRecord>> listener) {
    listeners.add(listener);
  }

  long getBacklogBytes() {
    return writingGroup.sizeBytes + nextGroup.sizeBytes;
  }

  /** Returns the size of the records that the catalog does not know yet. */
  long getCurrentFileBytes() {
    return fileIndex.getSummary().endPosition();
  }

  void appendRecord(LogRecord record) {
    nextGroup.records.add(record);
    nextGroup.sizeBytes += RecordFormat.getRecordSize(record.entry().length);
  }

  void runWhenDurable(Runnable callback) {
    if (!nextGroup.records.isEmpty()) {
      nextGroup.callbacks.add(callback);
    } else if (!writingGroup.records.isEmpty()) {
      writingGroup.callbacks.add(callback);
    } else {
      callback.run();
    }
  }

  private void startGroup() {
    if (!writingGroup.records.isEmpty() || nextGroup.records.isEmpty()) {
      return;
    }
    Group group = nextGroup;
    writingGroup = group;
    nextGroup = new Group();
    switchFileIfFull(group.sizeBytes);
    FileSummary durableSummary = fileIndex.getSummary();
    LogFile file = durableSummary.file();
    long position = Math.ceilDiv(durableSummary.endPosition(), blockBytes) * blockBytes;
    List<LogRecord> records = new ArrayList<>(1 + group.records.size());
    records.add(RecordFormat.createSummaryRecord(durableSummary));
    long firstPosition = position + RecordFormat.getRecordSize(records.getFirst().entry().length);
    records.addAll(group.records);
    long[] extents = assignExtents(group.records, firstPosition);
    space.recordUsage(firstPosition - durableSummary.endPosition());
    Disk.Task<?> progressWrite = progress.prepareWrite(fileIndex.getSummary());
    long startNanos = environment.getNanoTime();
    disk.submit(
        Disk.Queue.LOG,
        directory -> {
          appender.writeGroup(directory, file, position, records);
          return progressWrite.run(directory);
        },
        _ -> completeGroup(group, extents, startNanos));
  }

  private long[] assignExtents(List<LogRecord> records, long firstPosition) {
    long[] extents = new long[records.size()];
    long position = firstPosition;
    for (int recordIndex = 0; recordIndex < extents.length; recordIndex++) {
      LogRecord record = records.get(recordIndex);
      extents[recordIndex] = Extents.pack(position, record.entry().length);
      fileIndex.addRecord(record.epoch(), record.offset(), extents[recordIndex]);
      position = Extents.getEndPosition(extents[recordIndex]);
    }
    return extents;
  }

  /** A file grows past its capacity if the next one is not ready, so a group never waits. */
  private void switchFileIfFull(long groupBytes) {
    long position = getCurrentFileBytes();
    if (position > LogFile.HEADER_BYTES && position + groupBytes > currentFile.capacityBytes()) {
      EmptyFile nextFile = allocator.takeFile();
      if (nextFile != null) {
        catalog.addFile(fileIndex);
        currentFile = nextFile;
        fileIndex = new FileIndex(nextFile.file());
      }
    }
  }

  private void completeGroup(Group group, long[] extents, long startNanos) {
    for (int recordIndex = 0; recordIndex < extents.length; recordIndex++) {
      LogRecord record = group.records.get(recordIndex);
      index.addRecord(record.epoch(), record.offset(), currentFile.file(), extents[recordIndex]);
    }
    groupCount.increment();
    writtenBytes.add(group.sizeBytes);
    writeMicros.add((environment.getNanoTime() - startNanos) / 1000);
    writingGroup = new Group();
    startGroup();
    listeners.forEach(listener -> listener.accept(group.records));
    group.callbacks.forEach(Runnable::run);
  }
}
