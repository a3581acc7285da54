package io.sealstore.log.storage.file;

import static io.sealstore.log.storage.file.LogFile.BLOCK_BYTES;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.log.Entries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checksums, writes and fsyncs groups of records. Only tasks of the log queue use it. */
final class FileAppender {
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  private final ByteBuffer header = Entries.wrap(new byte[RecordFormat.HEADER_BYTES]);
  private final ByteBuffer buffer;
  private final int blockBytes;
  private @Nullable LogFile openedFile;
  private @Nullable DiskFile openedHandle;
  private long bufferPosition;

  FileAppender(FileSettings settings) {
    this.buffer = ByteBuffer.allocateDirect(settings.chunkBytes());
    this.blockBytes = settings.blockBytes();
  }

  /** Durably writes {@code records} to {@code file}, starting at {@code position}. */
  void writeGroup(Directory directory, LogFile file, long position, List<LogRecord> records)
      throws IOException {
    DiskFile handle = openFile(directory, file);
    bufferPosition = position;
    for (LogRecord record : records) {
      int entrySize = record.entry().length;
      RecordFormat.encodeHeader(header, file.salt(), record);
      appendBytes(handle, header.array(), RecordFormat.HEADER_BYTES);
      appendBytes(handle, record.entry(), entrySize);
      appendPadding(handle, RecordFormat.ALIGNMENT_BYTES);
    }
    // The kernel would first read a partly written block that is not cached.
    appendPadding(handle, blockBytes);
    writeBuffer(handle);
    handle.sync();
  }

  private DiskFile openFile(Directory directory, LogFile file) throws IOException {
    if (openedHandle == null || !file.equals(openedFile)) {
      if (openedHandle != null) {
        openedHandle.close();
      }
      openedHandle = directory.openFile(file.getName());
      openedFile = file;
    }
    return openedHandle;
  }

  private void appendPadding(DiskFile handle, int alignmentBytes) throws IOException {
    appendBytes(
        handle, ZEROS, (int) (-(bufferPosition + buffer.position()) & (alignmentBytes - 1)));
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
