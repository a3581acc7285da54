package io.sealstore.server.disk;

import static io.sealstore.server.disk.NativeFunctions.findFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.sealstore.log.disk.OutOfSpaceException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** {@code posix_fallocate}, which the JDK lacks. It reserves blocks without writing them. */
final class FileAllocation {
  private static final int O_RDWR = 2;
  private static final MethodHandle ALLOCATE =
      findFunction(
          "posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  private FileAllocation() {}

  /** {@code file} must exist, unless a write that lacks space has just deleted it. */
  static void allocateFile(Path file, long sizeBytes) throws IOException {
    int errorNumber =
        NativeFunctions.callWithFile(
            file, O_RDWR, descriptor -> (int) ALLOCATE.invokeExact(descriptor, 0L, sizeBytes));
    if (errorNumber != 0) {
      String message =
          "cannot allocate sizeBytes=%s for file=%s: %s"
              .formatted(sizeBytes, file, NativeFunctions.getErrorText(errorNumber));
      throw switch (errorNumber) {
        case NativeFunctions.ENOSPC, NativeFunctions.EDQUOT, NativeFunctions.ENOENT ->
            new OutOfSpaceException(message);
        default -> new IOException(message);
      };
    }
  }
}
