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
 * forms the next. An incarnation never appends to a file of an earlier one, so it never writes
 * behind a torn record.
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
  private final FileAppender appender;
  private final List<Consumer<List<LogRecord>>> listeners = new ArrayList<>();
  private final Counter groupCount;
  private final Counter writtenBytes;
  private final Counter writeMicros;
  private EmptyFile currentFile;
  private FileIndex fileIndex = new FileIndex();
  private Group writingGroup = new Group();
  private Group nextGroup = new Group();

  /** {@code allocator} must have a file ready. */
  LogWriter(
      Environment environment,
      Disk disk,
      FileSettings settings,
      EntryIndex index,
      FileAllocator allocator,
      FileCatalog catalog) {
    this.environment = environment;
    this.disk = disk;
    this.index = index;
    this.allocator = allocator;
    this.catalog = catalog;
    this.appender = new FileAppender(settings.chunkBytes());
    this.currentFile = Objects.requireNonNull(allocator.takeFile());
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

  /** Returns the size of the durable records that the catalog does not know yet. */
  long getCurrentFileBytes() {
    return fileIndex.getEndPosition();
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
    LogFile file = currentFile.file();
    long position = fileIndex.getEndPosition();
    long startNanos = environment.getNanoTime();
    List<LogRecord> records = group.records;
    disk.submit(
        Disk.Queue.LOG,
        directory -> {
          appender.writeGroup(directory, file, position, records);
          return records;
        },
        _ -> completeGroup(group, startNanos));
  }

  /** A file grows past its capacity if the next one is not ready, so a group never waits. */
  private void switchFileIfFull(long groupBytes) {
    long position = fileIndex.getEndPosition();
    if (position > LogFile.HEADER_BYTES && position + groupBytes > currentFile.capacityBytes()) {
      EmptyFile nextFile = allocator.takeFile();
      if (nextFile != null) {
        catalog.addFile(currentFile.file(), fileIndex);
        currentFile = nextFile;
        fileIndex = new FileIndex();
      }
    }
  }

  private void completeGroup(Group group, long startNanos) {
    for (LogRecord record : group.records) {
      long extent = Extents.pack(fileIndex.getEndPosition(), record.entry().length);
      fileIndex.addRecord(record.epoch(), record.offset(), extent);
      index.addRecord(record.epoch(), record.offset(), currentFile.file(), extent);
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
