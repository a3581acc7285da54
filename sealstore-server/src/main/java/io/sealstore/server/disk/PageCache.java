package io.sealstore.server.disk;

import static io.sealstore.server.disk.NativeFunctions.findFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Linux's page cache. Some file systems accept {@code O_DIRECT} and read through the cache anyway,
 * such as ext4 with {@code data=journal}, and Btrfs for compressed extents.
 */
final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle ADVISE =
      findFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private PageCache() {}

  /**
   * Drops the clean pages of {@code file}, including those that a failed fsync marked clean. A page
   * stays if it is dirty or in the journal, and is then still to be written to the device. The
   * range is the whole file, because Linux keeps a large folio that a range covers only in part.
   */
  static void evictFile(Path file) throws IOException {
    int errorNumber =
        NativeFunctions.callWithFile(
            file,
            O_RDONLY,
            descriptor -> (int) ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
    // A trim may delete the file at any time.
    if (errorNumber != 0 && errorNumber != NativeFunctions.ENOENT) {
      throw new IOException("cannot evict file=" + file + " from the cache: errno=" + errorNumber);
    }
  }
}
