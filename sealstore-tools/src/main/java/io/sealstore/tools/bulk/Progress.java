package io.sealstore.tools.bulk;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Prints the progress of a long operation to standard error, about once a second. */
public class Progress {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final long startNanos = System.nanoTime();
  private volatile long lastLineNanos = startNanos;

  public boolean isDue() {
    return System.nanoTime() - lastLineNanos >= INTERVAL_NANOS;
  }

  public void printLine(String text) {
    lastLineNanos = System.nanoTime();
    System.err.printf("[%4.0f s] %s%n", getElapsedSeconds(), text);
  }

  public double getElapsedSeconds() {
    return (double) (System.nanoTime() - startNanos) / SECONDS.toNanos(1);
  }
}
