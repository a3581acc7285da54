package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.EXACTLY_ONCE;

import io.sealstore.client.internal.transaction.PrintableIds;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.runtime.Transmission;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks each part of the transaction id of a failed repeat. It detects no omitted part. */
final class JoinedIdOracle {
  private final HistoryOracle history;
  private final Map<String, Operation> unknownOperationsById;
  private final Collection<Operation> openOperations;
  private final Map<TransactionId, Operation> sendersById = new HashMap<>();

  /** The caller keeps {@code unknownOperationsById} and {@code openOperations} up to date. */
  JoinedIdOracle(
      HistoryOracle history,
      Map<String, Operation> unknownOperationsById,
      Collection<Operation> openOperations) {
    this.history = history;
    this.unknownOperationsById = unknownOperationsById;
    this.openOperations = openOperations;
  }

  void observeSend(Transmission sent) {
    if (sent.message() instanceof CommitRequest request) {
      TransactionRecord record = request.transaction();
      history
          .findAttempt(record)
          .ifPresent(attempt -> sendersById.put(record.id(), attempt.operation));
    }
  }

  /** The first of {@code ids} must be in {@code unknownOperationsById}. */
  void checkIds(Operation repeat, List<String> ids) {
    long firstStartNanos =
        ids.stream()
            .map(unknownOperationsById::get)
            .filter(Objects::nonNull)
            .mapToLong(operation -> operation.startNanos)
            .reduce(repeat.startNanos, Math::min);
    Set<Operation> namedOperations = new HashSet<>();
    int unsentCount = 0;
    for (String id : ids) {
      Operation named = unknownOperationsById.getOrDefault(id, sendersById.get(parseId(id)));
      if (named == null) {
        EXACTLY_ONCE.check(
            parseId(id).clientId() == parseId(ids.getFirst()).clientId(),
            "%s has failed with transactionId=%s of another session",
            repeat,
            id);
        unsentCount++;
        continue;
      }
      namedOperations.add(named);
      history.reportUndecidedRepeat(repeat, named);
      EXACTLY_ONCE.check(
          unknownOperationsById.containsKey(id)
              || named.isRunning()
              || (named.commitPosition != 0 && named.endNanos >= firstStartNanos),
          "%s has failed with an id of %s that is not unknown, running or of an overlapping commit",
          repeat,
          named);
    }
    // The commit of a running call has its id while it waits for a connection or for the throttle.
    long maxUnsentCount =
        openOperations.stream()
            .filter(other -> other.isRunning() && other.hasWrites())
            .filter(other -> other.hasSameClientAndKey(repeat) && !namedOperations.contains(other))
            .count();
    EXACTLY_ONCE.check(
        unsentCount <= maxUnsentCount,
        "%s has failed with unsentCount=%s ids, but its running calls allow maxUnsentCount=%s",
        repeat,
        unsentCount,
        maxUnsentCount);
  }

  private static TransactionId parseId(String id) {
    return PrintableIds.parseCancellation(id).id();
  }
}
