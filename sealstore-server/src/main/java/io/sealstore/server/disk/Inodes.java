package io.sealstore.server.disk;

import static io.sealstore.server.disk.NativeFunctions.findFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Expresses a shortage of inodes, which the JDK does not report, as one of free space. */
final class Inodes {
  private static final long MIN_FREE_COUNT = 64;

  /**
   * One inode suffices for a layout server's vote, and 63 are too few for a log entry or a marker.
   * A replica releases its reserve below 32, which leaves it too few to create that again.
   */
  private static final long BYTES_PER_INODE = 256 << 10;

  // The layout of struct statvfs on 64-bit Linux, in fields of 8 bytes.
  private static final int FIELD_COUNT = 14;
  private static final int F_FILES_INDEX = 5;
  private static final int F_FAVAIL_INDEX = 7;

  private static final MethodHandle STATVFS =
      findFunction("statvfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

  private Inodes() {}

  /** Returns the most bytes that count as free at {@code path}, given its free inodes. */
  static long getMaxFreeBytes(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment fields = arena.allocate(JAVA_LONG, FIELD_COUNT);
      int result = (int) STATVFS.invokeExact(arena.allocateFrom(path.toString()), fields);
      long freeCount = fields.getAtIndex(JAVA_LONG, F_FAVAIL_INDEX);
      // A file system without a limit, such as Btrfs, reports a total of 0.
      boolean hasLimit = result == 0 && fields.getAtIndex(JAVA_LONG, F_FILES_INDEX) != 0;
      return hasLimit && Long.compareUnsigned(freeCount, MIN_FREE_COUNT) < 0
          ? freeCount * BYTES_PER_INODE
          : Long.MAX_VALUE;
    } catch (Throwable e) {
      throw new IllegalStateException("statvfs failed for path=" + path, e);
    }
  }
}
