package io.sealstore.checker;

import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Compares the outcome that each client was told with the effects that reads show. */
final class OutcomeCheck {
  private final HistoryIndex history;
  private final Violations violations;
  private final Map<Integer, ListRead> finalReads = new HashMap<>();
  private final Map<Integer, Operation> lastCommitsByClient = new HashMap<>();

  OutcomeCheck(HistoryIndex history, Violations violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkOutcomes() {
    for (Operation operation : history.operations) {
      checkLookups(operation);
      for (ListRead read : operation.reads()) {
        checkPrefix(operation, read);
        checkOwnCommit(operation, read);
        if (operation.type() == OperationType.FINAL_READ) {
          finalReads.put(read.key(), read);
          checkElements(read);
        }
      }
      if (operation.status() == Status.COMMITTED) {
        lastCommitsByClient.put(operation.client(), operation);
      } else if (operation.status() == Status.CONDITION_FAILED) {
        checkFailedCondition(operation);
      }
    }
    history.commits.forEach(this::checkDurability);
  }

  private void checkLookups(Operation operation) {
    if (operation.status() == Status.NO_REPLY
        || (operation.status() == Status.UNKNOWN && operation.lookups().isEmpty())) {
      violations.addViolation(Anomaly.UNRESOLVED_OUTCOME, operation + " has no known outcome");
    }
    for (long position : operation.lookups()) {
      if (position != history.getCommitPosition(operation)) {
        violations.addViolation(
            Anomaly.CHANGED_OUTCOME, operation + " has lookups=" + operation.lookups());
      }
    }
  }

  private void checkPrefix(Operation reader, ListRead read) {
    int[] longestList = history.getLongestList(read.key());
    int size = read.elements().length;
    if (!Arrays.equals(read.elements(), 0, size, longestList, 0, size)) {
      violations.addViolation(
          Anomaly.DIVERGENT_READS,
          "%s read %s, but another read %s".formatted(reader, read, Arrays.toString(longestList)));
    }
  }

  /** Covers the latest commit without positions. {@link ReplayCheck} covers the earlier ones. */
  private void checkOwnCommit(Operation reader, ListRead read) {
    Operation commit = lastCommitsByClient.get(reader.client());
    if (commit != null
        && commit.completeNanos() < reader.invokeNanos()
        && Search.findIndex(commit.appendedKeys(), read.key()) >= 0
        && Search.findIndex(read.elements(), commit.id()) < 0) {
      violations.addViolation(
          Anomaly.MISSED_OWN_COMMIT, reader + " read " + read + " after its own " + commit);
    }
  }

  private void checkElements(ListRead read) {
    int[] elements = read.elements();
    for (int index = 0; index < elements.length; index++) {
      Operation appender = history.findOperation(elements[index]);
      if (appender == null
          || !history.isCommitted(appender)
          || Search.findIndex(appender.appendedKeys(), read.key()) < 0) {
        violations.addViolation(
            Anomaly.ABORTED_READ,
            "the final %s has element=%d of %s".formatted(read, elements[index], appender));
      } else if (Search.findIndex(elements, elements[index]) < index) {
        violations.addViolation(
            Anomaly.DUPLICATE_EFFECT, "the final " + read + " repeats " + appender);
      }
    }
  }

  private void checkFailedCondition(Operation operation) {
    for (ListRead condition : operation.reads()) {
      int[] longestList = history.getLongestList(condition.key());
      int size = condition.elements().length;
      Operation next = size < longestList.length ? history.findOperation(longestList[size]) : null;
      if (next != null && next.invokeNanos() <= operation.completeNanos()) {
        return;
      }
    }
    violations.addViolation(
        Anomaly.UNJUSTIFIED_REJECTION, operation + " expected the current " + operation.reads());
  }

  private void checkDurability(Operation commit) {
    for (int key : commit.appendedKeys()) {
      ListRead read = finalReads.getOrDefault(key, ListRead.ofAbsentKey(key));
      if (Search.findIndex(read.elements(), commit.id()) < 0) {
        violations.addViolation(Anomaly.LOST_COMMIT, commit + " is not in the final " + read);
      }
    }
  }
}
