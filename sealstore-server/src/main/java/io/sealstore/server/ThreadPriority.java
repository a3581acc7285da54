package io.sealstore.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Lets the machine's network stack preempt a busy event loop. Where packets pass through ordinary
 * threads, as with a tunnel or a proxy, those otherwise wait for the loop's time slice, and the
 * loop for their packets. See journal/measurements/latency-budget.md.
 */
final class ThreadPriority {
  private static final int NICENESS = 15;
  private static final int PRIO_PROCESS = 0;

  private ThreadPriority() {}

  /**
   * Covers every thread, because the JIT compiler would otherwise preempt the loop too. Linux keeps
   * the niceness per thread, and a new thread inherits it. Raising it needs no privilege.
   */
  static void lowerPriorityOfProcess() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        lowerPriority(Integer.parseInt(thread.getFileName().toString()));
      }
    }
  }

  /** Has no effect on a thread that has ended, or whose priority it may not raise. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  private static void lowerPriority(int threadId) {
    Linker linker = Linker.nativeLinker();
    MethodHandle setPriority =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpriority"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    try {
      var _ = (int) setPriority.invokeExact(PRIO_PROCESS, threadId, NICENESS);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority failed for threadId=" + threadId, e);
    }
  }
}
