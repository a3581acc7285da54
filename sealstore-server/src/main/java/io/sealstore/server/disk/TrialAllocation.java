package io.sealstore.server.disk;

import static io.sealstore.server.disk.NativeFunctions.findFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Allocates space with {@code fallocate}, which writes no data, and frees it again. */
final class TrialAllocation {
  private static final int STEP_COUNT = 64;
  private static final long MIN_STEP_BYTES = 64 << 10;
  private static final int OWNER_READ_WRITE = 0b110_000_000;

  private static final MethodHandle CREATE =
      findFunction(
          "creat",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle ALLOCATE =
      findFunction(
          "fallocate",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
          Linker.Option.captureCallState("errno"));

  private TrialAllocation() {}

  /**
   * Returns how much of {@code sizeBytes} the quota allows in a temporary {@code file}. Any other
   * failure proves no quota: the file system may lack the call, and reports its own free space.
   */
  static long probeSpace(Path file, long sizeBytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int descriptor =
          (int) CREATE.invokeExact(state, arena.allocateFrom(file.toString()), OWNER_READ_WRITE);
      if (descriptor < 0) {
        return isQuotaExceeded(state) ? 0 : sizeBytes;
      }
      try {
        // Without a name, the file does not outlast a crash.
        Files.deleteIfExists(file);
        return allocateSteps(state, descriptor, sizeBytes);
      } finally {
        var _ = (int) NativeFunctions.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IOException("fallocate failed for file=" + file, e);
    }
  }

  private static long allocateSteps(MemorySegment state, int descriptor, long sizeBytes)
      throws Throwable {
    long stepBytes =
        Math.max(Math.ceilDiv(sizeBytes, STEP_COUNT), Math.min(sizeBytes, MIN_STEP_BYTES));
    for (long position = 0; position < sizeBytes; position += stepBytes) {
      if ((int) ALLOCATE.invokeExact(state, descriptor, 0, position, stepBytes) != 0) {
        return isQuotaExceeded(state) ? position : sizeBytes;
      }
    }
    return sizeBytes;
  }

  private static boolean isQuotaExceeded(MemorySegment state) {
    return state.get(JAVA_INT, NativeFunctions.ERRNO_OFFSET) == NativeFunctions.EDQUOT;
  }
}
