package io.sealstore.checker;

import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.Status;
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

    Map<Status, Integer> operationCounts = new EnumMap<>(Status.class);
    history.forEach(operation -> operationCounts.merge(operation.status(), 1, Integer::sum));
    return new CheckResult(
        violations.counts.isEmpty(), operationCounts, violations.counts, violations.details);
  }
}
