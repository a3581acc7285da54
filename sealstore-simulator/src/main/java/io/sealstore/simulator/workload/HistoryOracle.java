package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.CHANGE_FEED;
import static io.sealstore.simulator.runtime.Property.DURABILITY;
import static io.sealstore.simulator.runtime.Property.EXACTLY_ONCE;
import static io.sealstore.simulator.runtime.Property.READ_YOUR_WRITES;
import static io.sealstore.simulator.runtime.Property.REAL_TIME_ORDER;
import static io.sealstore.simulator.runtime.Property.SAME_PREFIX;
import static io.sealstore.simulator.runtime.Property.SERIALIZABILITY;
import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.simulator.oracle.StateModel;
import io.sealstore.simulator.oracle.VerdictOracle;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.Transmission;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks what the client API returned against the log: values, outcomes and real-time order. */
final class HistoryOracle {
  private final StateModel model;
  private final List<Attempt> attempts = new ArrayList<>();
  private final Map<Long, Operation> operationsByPosition = new HashMap<>();
  private final Map<String, Long> highestPositionsByClient = new HashMap<>();
  private final Map<String, List<Key>> lastWrittenKeysByClient = new HashMap<>();
  private final List<Operation> abandonedOperations = new ArrayList<>();
  private final RepeatOracle repeats = new RepeatOracle();
  private long highestPosition;
  private long operationCount;

  HistoryOracle(VerdictOracle verdicts) {
    this.model = verdicts.getModel();
    verdicts.addCommitListener(this::checkCommit);
  }

  Operation beginOperation(
      String clientId,
      boolean allowsStaleReads,
      @Nullable IdempotencyKey idempotencyKey,
      long startNanos) {
    long ownPosition = highestPositionsByClient.getOrDefault(clientId, 0L);
    long minimumPosition = allowsStaleReads ? ownPosition : highestPosition;
    var operation =
        new Operation(
            ++operationCount,
            clientId,
            allowsStaleReads,
            minimumPosition,
            ownPosition,
            idempotencyKey,
            startNanos,
            abandonedOperations.size());
    if (idempotencyKey != null) {
      repeats.beginCall(operation);
    }
    return operation;
  }

  Attempt beginAttempt(Operation operation) {
    if (operation.lastAttempt != null) {
      checkAbortedAttempt(operation.lastAttempt);
    }
    var attempt = new Attempt(attempts.size(), operation);
    attempts.add(attempt);
    operation.lastAttempt = attempt;
    return attempt;
  }

  /**
   * Returns the attempt that has written {@code record}, unless it puts no value of the workload.
   */
  private Optional<Attempt> findAttempt(TransactionRecord record) {
    return record.mutations().stream()
        .filter(write -> write.key().getTable().equals(KeySpace.TABLE) && !write.isDelete())
        .findFirst()
        .map(put -> attempts.get(ByteBuffer.wrap(put.value()).getInt()));
  }

  /** Returns the highest position that any client has got as a result. */
  long getHighestPosition() {
    return highestPosition;
  }

  /** Returns the keys of the last commit that was acknowledged to {@code clientId}. */
  List<Key> listLastWrittenKeys(String clientId) {
    return lastWrittenKeysByClient.getOrDefault(clientId, List.of());
  }

  void reportCommitted(Operation operation, long position) {
    reportResolved(operation, position);
    if (operation.idempotencyKey != null) {
      repeats.reportResult(operation, position);
    }
    lastWrittenKeysByClient.put(
        operation.clientId, List.copyOf(requireNonNull(operation.lastAttempt).mutations.keySet()));
    highestPositionsByClient.merge(operation.clientId, position, Math::max);
  }

  /** An outcome lookup, which any client may have made, has found the commit. */
  void reportResolved(Operation operation, long position) {
    DURABILITY.check(
        operation.commitPosition == position,
        "%s is acknowledged at position=%s, but the log has it at position=%s",
        operation,
        new Position(position),
        new Position(operation.commitPosition));
    highestPosition = Math.max(highestPosition, position);
  }

  void reportNotApplied(Operation operation) {
    DURABILITY.check(
        operation.commitPosition == 0,
        "%s is reported as not applied, but is committed at position=%s",
        operation,
        new Position(operation.commitPosition));
    operation.isReportedNotApplied = true;
  }

  void reportDuplicate(Operation operation, long position, byte[] storedResult) {
    reportNotApplied(operation);
    Operation first = operationsByPosition.get(position);
    EXACTLY_ONCE.check(
        first != null
            && isSameRequest(first, operation)
            && ByteBuffer.wrap(storedResult).getLong() == first.id,
        "%s is a duplicate of position=%s, which has no commit of its request with storedResult=%s",
        operation,
        new Position(position),
        storedResult);
    Key key = IdempotencyRecord.createKey(requireNonNull(operation.idempotencyKey).name());
    getOrderProperty(operation)
        .check(
            position > operation.minimumPosition
                || repeats.mayRememberCommit(operation, position)
                || model.hasStateSince(
                    operation.minimumPosition, at -> model.getValue(key, at).version() == position),
            "%s is a duplicate of position=%s, whose key was deleted before it began",
            operation,
            new Position(position));
    repeats.reportResult(operation, position);
    recordResult(operation, position);
  }

  /** The call has ended with an unknown outcome at {@code nowNanos} of its client's clock. */
  void reportUnknown(Operation operation, long nowNanos, boolean isForgotten) {
    if (operation.idempotencyKey != null) {
      repeats.reportUnknown(operation, nowNanos, isForgotten);
      abandonedOperations.add(operation);
    }
  }

  void observeSend(Transmission sent) {
    repeats.observeSend(sent);
  }

  /** {@code repeat} has failed with the transaction id of {@code first}. */
  void reportUndecidedRepeat(Operation repeat, Operation first) {
    reportNotApplied(repeat);
    EXACTLY_ONCE.check(
        first.hasSameClientAndKey(repeat),
        "%s has failed with the transaction id of %s, which has another client or idempotency key",
        repeat,
        first);
  }

  void reportReusedKey(Operation operation) {
    reportNotApplied(operation);
    String name = requireNonNull(operation.idempotencyKey).name();
    EXACTLY_ONCE.check(
        operationsByPosition.values().stream()
            .anyMatch(first ->
                first.idempotencyKey != null
                    && first.idempotencyKey.name().equals(name)
                    && !isSameRequest(first, operation)),
        "%s was refused although no other request has its idempotency key",
        operation);
  }

  private static boolean isSameRequest(Operation first, Operation repeat) {
    return first.idempotencyKey != null
        && repeat.idempotencyKey != null
        && first.idempotencyKey.name().equals(repeat.idempotencyKey.name())
        && first.idempotencyKey.fingerprint().equals(repeat.idempotencyKey.fingerprint());
  }

  /** No call with the same idempotency key that had ended before this one began commits later. */
  private void reportRefusal(Operation operation) {
    reportNotApplied(operation);
    if (operation.idempotencyKey != null) {
      String name = operation.idempotencyKey.name();
      for (Operation earlier : abandonedOperations.subList(0, operation.earlierAbandonedCount)) {
        earlier.isFenced |= requireNonNull(earlier.idempotencyKey).name().equals(name);
      }
    }
  }

  void reportReadOnly(Operation operation, long snapshot) {
    reportRefusal(operation);
    getOrderProperty(operation)
        .check(
            snapshot >= operation.minimumPosition,
            "%s read at snapshot=%s, although position=%s was returned before it began",
            operation,
            new Position(snapshot),
            new Position(operation.minimumPosition));
    checkObservations(SAME_PREFIX, Objects.requireNonNull(operation.lastAttempt), snapshot);
    recordResult(operation, snapshot);
  }

  /** The operation failed because of what it observed, and has no position. */
  void reportDeclined(Operation operation) {
    reportRefusal(operation);
    Attempt attempt = Objects.requireNonNull(operation.lastAttempt);
    getOrderProperty(operation)
        .check(
            model.hasStateSince(
                operation.minimumPosition, at -> attempt.findMismatch(model, at).isEmpty()),
            "%s was declined on %s, which matches no state from position=%s on",
            operation,
            attempt.observations,
            new Position(operation.minimumPosition));
  }

  /** Even an attempt that is retried has read one snapshot, which includes its client's results. */
  private void checkAbortedAttempt(Attempt attempt) {
    long ownPosition = attempt.operation.ownPosition;
    SAME_PREFIX.check(
        model.hasStateSince(ownPosition, at -> attempt.findMismatch(model, at).isEmpty()),
        "an aborted attempt of %s saw %s, which matches no state from position=%s on",
        attempt.operation,
        attempt.observations,
        new Position(ownPosition));
  }

  private static Property getOrderProperty(Operation operation) {
    return operation.allowsStaleReads ? READ_YOUR_WRITES : REAL_TIME_ORDER;
  }

  private void recordResult(Operation operation, long position) {
    highestPosition = Math.max(highestPosition, position);
    highestPositionsByClient.merge(operation.clientId, position, Math::max);
  }

  /** Runs for every commit, acknowledged or not, before the model applies its writes. */
  private void checkCommit(TransactionRecord record, long position) {
    checkFence(record, position);
    List<Mutation> mutations =
        record.mutations().stream()
            .filter(mutation -> mutation.key().getTable().equals(KeySpace.TABLE))
            .toList();
    if (mutations.stream().allMatch(Mutation::isDelete)) {
      return; // The transaction is a scenario's, a reader's or the Deleter's.
    }
    Attempt attempt = findAttempt(record).orElseThrow();
    Operation operation = attempt.operation;
    checkSingleCommit(operation, position);
    REAL_TIME_ORDER.check(
        position > operation.minimumPosition,
        "%s is committed at position=%s, although position=%s was returned before it began",
        operation,
        new Position(position),
        new Position(operation.minimumPosition));
    checkObservations(SERIALIZABILITY, attempt, position);
    checkReportedExpiries(attempt, position);
    if (attempt.deletedRange != null) {
      Observation.listKeys(attempt.deletedRange, model, position)
          .forEach(key -> attempt.mutations.putIfAbsent(key, Mutation.ofDelete(key)));
    }
    SERIALIZABILITY.check(
        mutations.size() == attempt.mutations.size()
            && mutations.stream().allMatch(mutation -> isIntended(attempt, mutation))
            && record.counterUpdates().equals(attempt.counterUpdates),
        "%s holds other writes than %s made",
        record,
        operation);
    operation.commitPosition = position;
    operationsByPosition.put(position, operation);
  }

  /** Only a blind write may hide an expiry from the change feed. */
  private void checkReportedExpiries(Attempt attempt, long position) {
    for (Observation observation : attempt.observations) {
      CHANGE_FEED.check(
          !(observation instanceof Observation.OfRecord read
              && attempt.mutations.containsKey(read.key())
              && model.isUnpurged(read.key())),
          "%s overwrites %s at position=%s before the purge of its expired record",
          attempt.operation,
          observation,
          new Position(position));
    }
  }

  private void checkSingleCommit(Operation operation, long position) {
    DURABILITY.check(
        !operation.isReportedNotApplied,
        "%s is committed at position=%s after it was reported as not applied",
        operation,
        new Position(position));
    DURABILITY.check(
        !operation.isFenced,
        "%s is committed at position=%s after its repeat has ended without a commit",
        operation,
        new Position(position));
    EXACTLY_ONCE.check(
        operation.commitPosition == 0
            && (operation.idempotencyKey == null || isUnused(operation.idempotencyKey, position)),
        "%s or its idempotency key is committed again at position=%s",
        operation,
        new Position(position));
  }

  private boolean isUnused(IdempotencyKey key, long position) {
    VersionedValue record = model.getValue(IdempotencyRecord.createKey(key.name()), position);
    return !record.isPresent() || IdempotencyRecord.isFence(record.value());
  }

  /** Unlike a deletion or an expiry, a fence is conditional, so its client sends no reads. */
  static boolean isFence(TransactionRecord record) {
    return record.reads().isEmpty()
        && record.mutations().size() == 1
        && record.mutations().getFirst().kind() == Mutation.Kind.DELETE
        && record.mutations().getFirst().key().getTable().equals(Deleter.IDEMPOTENCY_TABLE);
  }

  private void checkFence(TransactionRecord record, long position) {
    EXACTLY_ONCE.check(
        !isFence(record)
            || isUnused(
                IdempotencyKey.of(record.mutations().getFirst().key().getSortKey()), position),
        "the fence %s deletes a used idempotency key",
        record);
  }

  private void checkObservations(Property property, Attempt attempt, long position) {
    attempt
        .findMismatch(model, position)
        .ifPresent(observation -> {
          throw property.createViolation(
              "%s saw %s, which is not the state at position=%s"
                  .formatted(attempt.operation, observation, new Position(position)));
        });
  }

  private static boolean isIntended(Attempt attempt, Mutation actual) {
    Mutation intended = attempt.mutations.get(actual.key());
    return intended != null
        && intended.kind() == actual.kind()
        && intended.millis() == actual.millis()
        && Arrays.equals(intended.value(), actual.value());
  }
}
