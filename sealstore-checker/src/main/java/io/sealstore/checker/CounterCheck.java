package io.sealstore.checker;

import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.Status;
import java.util.List;

/**
 * Replays the bounded counter. Additions read nothing, so unlike an append, one that is applied
 * twice does not conflict with itself: the sum is what shows it.
 */
final class CounterCheck {
  private final HistoryIndex history;
  private final Violations violations;
  private final List<Operation> additions;

  /** The value after each prefix of {@link #additions}, by its length. */
  private final long[] values;

  CounterCheck(HistoryIndex history, Violations violations) {
    this.history = history;
    this.violations = violations;
    this.additions = history.commits.stream().filter(commit -> commit.counterDelta() != 0).toList();
    this.values = new long[additions.size() + 1];
  }

  void checkCounter() {
    for (int index = 0; index < additions.size(); index++) {
      values[index + 1] = values[index] + additions.get(index).counterDelta();
      if (values[index + 1] < 0) {
        violations.addViolation(
            Anomaly.WRONG_COUNTER, additions.get(index) + " left counter=" + values[index + 1]);
      }
    }
    for (Operation operation : history.operations) {
      if (operation.status() == Status.OUT_OF_BOUNDS) {
        checkRejection(operation);
      } else if (operation.counterValue() != null && operation.status() == Status.READ_ONLY) {
        long expected = values[countAdditions(operation.position())];
        if (operation.counterValue() != expected) {
          violations.addViolation(
              Anomaly.WRONG_COUNTER,
              operation + " read counter=" + operation.counterValue() + ", not " + expected);
        }
      }
    }
  }

  /** Looks for a value that was too low among those that the counter can have had in the call. */
  private void checkRejection(Operation operation) {
    int index = countAdditions(history.getRealTimeBound(operation));
    while (values[index] + operation.counterDelta() >= 0) {
      if (index == additions.size()
          || additions.get(index).invokeNanos() > operation.completeNanos()) {
        violations.addViolation(
            Anomaly.UNJUSTIFIED_REJECTION,
            "%s added delta=%d to counter=%d"
                .formatted(operation, operation.counterDelta(), values[index]));
        return;
      }
      index++;
    }
  }

  private int countAdditions(long snapshot) {
    return Search.countPrefix(
        additions, addition -> history.getCommitPosition(addition) <= snapshot);
  }
}
