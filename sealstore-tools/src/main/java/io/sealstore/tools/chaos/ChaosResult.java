package io.sealstore.tools.chaos;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sealstore.checker.CheckResult;
import io.sealstore.client.inspect.LogVerification;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The result of a chaos run. The component names are its JSON keys.
 *
 * @param history null if the cluster did not serve the final read
 * @param log the last comparison of the replicas, or null if there was none
 * @param failures missed recoveries, differences between replicas and violated invariants
 */
public record ChaosResult(
    long seed,
    List<Round> rounds,
    @Nullable CheckResult history,
    @Nullable LogVerification log,
    List<String> failures) {

  /**
   * Overlapping faults and the recovery from them. Times are on the clock of the history.
   *
   * @param healNanos when the last fault ended, or the last process was launched
   * @param recoveryNanos since when the cluster was available and fully replicated, or 0
   * @param epoch the epoch after the recovery, or 0
   */
  public record Round(
      List<Fault> faults,
      List<String> details,
      boolean hasCheckpoint,
      long startNanos,
      long healNanos,
      long recoveryNanos,
      long epoch) {}

  /** Returns whether every check has run and passed. */
  @JsonProperty
  public boolean isValid() {
    return failures.isEmpty() && history != null && history.valid();
  }

  /** Returns the result as lines of text. */
  public String formatSummary() {
    return (history == null ? "" : history.formatSummary() + "\n")
        + (log == null ? "" : log.formatSummary() + "\n")
        + failures.stream()
            .map(failure -> "FAILURE: " + failure + "\n")
            .collect(Collectors.joining())
        + "%s: seed=%d, roundCount=%d"
            .formatted(isValid() ? "PASSED" : "FAILED", seed, rounds.size());
  }
}
