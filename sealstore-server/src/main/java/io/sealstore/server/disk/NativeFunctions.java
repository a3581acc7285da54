package io.sealstore.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Links functions of the C library. */
public final class NativeFunctions {
  static final int ENOENT = 2;
  static final int ENOSPC = 28;
  static final int EDQUOT = 122;

  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
  private static final MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  /** A function that returns an error number, or 0. */
  interface DescriptorCall {
    int run(int descriptor) throws Throwable;
  }

  private NativeFunctions() {}

  /** Returns an error number, or 0. The JDK does not reveal the descriptor of a channel. */
  static int callWithFile(Path file, int openFlags, DescriptorCall call) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int descriptor =
          (int) OPEN.invokeExact(state, arena.allocateFrom(file.toString()), openFlags);
      if (descriptor < 0) {
        return state.get(JAVA_INT, ERRNO_OFFSET);
      }
      int errorNumber = call.run(descriptor);
      var _ = (int) CLOSE.invokeExact(descriptor);
      return errorNumber;
    } catch (Throwable e) {
      throw new IllegalStateException("a native call failed for file=" + file, e);
    }
  }

  /** Returns the text that the JDK puts into an exception for {@code errorNumber}. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  static String getErrorText(int errorNumber) {
    MethodHandle function = findFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
    try {
      return ((MemorySegment) function.invokeExact(errorNumber))
          .reinterpret(Integer.MAX_VALUE)
          .getString(0);
    } catch (Throwable e) {
      throw new LinkageError("strerror failed for errorNumber=" + errorNumber, e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  public static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
