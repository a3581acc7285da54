package io.sealstore.log.storage.file;

import static io.sealstore.log.disk.Directory.BLOCK_BYTES;

import io.sealstore.log.disk.DeviceCheck;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads checksummed data. An unreadable block reads as zeros, so its records fail their checksums
 * and are repaired like any other damage. A bad sector would otherwise end every incarnation.
 */
final class BlockReader {
  private static final Logger LOG = LoggerFactory.getLogger(BlockReader.class);

  private final Directory directory;
  private final Map<String, IOException> errorsByFileName = new TreeMap<>();

  BlockReader(Directory directory) {
    this.directory = directory;
  }

  Directory getDirectory() {
    return directory;
  }

  /** Returns the first error of each file of which a read has failed. */
  Map<String, IOException> getErrorsByFileName() {
    return errorsByFileName;
  }

  /**
   * Like {@link DiskFile#read}. After an I/O error, it reads each block by itself, and throws only
   * if the {@linkplain DeviceCheck whole device} is unreadable.
   */
  void readRange(String name, DiskFile handle, ByteBuffer target, long position)
      throws IOException {
    int startIndex = target.position();
    try {
      handle.read(target, position);
    } catch (IOException e) {
      DeviceCheck.checkDevice(directory, e);
      LOG.warn(
          "A read of file={} at position={} failed; unreadable blocks count as damaged",
          name,
          position,
          e);
      errorsByFileName.putIfAbsent(name, e);
      target.position(startIndex);
      readBlocks(handle, target, position);
      DeviceCheck.checkDevice(directory, e);
    }
  }

  byte[] readFile(String name) throws IOException {
    try (DiskFile handle = directory.openFile(name)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(handle.getSize()));
      readRange(name, handle, contents, 0);
      return contents.array();
    }
  }

  private static void readBlocks(DiskFile handle, ByteBuffer target, long startPosition)
      throws IOException {
    long endPosition = Math.min(startPosition + target.remaining(), handle.getSize());
    for (long position = startPosition; position < endPosition; ) {
      int size = (int) Math.min(BLOCK_BYTES - position % BLOCK_BYTES, endPosition - position);
      byte[] block = new byte[size];
      try {
        handle.read(ByteBuffer.wrap(block), position);
      } catch (IOException _) {
        // The block stays zero.
      }
      target.put(block);
      position += size;
    }
  }
}
