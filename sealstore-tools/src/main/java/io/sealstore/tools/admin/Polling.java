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
    Optional<String> failure = pollCondition(timeout, condition);
    if (failure.isPresent()) {
      throw new IOException(failure.get());
    }
  }

  /**
   * Like {@link #waitUntil}, for a {@code condition} that requests a change. A node may carry that
   * out after {@code timeout}, so the failure is an unknown outcome.
   *
   * @param remedy tells the operator how to resolve that outcome
   */
  public static void waitForChange(Duration timeout, String remedy, Condition condition)
      throws IOException, InterruptedException {
    Optional<String> failure = pollCondition(timeout, condition);
    if (failure.isPresent()) {
      throw new IncompleteCommandException(
          failure.get() + ". The request may still take effect; " + remedy, null);
    }
  }

  private static Optional<String> pollCondition(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long lastReportNanos = startNanos;
    Optional<String> pendingReason = condition.findPendingReason();
    while (pendingReason.isPresent()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return Optional.of(
            "timeoutSeconds=" + timeout.toSeconds() + " elapsed: " + pendingReason.get());
      }
      if (System.nanoTime() - lastReportNanos > REPORT_INTERVAL.toNanos()) {
        lastReportNanos = System.nanoTime();
        System.err.println("Still waiting: " + pendingReason.get());
      }
      Thread.sleep(INTERVAL);
      pendingReason = condition.findPendingReason();
    }
    return Optional.empty();
  }
}
