package io.sealstore.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library. */
final class NativeFunctions {
  static final int ENOSPC = 28;
  static final int EDQUOT = 122;

  static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
  static final MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private NativeFunctions() {}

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
  static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
