package io.sealstore.tools.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Waits for a state of other processes. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  /** A condition that can say why it does not hold. */
  @FunctionalInterface
  public interface Condition {
    /** Returns empty once the condition holds. An exception ends the wait. */
    Optional<String> findPendingReason() throws IOException, InterruptedException;
  }

  private Polling() {}

  /**
   * Returns when {@code condition} holds. A long wait prints its reason to standard error.
   *
   * @throws IOException with the last pending reason, after {@code timeout}
   */
  public static void waitUntil(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long lastReportNanos = startNanos;
    Optional<String> pendingReason = condition.findPendingReason();
    while (pendingReason.isPresent()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new IOException(
            "timeoutSeconds=" + timeout.toSeconds() + " elapsed: " + pendingReason.get());
      }
      if (System.nanoTime() - lastReportNanos > REPORT_INTERVAL.toNanos()) {
        lastReportNanos = System.nanoTime();
        System.err.println("Still waiting: " + pendingReason.get());
      }
      Thread.sleep(INTERVAL);
      pendingReason = condition.findPendingReason();
    }
  }
}
