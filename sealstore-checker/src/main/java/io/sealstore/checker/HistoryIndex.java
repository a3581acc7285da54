package io.sealstore.checker;

import static java.util.Comparator.comparingLong;

import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The orders and lookup tables of a history that several checks need. */
final class HistoryIndex {
  private static final int[] NO_ELEMENTS = {};

  /** In the order of invocation. */
  final List<Operation> operations;

  /** The operations that returned a result, in the order of completion. */
  final List<Operation> successes;

  /** The operations that took effect, in the order of their positions. */
  final List<Operation> commits;

  private final Map<Integer, Operation> operationsById = new HashMap<>();
  private final Map<Integer, int[]> longestLists = new HashMap<>();

  /** For an indeterminate operation that a read shows as the last appender, that read's version. */
  private final Map<Integer, Long> observedPositions = new HashMap<>();

  /** For each prefix of {@link #successes}, by its length, the highest position in it. */
  private final long[] highestPositions;

  HistoryIndex(List<Operation> history) {
    if (history.stream().noneMatch(operation -> operation.type() == OperationType.FINAL_READ)) {
      throw new IllegalArgumentException("the history has no operation with type=FINAL_READ");
    }
    operations = history.stream().sorted(comparingLong(Operation::invokeNanos)).toList();
    for (Operation operation : operations) {
      if (operationsById.put(operation.id(), operation) != null) {
        throw new IllegalArgumentException("the history repeats id=" + operation.id());
      }
    }
    operations.forEach(operation -> operation.reads().forEach(this::indexRead));
    successes =
        operations.stream()
            .filter(operation -> operation.status().isSuccess())
            .sorted(comparingLong(Operation::completeNanos))
            .toList();
    commits =
        operations.stream()
            .filter(this::isCommitted)
            .sorted(comparingLong(this::getCommitPosition))
            .toList();
    highestPositions = new long[successes.size() + 1];
    for (int index = 0; index < successes.size(); index++) {
      highestPositions[index + 1] =
          Math.max(highestPositions[index], successes.get(index).position());
    }
  }

  @Nullable Operation findOperation(int id) {
    return operationsById.get(id);
  }

  /** Returns the longest list that any operation read at {@code key}: the order of its appends. */
  int[] getLongestList(int key) {
    return longestLists.getOrDefault(key, NO_ELEMENTS);
  }

  boolean isCommitted(Operation operation) {
    return operation.status() == Status.COMMITTED || getCommitPosition(operation) != 0;
  }

  /** Returns the position from the reply, else from a lookup, else from a read, else 0. */
  long getCommitPosition(Operation operation) {
    if (!operation.status().isIndeterminate()) {
      return operation.status() == Status.COMMITTED ? operation.position() : 0;
    }
    return operation.lookups().isEmpty()
        ? observedPositions.getOrDefault(operation.id(), 0L)
        : operation.lookups().getFirst();
  }

  /** Returns how many {@link #successes} completed before {@code operation} was invoked. */
  int countPredecessors(Operation operation) {
    return Search.countPrefix(
        successes, success -> success.completeNanos() < operation.invokeNanos());
  }

  /** Returns the highest position that was reported before {@code operation} was invoked. */
  long getRealTimeBound(Operation operation) {
    return highestPositions[countPredecessors(operation)];
  }

  private void indexRead(ListRead read) {
    int[] elements = read.elements();
    if (elements.length > getLongestList(read.key()).length) {
      longestLists.put(read.key(), elements);
    }
    Operation appender = elements.length == 0 ? null : findOperation(elements[elements.length - 1]);
    if (appender != null && appender.status().isIndeterminate()) {
      observedPositions.putIfAbsent(appender.id(), read.version());
    }
  }
}
