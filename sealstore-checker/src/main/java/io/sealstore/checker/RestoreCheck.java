package io.sealstore.checker;

import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.RestoredState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Compares a restored cluster with the state after a prefix of the source's commits. */
final class RestoreCheck {
  private final HistoryIndex history;
  private final Violations violations;

  RestoreCheck(HistoryIndex history, Violations violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkRestore(RestoredState restored, long minPosition, long maxPosition) {
    long position = Math.min(maxPosition, Math.max(minPosition, findLastPosition(restored)));
    Map<Integer, List<Integer>> expectedLists = new TreeMap<>();
    long expectedCounter = 0;
    for (Operation commit : history.commits) {
      if (history.getCommitPosition(commit) <= position) {
        for (int key : commit.appendedKeys()) {
          expectedLists.computeIfAbsent(key, _ -> new ArrayList<>()).add(commit.id());
        }
        expectedCounter += commit.counterDelta();
      }
    }
    restored.lists().keySet().forEach(key -> expectedLists.putIfAbsent(key, List.of()));
    expectedLists.forEach((key, expected) ->
        compareValues(
            "key=" + key, restored.lists().getOrDefault(key, List.of()), expected, position));
    compareValues("the counter", restored.counterValue(), expectedCounter, position);
  }

  /** A restore assigns new versions, so only the elements show how far it went. */
  private long findLastPosition(RestoredState restored) {
    return restored.lists().values().stream()
        .flatMap(List::stream)
        .map(history::findOperation)
        .mapToLong(appender -> appender == null ? 0 : history.getCommitPosition(appender))
        .max()
        .orElse(0);
  }

  private void compareValues(String name, Object actual, Object expected, long position) {
    if (!actual.equals(expected)) {
      violations.addViolation(
          Anomaly.WRONG_RESTORE,
          "%s was restored as %s, but position=%d has %s"
              .formatted(name, actual, position, expected));
    }
  }
}
