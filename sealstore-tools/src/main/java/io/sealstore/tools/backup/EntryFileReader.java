package io.sealstore.tools.backup;

import static io.sealstore.tools.backup.EntryFileWriter.PREFIX_BYTES;

import io.sealstore.Limits;
import io.sealstore.protocol.log.Entries;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the frames of an {@link EntryFileWriter}. */
final class EntryFileReader implements Closeable {
  /** The prefix of the frame that starts at {@code fileOffset}. */
  record Frame(long fileOffset, long offset, int entrySize, int checksum) {
    long getEndOffset() {
      return fileOffset + PREFIX_BYTES + entrySize;
    }
  }

  private final Path file;
  private final long backupId;
  private final long sizeBytes;
  private final FileChannel channel;
  private long nextFileOffset;

  /** Reads the first {@code expectedBytes}. A running backup appends to the file. */
  EntryFileReader(Path file, long backupId, long expectedBytes) throws IOException {
    this.file = file;
    this.backupId = backupId;
    this.sizeBytes = expectedBytes;
    checkSize(file, expectedBytes);
    this.channel = FileChannel.open(file);
  }

  static void checkSize(Path file, long expectedBytes) throws IOException {
    long fileBytes = Files.size(file);
    if (fileBytes < expectedBytes) {
      throw new IOException(
          "file=%s has sizeBytes=%d instead of expectedBytes=%d"
              .formatted(file, fileBytes, expectedBytes));
    }
  }

  /** Returns the next frame, which only {@link #readEntry} verifies, or null at the end. */
  @Nullable Frame readNextFrame() throws IOException {
    if (nextFileOffset == sizeBytes) {
      return null;
    }
    ByteBuffer prefix = Entries.wrap(readBytes(nextFileOffset, PREFIX_BYTES));
    var frame = new Frame(nextFileOffset, prefix.getLong(), prefix.getInt(), prefix.getInt());
    if (frame.entrySize() <= 0
        || frame.entrySize() > Limits.MAX_FRAME_BYTES
        || frame.getEndOffset() > sizeBytes) {
      throw createDamageException(nextFileOffset);
    }
    nextFileOffset = frame.getEndOffset();
    return frame;
  }

  byte[] readEntry(Frame frame) throws IOException {
    byte[] entry = readBytes(frame.fileOffset() + PREFIX_BYTES, frame.entrySize());
    if (EntryFileWriter.computeChecksum(backupId, frame.offset(), entry) != frame.checksum()) {
      throw createDamageException(frame.fileOffset());
    }
    return entry;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private byte[] readBytes(long fileOffset, int size) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(size);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, fileOffset + buffer.position()) < 0) {
        throw createDamageException(fileOffset);
      }
    }
    return buffer.array();
  }

  private IOException createDamageException(long fileOffset) {
    return new IOException("file=" + file + " is damaged at byteOffset=" + fileOffset);
  }
}
