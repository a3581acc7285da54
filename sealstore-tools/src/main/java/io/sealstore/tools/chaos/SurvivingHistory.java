package io.sealstore.tools.chaos;

import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.protocol.log.SharedHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes from a history what a forced failover may lose, so that the rest must keep every promise.
 */
final class SurvivingHistory {
  private SurvivingHistory() {}

  /**
   * Omits the operations at lost positions. Those without a position that overlap {@code
   * [startNanos, endNanos]} may have read lost commits, so only their lack of an effect remains.
   */
  static List<Operation> removeLoss(
      List<Operation> history, SharedHistory shared, long startNanos, long endNanos) {
    Map<Integer, Long> observedPositions = new HashMap<>();
    history.stream()
        .flatMap(operation -> operation.reads().stream())
        .filter(read -> read.elements().length > 0)
        .forEach(read ->
            observedPositions.put(read.elements()[read.elements().length - 1], read.version()));
    List<Operation> survivors = new ArrayList<>();
    for (Operation operation : history) {
      boolean isUnresolved = operation.status() == Status.UNKNOWN && operation.lookups().isEmpty();
      long position =
          isUnresolved
              ? observedPositions.getOrDefault(operation.id(), 0L)
              : operation.lookups().stream().reduce(operation.position(), Math::max);
      if (shared.isLost(position)) {
        continue;
      }
      if (operation.completeNanos() < startNanos
          || operation.invokeNanos() > endNanos
          || operation.status() == Status.NO_REPLY) {
        survivors.add(operation);
      } else if (position == 0) {
        survivors.add(replaceOutcome(operation, Status.ABORTED, List.of(), List.of()));
      } else {
        survivors.add(
            isUnresolved
                ? replaceOutcome(operation, Status.UNKNOWN, operation.reads(), List.of(position))
                : operation);
      }
    }
    return survivors;
  }

  private static Operation replaceOutcome(
      Operation operation, Status status, List<ListRead> reads, List<Long> lookups) {
    return new Operation(
        operation.id(),
        operation.client(),
        operation.type(),
        status,
        operation.invokeNanos(),
        operation.completeNanos(),
        0,
        reads,
        operation.appendedKeys(),
        operation.counterDelta(),
        null,
        lookups);
  }
}
