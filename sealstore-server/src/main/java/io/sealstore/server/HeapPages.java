package io.sealstore.server;

/**
 * A reader's first checkpoint doubles its heap, and a collector pause that touches new pages takes
 * ten times as long. The launcher's heap never shrinks, so touching them once is enough. It cannot
 * use {@code AlwaysPreTouch}, because it knows neither the role nor who shares the machine.
 */
final class HeapPages {
  private static final long MAX_TOUCHED_BYTES = 1L << 30;
  private static final int MAX_HEAP_DIVISOR = 3;

  private HeapPages() {}

  static void touchPages() {
    long sizeBytes =
        Math.min(MAX_TOUCHED_BYTES, Runtime.getRuntime().maxMemory() / MAX_HEAP_DIVISOR);
    // The JVM zeroes the array, and the interpreter does not eliminate it.
    var _ = new byte[(int) sizeBytes];
  }
}
