package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.EXACTLY_ONCE;
import static io.sealstore.simulator.runtime.Property.JUSTIFIED_VERDICT;
import static io.sealstore.simulator.runtime.Property.SERIALIZABILITY;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchOrigin;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.replay.RestoreFence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the verdict of every record in the log against a {@link StateModel}. Eviction lets replay
 * abort more than necessary, so a {@link Replayer} proposes each verdict. It is not trusted: the
 * model must justify the verdict, and gets its writes from the client's request, not from the log.
 * Only purges and the records of idempotency keys come from the log, because gateways create them.
 */
public final class VerdictOracle {
  private record AppliedBatch(long offset, List<Outcome> outcomes) {}

  private record Slot(long clientId, int index) {}

  private final StateModel model = new StateModel();
  private final ReplayFormat format;
  private final Replayer proposer;
  private final ClockOracle clocks;
  private final ExpiryOracle expiries;
  private final LoggedWrites loggedWrites = new LoggedWrites();
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);
  private final Map<TransactionId, CommitRequest> requests = new HashMap<>();
  private final ClosureOracle closures;
  private final Map<TransactionId, Outcome> firstOutcomes = new HashMap<>();
  private final Map<TransactionId, Outcome> singleUseOutcomes = new HashMap<>();
  private final Set<TransactionId> forgottenIds = new HashSet<>();
  private final Map<Slot, Long> highestSequences = new HashMap<>();
  private final List<Long> recordPositions = new ArrayList<>();
  private final Map<Long, AppliedBatch> batchesById = new HashMap<>();
  private final Map<Long, Long> digestsByOffset = new HashMap<>();
  private final List<ObjLongConsumer<TransactionRecord>> commitListeners = new ArrayList<>();

  private final MarkerOracle markers = new MarkerOracle(model);
  private final PartOracle parts;
  private final RetentionOracle retention;
  private long restoreBasePosition;
  private long lastCommitPosition;

  public VerdictOracle(Simulation simulation, ReplayFormat format, int tolerance) {
    this.clocks = new ClockOracle(simulation, tolerance);
    this.expiries = new ExpiryOracle(simulation, clocks, model, loggedWrites);
    this.closures = new ClosureOracle(simulation, loggedWrites);
    this.retention = new RetentionOracle(format);

    this.format = format;
    this.parts = new PartOracle(format);
    this.proposer = new Replayer(format, BucketRange.ALL, new Metrics());
    digestsByOffset.put(0L, proposer.getDigest());
  }

  public ClockOracle getClockOracle() {
    return clocks;
  }

  public ExpiryOracle getExpiryOracle() {
    return expiries;
  }

  public StateModel getModel() {
    return model;
  }

  /** Passes each committed record and its position to {@code listener}, in log order. */
  public void addCommitListener(ObjLongConsumer<TransactionRecord> listener) {
    commitListeners.add(listener);
  }

  /** Returns the outcome of the first copy of {@code id} in the log, if there is one yet. */
  public @Nullable Outcome findOutcome(TransactionId id) {
    return firstOutcomes.get(id);
  }

  /** Returns whether the client table has evicted what an outcome lookup of {@code id} needs. */
  public boolean isForgotten(TransactionId id) {
    return forgottenIds.contains(id);
  }

  @Nullable List<Outcome> findOutcomes(long offset, long batchId) {
    AppliedBatch applied = batchesById.get(batchId);
    return applied != null && applied.offset() == offset ? applied.outcomes() : null;
  }

  @Nullable Long findDigest(long offset) {
    return digestsByOffset.get(offset);
  }

  void observeRequest(CommitRequest request) {
    if (!request.transaction().isCancellation()) {
      // After a mismatch with a stored fence, a fixed id is sent again with that fence's version.
      requests.merge(
          request.transaction().id(),
          request,
          (first, next) -> expectsStoredFence(first, next) ? next : first);
      expiries.observeTransaction(request.transaction().id());
    }
  }

  private static boolean expectsStoredFence(CommitRequest first, CommitRequest next) {
    return !first.conditions().isEmpty()
        && !next.conditions().isEmpty()
        && first.conditions().getFirst().kind() == Condition.Kind.ABSENT_SINCE
        && next.conditions().getFirst().kind() == Condition.Kind.VERSION;
  }

  void observeClosure(CloseKeyRequest request) {
    closures.observeClosure(request);
  }

  void observeAcknowledgement(FeedAcknowledgementRequest request) {
    closures.observeAcknowledgement(request);
  }

  private @Nullable CommitRequest findRequest(RecordView record, long position) {
    CommitRequest request = requests.get(record.getId());
    if (request == null && (request = closures.findAcknowledgement(record, model)) != null) {
      expiries.observeTransaction(record.getId());
    }
    ClosureOracle.Match match = request == null ? closures.findMatch(record, position) : null;
    if (match == null) {
      return request;
    }
    expiries.observeTransaction(record.getId(), match.sendMillis());
    return match.request();
  }

  public void applyDecision(LogOracle.Decision decision) {
    byte[] entry = decision.entry();
    long offset = decision.offset();
    if (entry != null && EntryKind.of(entry).isBatch()) {
      proposer.applyBatch(offset, entry, loggedWrites);
      List<Outcome> outcomes = proposer.collectOutcomes();
      batch.decodeEntry(entry);
      expiries.applyEntry(batch, Position.pack(offset, 0));
      for (BatchOrigin origin : batch.getOrigins()) {
        var applied = new AppliedBatch(offset, origin.selectRange(outcomes));
        EXACTLY_ONCE.check(
            batchesById.put(origin.batchId(), applied) == null,
            "%s is in the log again at offset=%s",
            origin,
            offset);
      }
      for (int index = 0; index < outcomes.size(); index++) {
        checkRecord(
            batch.getSection().getRecord(index), Position.pack(offset, index), outcomes.get(index));
      }
      expiries.checkReplayedTime(proposer.getLogTime(), offset);
      parts.applyEntry(batch);
    }
    digestsByOffset.put(offset, proposer.getDigest());
  }

  private void checkRecord(RecordView record, long position, Outcome outcome) {
    TransactionId id = record.getId();
    Outcome firstUse = id.isSingleUse() ? singleUseOutcomes.get(id.withoutFingerprint()) : null;
    if (firstUse != null) {
      firstOutcomes.putIfAbsent(id, firstUse.toOtherRequest());
    }
    Outcome first = firstOutcomes.get(id);
    long highestSequence =
        highestSequences.merge(new Slot(id.clientId(), id.slot()), id.sequence(), Math::max);
    if (outcome.verdict() == Verdict.UNKNOWN) {
      boolean mayBeForgotten =
          (highestSequence > id.sequence() && !id.isSingleUse())
              || record.getOriginPosition() >= position
              || mayBeEvicted(record.getOriginPosition());
      JUSTIFIED_VERDICT.check(
          mayBeForgotten || (first == null && parts.mayLackParts(batch)),
          "%s is UNKNOWN at position=%s although the client table cannot have evicted it",
          id,
          new Position(position));
      if (mayBeForgotten) {
        forgottenIds.add(id);
      }
    } else if (first != null) {
      EXACTLY_ONCE.check(first.equals(outcome), "%s has %s after %s", id, outcome, first);
    } else {
      EXACTLY_ONCE.check(
          restoreBasePosition == 0 || record.getOriginPosition() >= restoreBasePosition,
          "%s has %s although its origin position is from before the restore",
          id,
          outcome);
      firstOutcomes.put(id, outcome);
      if (id.isSingleUse()) {
        singleUseOutcomes.put(id.withoutFingerprint(), outcome);
      }
      expiries.checkValidity(record, outcome);
      if (!outcome.isExpired() && !outcome.isPastDeadline()) {
        checkFirstVerdict(record, position, outcome);
      }
      expiries.finishRecord(record, outcome, position);
    }
    recordPositions.add(position);
  }

  private boolean mayBeEvicted(long originPosition) {
    if (originPosition < restoreBasePosition) {
      return true;
    }
    int index = recordPositions.size() - format.clientsPerGeneration();
    return index >= 0 && recordPositions.get(index) > originPosition;
  }

  private void checkFirstVerdict(RecordView record, long position, Outcome outcome) {
    CommitRequest request = findRequest(record, position);
    List<CounterUpdate> updates =
        request == null ? List.of() : request.transaction().counterUpdates();
    Verdict expected = computeVerdict(record, updates, position);
    (outcome.verdict() == Verdict.COMMITTED ? SERIALIZABILITY : JUSTIFIED_VERDICT)
        .check(
            outcome.verdict() == expected
                || (outcome.verdict() == Verdict.SNAPSHOT_TOO_OLD
                    && (record.getSnapshot() < 0
                        || record.getSnapshot() >= position
                        || retention.maySnapshotBeTooOld(record))),
            "the record at position=%s has %s, but the model expects verdict=%s for %s",
            new Position(position),
            outcome,
            expected,
            request == null ? record.getId() : request);
    if (outcome.verdict() != Verdict.COMMITTED) {
      return;
    }
    EXACTLY_ONCE.check(outcome.position() == position, "%s is not at %s", outcome, position);
    if (request != null) {
      checkReads(request, record, position);
      boolean isClosure =
          !requests.containsKey(record.getId()) && !request.transaction().mutations().isEmpty();
      applyCommit(addInternalWrites(request.transaction(), position), isClosure, position);
    } else if (!record.isPin()) {
      SERIALIZABILITY.check(
          record.isPurge()
              && loggedWrites.hasOnlyInternalWrites(position)
              && !record.hasCounterUpdates(),
          "no client has sent %s",
          record.getId());
      var empty = TransactionRecord.ofCancellation(record.getId(), record.getSnapshot());
      applyCommit(addInternalWrites(empty, position), /* isClosure= */ false, position);
    }
  }

  private Verdict computeVerdict(RecordView record, List<CounterUpdate> updates, long position) {
    OptionalLong fenceDelta = findFenceDelta(updates);
    long snapshot = record.getSnapshot();
    if (record.isCancellation()) {
      return Verdict.CANCELLED;
    }
    if (model.getCounter(RestoreFence.COUNTER_KEY, position) != 0 && fenceDelta.isEmpty()) {
      return Verdict.RESTORING;
    }
    if (record.isPin()) {
      return Verdict.COMMITTED;
    }
    if (model.isWrittenAfter(record.copyReads(), snapshot)
        || (record.isPurge() && model.isPurgedAfter(record.copyReads(), snapshot))
        || (fenceDelta.orElse(0) < 0 && lastCommitPosition > snapshot)) {
      return Verdict.CONFLICT;
    }
    if (!isInBounds(updates, position)) {
      return Verdict.OUT_OF_BOUNDS;
    }
    return record.isMemoryFull() && createsCounter(updates, position)
        ? Verdict.MEMORY_FULL
        : Verdict.COMMITTED;
  }

  private static OptionalLong findFenceDelta(List<CounterUpdate> updates) {
    return updates.stream()
        .filter(update -> update.key().equals(RestoreFence.COUNTER_KEY))
        .mapToLong(CounterUpdate::delta)
        .findFirst();
  }

  private boolean isInBounds(List<CounterUpdate> updates, long position) {
    for (CounterUpdate update : updates) {
      long value = model.getCounter(update.key(), position);
      long sum = value + update.delta();
      if (sum < update.minimum()
          || sum > update.maximum()
          || (sum < value) != (update.delta() < 0)) {
        return false;
      }
    }
    return true;
  }

  private boolean createsCounter(List<CounterUpdate> updates, long position) {
    return updates.stream()
        .anyMatch(update -> update.delta() != 0 && model.getCounter(update.key(), position) == 0);
  }

  private void checkReads(CommitRequest request, RecordView record, long position) {
    TransactionRecord sent = request.transaction();
    expiries.checkCommit(request, record.getValidity().pinId(), position);
    SERIALIZABILITY.check(
        sent.snapshot() == record.getSnapshot()
            || model.hasSameVersions(sent.reads(), sent.snapshot(), record.getSnapshot()),
        "the reads of %s changed before its refreshed snapshot=%s",
        request,
        new Position(record.getSnapshot()));
    for (Condition condition : request.conditions()) {
      SERIALIZABILITY.check(
          model.isSatisfied(condition, position),
          "%s does not hold at the commit at position=%s",
          condition,
          new Position(position));
    }
  }

  private TransactionRecord addInternalWrites(TransactionRecord sent, long position) {
    Set<Key> sentKeys = new HashSet<>();
    sent.mutations().forEach(mutation -> sentKeys.add(mutation.key()));
    sent.counterUpdates().forEach(update -> sentKeys.add(update.key()));
    List<Mutation> mutations = new ArrayList<>(sent.mutations());
    loggedWrites.listInternalWrites(position).stream()
        .filter(mutation -> !sentKeys.contains(mutation.key()))
        .forEach(mutations::add);
    return new TransactionRecord(
        sent.id(),
        sent.originPosition(),
        sent.snapshot(),
        sent.reads(),
        mutations,
        sent.counterUpdates());
  }

  /** A marker, which {@link MarkerOracle} has checked, is never a record. */
  private static TransactionRecord removeMarker(TransactionRecord record) {
    List<Mutation> mutations = new ArrayList<>(record.mutations());
    if (!mutations.removeIf(MarkerOracle::isMarker)) {
      return record;
    }
    return new TransactionRecord(
        record.id(),
        record.originPosition(),
        record.snapshot(),
        record.reads(),
        mutations,
        record.counterUpdates());
  }

  private void applyCommit(TransactionRecord transaction, boolean isClosure, long position) {
    markers.checkMarkers(transaction, isClosure, position);
    lastCommitPosition = position;
    restoreBasePosition =
        Math.max(restoreBasePosition, -findFenceDelta(transaction.counterUpdates()).orElse(0));
    retention.applyCommit(transaction, position);
    TransactionRecord unmarked = removeMarker(transaction);
    commitListeners.forEach(listener -> listener.accept(unmarked, position));
    transaction.mutations().forEach(mutation -> expiries.applyMutation(mutation, position));
    for (CounterUpdate update : transaction.counterUpdates()) {
      long value = model.getCounter(update.key(), position) + update.delta();
      model.writeCounter(update.key(), value, position);
    }
  }
}
