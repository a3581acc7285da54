package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.EXPIRY;
import static io.sealstore.simulator.runtime.Property.JUSTIFIED_VERDICT;
import static java.util.stream.Collectors.toSet;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.simulator.oracle.StateModel.ExpiringRecord;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.RecordView;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Advances the time of the {@link StateModel}, and checks whatever depends on it (rule 13). */
public final class ExpiryOracle {
  private final Simulation simulation;
  private final ClockOracle clocks;
  private final StateModel model;
  private final TimeModel time;
  private final LoggedWrites writes;
  private final Map<TransactionId, Long> sendTimes = new HashMap<>();

  private final Set<Long> clientIdsWithInventedReads = new HashSet<>();

  /** An idempotency record of version 1 has no expiry time, and is present until its purge. */
  private final Map<Key, Long> legacyExpiryTimes = new HashMap<>();

  /** Whether the round that stamped the current entry preceded a reset. */
  private boolean isStampObsolete;

  ExpiryOracle(Simulation simulation, ClockOracle clocks, StateModel model, LoggedWrites writes) {
    this.simulation = simulation;
    this.clocks = clocks;
    this.model = model;
    this.time = model.getTime();
    this.writes = writes;
  }

  /** Returns whether a record that is not purged yet expires at or before {@code timeMillis}. */
  public boolean hasRecordExpiringBy(long timeMillis) {
    return model.selectRecordsExpiringBy(timeMillis).findAny().isPresent()
        || legacyExpiryTimes.values().stream().anyMatch(millis -> millis <= timeMillis)
        || model.hasUnpurgedRecordExpiredBy(timeMillis);
  }

  /** Returns the expiry time that the commit at {@code position} gave {@code key}, or 0. */
  public long getExpiryMillis(long position, Key key) {
    return writes.getExpiryMillis(position, key);
  }

  /**
   * Declares that {@code clientId} sends read sets for reads that it never made. Such a client has
   * no true {@code validUntil}, so only its conditions and the times that it claims are checked.
   */
  public void declareInventedReads(long clientId) {
    clientIdsWithInventedReads.add(clientId);
  }

  void observeTransaction(TransactionId id) {
    observeTransaction(id, simulation.getWallClockMillis());
  }

  void observeTransaction(TransactionId id, long sendMillis) {
    sendTimes.putIfAbsent(id, sendMillis);
  }

  /** Must precede the records of {@code batch}, the first of which is at {@code position}. */
  void applyEntry(BatchEntry batch, long position) {
    clocks.checkCommitTime(batch.getTimeMillis());
    BarrierTime stamp = batch.getBarrierTime();
    isStampObsolete = stamp.offset() < Position.getOffset(time.getResetPosition());
    if (isStampObsolete) {
      return;
    }
    if (stamp.passedMillis() > time.getMillis()) {
      clocks.checkLogTime(stamp.passedMillis());
      time.applyStamp(stamp.passedMillis(), position);
      expireRecords(position);
    } else if (batch.getKind() == EntryKind.TIME_RESET && stamp.passedMillis() < time.getMillis()) {
      time.beginReset(batch.getExpireWithinMillis(), position);
      model.expireRecords(position, time.getMillis() + batch.getExpireWithinMillis());
      time.finishReset(stamp.passedMillis(), position);
      clocks.observeReset();
      simulation.countPath("oracle_time_resets", 1);
    }
  }

  /** Must follow the records of the entry at {@code offset}. */
  void checkReplayedTime(LogTime replayed, long offset) {
    time.finishEntry(offset);
    Set<Long> pinIds = replayed.pins().stream().map(Pin::id).collect(toSet());
    EXPIRY.check(
        replayed.millis() == time.getMillis() && pinIds.equals(time.getPinIds()),
        "replay has logTimeMillis=%s and pinIds=%s at offset=%s, but the model has %s and %s",
        replayed.millis(),
        pinIds,
        offset,
        time.getMillis(),
        time.getPinIds());
  }

  /** Checks an abort by time, and that a commit has no cause for one. */
  void checkValidity(RecordView record, Outcome outcome) {
    Validity validity = record.getValidity();
    boolean hasExpired =
        validity.validUntilMillis() <= time.getHighestExpiredMillis(record.getSnapshot());
    boolean lacksPin =
        validity.pinId() != Validity.NO_PIN
            && !time.hasPinSince(validity.pinId(), record.getSnapshot());
    boolean mayBePastDeadline =
        validity.deadlineMillis() <= time.getHighestMillis(validity.firstCallPosition());
    JUSTIFIED_VERDICT.check(
        (!outcome.isExpired()
                || hasExpired
                || lacksPin
                || (isStampObsolete && record.hasValidity()))
            && (!outcome.isPastDeadline() || mayBePastDeadline),
        "%s has %s at logTimeMillis=%s",
        validity,
        outcome,
        time.getMillis());
    EXPIRY.check(
        outcome.verdict() != Verdict.COMMITTED
            || !(hasExpired || validity.deadlineMillis() <= time.getMillis()),
        "%s has %s at logTimeMillis=%s",
        validity,
        outcome,
        time.getMillis());
    simulation.countPath("oracle_expired_read_aborts", outcome.isExpired() ? 1 : 0);
    simulation.countPath("oracle_past_deadline_aborts", outcome.isPastDeadline() ? 1 : 0);
  }

  /** Uses what the client has read and asked for, and none of the times that the log stores. */
  void checkCommit(CommitRequest request, long pinId, long position) {
    long sendMillis = sendTimes.getOrDefault(request.transaction().id(), 0L);
    Validity claimed = request.transaction().reads().validity();
    EXPIRY.check(
        Math.min(claimed.validUntilMillis(), claimed.deadlineMillis()) > time.getMillis(),
        "%s commits at logTimeMillis=%s",
        request,
        time.getMillis());
    checkReads(request, pinId, position, sendMillis);
    checkExpiryTimes(request.transaction(), position, sendMillis);
  }

  private void checkReads(CommitRequest request, long pinId, long position, long sendMillis) {
    TransactionRecord sent = request.transaction();
    ReadSet reads =
        clientIdsWithInventedReads.contains(sent.id().clientId()) ? ReadSet.EMPTY : sent.reads();
    EXPIRY.check(
        !model.isExpiredAfter(reads, sent.snapshot()),
        "%s commits at position=%s although a record that it read has expired",
        request,
        new Position(position));
    if (clocks.hasOnlyRightReadingsSince(sendMillis)) {
      List<ExpiringRecord> overdueReads =
          model
              .selectRecordsExpiringBy(sendMillis)
              .filter(record -> isRead(reads, request.conditions(), record.key()))
              .filter(record -> !time.isPinnedBy(pinId, record.key(), record.expiryMillis()))
              .toList();
      EXPIRY.check(
          overdueReads.isEmpty(),
          "%s commits on %s, although it was first sent at timeMillis=%s",
          request,
          overdueReads,
          sendMillis);
    }
  }

  private void checkExpiryTimes(TransactionRecord sent, long position, long sendMillis) {
    // No client library writes a key twice in one record, but the last mutation would count.
    Map<Key, Mutation> lastMutations = new HashMap<>();
    sent.mutations().forEach(mutation -> lastMutations.put(mutation.key(), mutation));
    for (Mutation mutation : lastMutations.values()) {
      long actual = writes.getExpiryMillis(position, mutation.key());
      EXPIRY.check(
          switch (mutation.kind()) {
            case PUT_WITH_TIME_TO_LIVE ->
                actual >= sendMillis - clocks.getMaxLagMillis() + mutation.millis()
                    && actual - mutation.millis()
                        <= Math.max(time.getMillis(), clocks.getMaxUpperMillis());
            case PUT_WITH_EXPIRY_TIME -> actual == mutation.millis();
            case PUT, DELETE -> actual == Mutation.NO_EXPIRY;
            case EXPIRE -> false; // Only a gateway may purge.
          },
          "%s, sent at timeMillis=%s, is committed with expiryMillis=%s",
          mutation,
          sendMillis,
          actual);
    }
  }

  private static boolean isRead(ReadSet reads, List<Condition> conditions, Key key) {
    return StateModel.containsKey(reads, key)
        || conditions.stream().anyMatch(condition -> StateModel.containsKey(condition, key));
  }

  void applyMutation(Mutation mutation, long position) {
    Key key = mutation.key();
    Long legacyExpiryMillis = legacyExpiryTimes.remove(key);
    if (mutation.kind() == Mutation.Kind.EXPIRE) {
      if (legacyExpiryMillis != null && legacyExpiryMillis <= time.getMillis()) {
        model.expireRecord(new ExpiringRecord(legacyExpiryMillis, key), position);
      }
      simulation.countPath("oracle_purges", 1);
      EXPIRY.check(
          model.purgeRecord(key, position),
          "key=%s is purged at position=%s, but has no expired record that is not purged yet",
          key,
          new Position(position));
    } else {
      byte[] value = mutation.isDelete() ? null : mutation.value();
      model.writeValue(key, value, writes.getExpiryMillis(position, key), position);
      if (isLegacyKeyRecord(mutation)) {
        legacyExpiryTimes.put(
            key, ByteBuffer.wrap(mutation.value()).getLong(1) + Duration.ofDays(1).toMillis());
      }
    }
  }

  private static boolean isLegacyKeyRecord(Mutation put) {
    return put.key().getTable().equals(IdempotencyRecord.createKey("key").getTable())
        && put.value().length == 1 + Long.BYTES
        && put.value()[0] == 1;
  }

  /**
   * Must follow the first verdict of each record, and its writes. A holder commits on its pinned
   * records, so they expire after its {@code position}. No record has the last one of an entry.
   */
  void finishRecord(RecordView record, Outcome outcome, long position) {
    expireRecords(position);
    long pinId = record.getValidity().pinId();
    if (!record.isPin()) {
      time.endPin(pinId);
    } else if (outcome.verdict() == Verdict.COMMITTED) {
      simulation.countPath("oracle_pins", 1);
      time.startPin(pinId, record.copyReads(), position);
    }
    expireRecords(position + 1);
  }

  private void expireRecords(long position) {
    simulation.countPath("oracle_expiries", model.expireRecords(position));
  }
}
