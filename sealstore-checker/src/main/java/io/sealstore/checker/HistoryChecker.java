package io.sealstore.checker;

import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.checker.history.RestoredState;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Checks a history against all promises in O(n log n) time, on the calling thread. */
public final class HistoryChecker {
  private HistoryChecker() {}

  /**
   * Checks {@code history}, whose order is irrelevant.
   *
   * @throws IllegalArgumentException if it has no final read, or repeats an id
   */
  public static CheckResult checkHistory(List<Operation> history) {
    var violations = new Violations();
    var index = new HistoryIndex(history);
    new OutcomeCheck(index, violations).checkOutcomes();
    new ReplayCheck(index, violations).checkReplay();
    new CounterCheck(index, violations).checkCounter();
    new CycleCheck(index, violations).checkCycles();

    return createResult(history, violations);
  }

  /**
   * Checks that {@code restored} is the state of a valid {@code history} at one position from
   * {@code minPosition} through {@code maxPosition}.
   */
  public static CheckResult checkRestore(
      List<Operation> history, RestoredState restored, long minPosition, long maxPosition) {
    var violations = new Violations();
    new RestoreCheck(new HistoryIndex(history), violations)
        .checkRestore(restored, minPosition, maxPosition);
    return createResult(history, violations);
  }

  private static CheckResult createResult(List<Operation> history, Violations violations) {
    Map<Status, Integer> operationCounts = new EnumMap<>(Status.class);
    history.forEach(operation -> operationCounts.merge(operation.status(), 1, Integer::sum));
    return new CheckResult(
        violations.counts.isEmpty(), operationCounts, violations.counts, violations.details);
  }
}
