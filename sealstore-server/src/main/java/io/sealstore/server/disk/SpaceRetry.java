package io.sealstore.server.disk;

import static io.sealstore.server.disk.NativeFunctions.EDQUOT;
import static io.sealstore.server.disk.NativeFunctions.ENOSPC;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Repeats an operation that has failed for lack of space, because a {@link TrialAllocation} of any
 * node may hold the rest of a quota or a file system for a moment. It is not for an fsync, which
 * can succeed later without having written the data.
 */
final class SpaceRetry {
  static final int MAX_RETRY_COUNT = 50;
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** On others, as on NFS, a write can report the loss of an earlier one, in place of the fsync. */
  private static final Set<String> FILE_SYSTEM_TYPES =
      Set.of("btrfs", "ext4", "tmpfs", "xfs", "zfs");

  /** An exception has no error number, and its text depends on the locale. */
  private static final Set<String> ERROR_TEXTS =
      Set.of(NativeFunctions.getErrorText(ENOSPC), NativeFunctions.getErrorText(EDQUOT));

  interface Operation<T> {
    T run() throws IOException;
  }

  private final Operation<String> fileSystemType;
  private final Runnable delay;

  SpaceRetry(Operation<String> fileSystemType, Runnable delay) {
    this.fileSystemType = fileSystemType;
    this.delay = delay;
  }

  static void waitBeforeRetry() {
    LockSupport.parkNanos(DELAY_NANOS);
  }

  <T> T runOperation(Operation<T> operation) throws IOException {
    for (int retryCount = 0; ; retryCount++) {
      try {
        return operation.run();
      } catch (IOException e) {
        if (retryCount == MAX_RETRY_COUNT
            || !isLackOfSpace(e)
            || !FILE_SYSTEM_TYPES.contains(fileSystemType.run())) {
          throw e;
        }
      }
      delay.run();
    }
  }

  private static boolean isLackOfSpace(IOException failure) {
    String text =
        failure instanceof FileSystemException named ? named.getReason() : failure.getMessage();
    return text != null && ERROR_TEXTS.contains(text);
  }
}
