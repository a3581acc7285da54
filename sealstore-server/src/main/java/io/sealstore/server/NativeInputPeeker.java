package io.sealstore.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.sealstore.server.disk.NativeFunctions;
import io.sealstore.transport.InputPeeker;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** Peeks through the C library of a 64-bit Linux. */
final class NativeInputPeeker implements InputPeeker {
  private static final int MSG_PEEK = 2;
  private static final MethodHandle RECV =
      NativeFunctions.findFunction(
          "recv", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  @Override
  public int peekInput(int descriptor, long address, int maxSizeBytes) {
    try {
      return (int) (long) RECV.invokeExact(descriptor, address, (long) maxSizeBytes, MSG_PEEK);
    } catch (Throwable e) {
      throw new IllegalStateException("recv failed for descriptor=" + descriptor, e);
    }
  }
}
