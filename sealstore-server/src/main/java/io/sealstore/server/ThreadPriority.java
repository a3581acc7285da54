package io.sealstore.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * Lets the machine's network stack preempt a busy event loop. Where packets pass through ordinary
 * threads, as with a tunnel or a proxy, those otherwise wait for the loop's time slice, and the loop
 * for their packets. See journal/latency-budget.md.
 */
final class ThreadPriority {
  private static final int NICENESS = 15;

  private ThreadPriority() {}

  /** On Linux this affects the calling thread and those that it starts. It needs no privilege. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  static void lowerPriority() {
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try {
      var _ = (int) nice.invokeExact(NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("nice failed for niceness=" + NICENESS, e);
    }
  }
}
