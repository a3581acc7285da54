package io.sealstore.log.storage.file;

import static io.sealstore.log.disk.Directory.BLOCK_BYTES;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.ReserveFiles;
import io.sealstore.protocol.log.Entries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checksums, writes and fsyncs groups of records. A group starts a new block, and an incarnation a
 * new file, so no write can tear an acknowledged record. Only {@link #addRecords} runs outside the
 * log queue.
 */
final class FileAppender {
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /** Durable records that lie one after another from {@code firstPosition}. */
  record Group(LogFile file, long firstPosition, List<LogRecord> records) {}

  private record OpenFile(DiskFile handle, FileSummary summary) {}

  private final ByteBuffer header = Entries.wrap(new byte[RecordFormat.HEADER_BYTES]);
  private final ByteBuffer buffer;
  private final int blockBytes;
  private final ProgressFile progressFile;

  /** With {@link #logId}, the only state that both threads use. */
  private Map<LogFile, List<LogRecord>> waitingRecords = new LinkedHashMap<>();

  private volatile long logId;

  private @Nullable OpenFile openFile;
  private long bufferPosition;

  FileAppender(FileSettings settings, ProgressFile progressFile) {
    this.buffer =
        ByteBuffer.allocateDirect(settings.chunkBytes() + BLOCK_BYTES)
            .alignedSlice(BLOCK_BYTES)
            .slice(0, settings.chunkBytes());
    this.blockBytes = settings.blockBytes();
    this.progressFile = progressFile;
  }

  /** Returns whether the caller must submit {@link #writeGroups}, because none is waiting. */
  synchronized boolean addRecords(LogFile file, long currentLogId, List<LogRecord> records) {
    logId = currentLogId;
    boolean isFirst = waitingRecords.isEmpty();
    waitingRecords.computeIfAbsent(file, _ -> new ArrayList<>()).addAll(records);
    return isFirst;
  }

  /** Makes all waiting records durable, with one group for each file. */
  List<Group> writeGroups(Directory directory) throws IOException {
    List<Group> groups = new ArrayList<>();
    for (Map.Entry<LogFile, List<LogRecord>> waiting : takeRecords().entrySet()) {
      ReserveFiles.runWrite(
          directory, () -> groups.add(writeGroup(directory, waiting.getKey(), waiting.getValue())));
      progressFile.writeSummary(directory, Objects.requireNonNull(openFile).summary());
    }
    return groups;
  }

  private synchronized Map<LogFile, List<LogRecord>> takeRecords() {
    Map<LogFile, List<LogRecord>> records = waitingRecords;
    waitingRecords = new LinkedHashMap<>();
    return records;
  }

  private Group writeGroup(Directory directory, LogFile file, List<LogRecord> records)
      throws IOException {
    OpenFile target = switchFile(directory, file);
    openFile = target;
    buffer.clear();
    DiskFile handle = target.handle();
    FileSummary summary = target.summary();
    bufferPosition = Math.ceilDiv(summary.endPosition(), blockBytes) * blockBytes;
    appendRecord(handle, file, RecordFormat.createSummaryRecord(summary, logId, records.size()));
    var group = new Group(file, getPosition(), records);
    for (LogRecord record : records) {
      long extent = Extents.pack(getPosition(), record.entry().length);
      summary = summary.withRecord(record.epoch(), record.offset(), extent);
      appendRecord(handle, file, record);
    }
    appendPadding(handle, blockBytes);
    writeBuffer(handle);
    handle.sync();
    openFile = new OpenFile(handle, summary);

    return group;
  }

  private OpenFile switchFile(Directory directory, LogFile file) throws IOException {
    if (openFile != null) {
      if (openFile.summary().file().equals(file)) {
        return openFile;
      }
      openFile.handle().close();
    }
    return new OpenFile(
        directory.openFileForBlockWrites(file.getName()), FileSummary.createEmpty(file));
  }

  private long getPosition() {
    return bufferPosition + buffer.position();
  }

  private void appendRecord(DiskFile handle, LogFile file, LogRecord record) throws IOException {
    RecordFormat.encodeHeader(header, file.salt(), record);
    appendBytes(handle, header.array(), RecordFormat.HEADER_BYTES);
    appendBytes(handle, record.entry(), record.entry().length);
    appendPadding(handle, RecordFormat.ALIGNMENT_BYTES);
  }

  private void appendPadding(DiskFile handle, int alignmentBytes) throws IOException {
    appendBytes(handle, ZEROS, (int) (-getPosition() & (alignmentBytes - 1)));
  }

  private void appendBytes(DiskFile handle, byte[] bytes, int size) throws IOException {
    for (int index = 0; index < size; ) {
      if (!buffer.hasRemaining()) {
        writeBuffer(handle);
      }
      int count = Math.min(size - index, buffer.remaining());
      buffer.put(bytes, index, count);
      index += count;
    }
  }

  private void writeBuffer(DiskFile handle) throws IOException {
    int size = buffer.position();
    handle.write(buffer.flip(), bufferPosition);
    bufferPosition += size;
    buffer.clear();
  }
}
