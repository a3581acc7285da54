package io.sealstore.checker;

import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Replays the commits in the order of their reported positions and compares every read. */
final class ReplayCheck {
  private record Append(long position, int element) {}

  private final HistoryIndex history;
  private final Violations violations;
  private final Map<Integer, List<Append>> appendsByKey = new HashMap<>();
  private final Map<Integer, Long> ownPositionsByClient = new HashMap<>();

  ReplayCheck(HistoryIndex history, Violations violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkReplay() {
    replayCommits();
    for (Operation operation : history.operations) {
      long ownPosition = ownPositionsByClient.getOrDefault(operation.client(), 0L);
      if (history.isCommitted(operation)) {
        checkCommit(operation);
      } else {
        checkSnapshot(operation, ownPosition);
      }
      if (operation.status() == Status.COMMITTED) {
        ownPositionsByClient.put(operation.client(), Math.max(ownPosition, operation.position()));
      }
    }
  }

  private void replayCommits() {
    Operation previous = null;
    for (Operation commit : history.commits) {
      long position = history.getCommitPosition(commit);
      if (previous != null && history.getCommitPosition(previous) == position) {
        violations.addViolation(
            Anomaly.DUPLICATE_POSITION, previous + " and " + commit + " have position=" + position);
      }
      var append = new Append(position, commit.id());
      for (int key : commit.appendedKeys()) {
        appendsByKey.computeIfAbsent(key, _ -> new ArrayList<>(2)).add(append);
      }
      previous = commit;
    }
  }

  private void checkCommit(Operation commit) {
    long snapshot = history.getCommitPosition(commit) - 1;
    checkBound(commit, snapshot, history.getRealTimeBound(commit), Anomaly.REAL_TIME_INVERSION);
    checkReads(commit, snapshot, Anomaly.NON_SERIALIZABLE_COMMIT);
  }

  /** Even an attempt that aborts reads one snapshot, which includes the client's own commits. */
  private void checkSnapshot(Operation operation, long ownPosition) {
    boolean isStrict =
        operation.status() == Status.READ_ONLY && operation.type() != OperationType.STALE_READ;
    long realTimeBound = isStrict ? history.getRealTimeBound(operation) : 0;
    long snapshot = operation.position();
    if (snapshot == 0) {
      // If any permitted snapshot explains the reads, the lowest one with their versions does.
      snapshot = Math.max(ownPosition, realTimeBound);
      for (ListRead read : operation.reads()) {
        snapshot = Math.max(snapshot, read.version());
      }
    }
    checkBound(operation, snapshot, ownPosition, Anomaly.MISSED_OWN_COMMIT);
    checkBound(operation, snapshot, realTimeBound, Anomaly.REAL_TIME_INVERSION);
    checkReads(operation, snapshot, Anomaly.INCONSISTENT_SNAPSHOT);
  }

  private void checkBound(Operation operation, long snapshot, long bound, Anomaly anomaly) {
    if (snapshot < bound) {
      violations.addViolation(
          anomaly, operation + " was invoked after position=" + bound + " had been reported");
    }
  }

  private void checkReads(Operation operation, long snapshot, Anomaly anomaly) {
    for (ListRead read : operation.reads()) {
      List<Append> appends = appendsByKey.getOrDefault(read.key(), List.of());
      List<Append> expected =
          appends.subList(0, Search.countPrefix(appends, append -> append.position() <= snapshot));
      if (!isEqual(read, expected)) {
        violations.addViolation(
            anomaly,
            "%s read %s, but snapshot=%d has %s".formatted(operation, read, snapshot, expected));
      }
    }
  }

  private static boolean isEqual(ListRead read, List<Append> expected) {
    if (read.elements().length != expected.size()) {
      return false;
    }
    for (int index = 0; index < expected.size(); index++) {
      if (read.elements()[index] != expected.get(index).element()) {
        return false;
      }
    }
    return read.version() == (expected.isEmpty() ? 0 : expected.getLast().position());
  }
}
