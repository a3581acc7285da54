package io.sealstore.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.invoke.MethodHandle;

/** Links functions of the C library. */
final class NativeFunctions {
  static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
  static final MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private NativeFunctions() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  static MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
