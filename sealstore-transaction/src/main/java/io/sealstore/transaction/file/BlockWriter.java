package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes a new {@link BlockFile}. */
final class BlockWriter implements Closeable {
  private static final int WRITE_BYTES = 256 << 10;

  /** An fsync of a log on the same device waits for at most this much of the file. */
  private static final int SYNC_BYTES = 4 << 20;

  private final long fileId;
  private final DiskFile file;
  private final ByteArray output = new ByteArray();
  private final ByteArray index = new ByteArray();
  private long writtenBytes;
  private long syncedBytes;
  private int blockOffset;

  BlockWriter(Directory directory, long fileId) throws IOException {
    this.fileId = fileId;
    this.file = directory.openFile(FileInfo.getFileName(fileId));
  }

  long getFileId() {
    return fileId;
  }

  /** Returns the size of the payload of the unfinished block. */
  int getBlockBytes() {
    return output.size - blockOffset;
  }

  /** Returns the array to which the payload of the unfinished block is appended. */
  ByteArray getOutput() {
    return output;
  }

  void finishBlock(long key) throws IOException {
    addChecksum();
    index.addLong(key);
    index.addLong(writtenBytes + output.size);
    if (output.size >= WRITE_BYTES) {
      writeOutput();
    }
    if (writtenBytes - syncedBytes >= SYNC_BYTES) {
      file.sync();
      syncedBytes = writtenBytes;
    }
  }

  /** Makes the contents durable, but not the directory entry. The last block must be finished. */
  FileInfo finishFile() throws IOException {
    var info =
        new FileInfo(fileId, index.size / BlockFile.INDEX_ROW_BYTES, writtenBytes + output.size);
    output.addBytes(index.bytes, 0, index.size);
    addChecksum();
    writeOutput();
    file.sync();
    return info;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void addChecksum() {
    output.addInt(
        BlockFile.computeChecksum(
            fileId, writtenBytes + blockOffset, output.bytes, blockOffset, getBlockBytes()));
    blockOffset = output.size;
  }

  private void writeOutput() throws IOException {
    file.write(ByteBuffer.wrap(output.bytes, 0, output.size), writtenBytes);
    writtenBytes += output.size;
    output.size = 0;
    blockOffset = 0;
  }
}
