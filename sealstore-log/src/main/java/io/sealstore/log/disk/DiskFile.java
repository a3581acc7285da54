package io.sealstore.log.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * An open file, which tasks of different queues may use concurrently. After a power loss or a
 * failed {@link #sync}, each block that was written since the last successful one holds its old
 * bytes, its new bytes or garbage.
 */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /** Reads from {@code position} until {@code target} is full or the file ends. */
  void read(ByteBuffer target, long position) throws IOException;

  /** Writes all remaining bytes of {@code source} at {@code position}. */
  void write(ByteBuffer source, long position) throws IOException;

  /** Makes the contents and the size durable, like {@code fdatasync}. */
  void sync() throws IOException;
}
