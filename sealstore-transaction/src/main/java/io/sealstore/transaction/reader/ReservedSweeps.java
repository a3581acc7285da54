package io.sealstore.transaction.reader;

import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.TableExpiry;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.time.ClusterClock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the expired records of contended partitions, each partition on its own and with a
 * reservation. That waits for the current holders, and then keeps out the writers.
 */
final class ReservedSweeps {
  private static final int MAX_PARTITION_COUNT = 256;
  private static final int MAX_KEY_COUNT = 1024;

  /** Exceeds the longest lease of a holder, and any estimate of the queue that it bypasses. */
  private static final int RESERVATION_TIMEOUT_MILLIS = 600_000;

  private enum State {
    IDLE,
    RESERVING,
    GRANTED,
    COMMITTING,
    APPLYING
  }

  private static final class Partition {
    /** These have left the store's expiry queue. The first ones are claimed as writes. */
    final SequencedMap<Key, Long> records = new LinkedHashMap<>();

    List<Key> claimedKeys = List.of();
    State state = State.IDLE;
    long deadlineNanos;
    long requestId;
    int gatewayIndex;
    long reservationId;

    /** The reader must apply this position before the next step. */
    long awaitedPosition;
  }

  private final Environment environment;
  private final ClusterClock clock;
  private final SweepGateway gateway;
  private final Metrics.Counter expiredCounter;
  private final long clientId;
  private final Map<Long, Partition> partitionsByHash = new LinkedHashMap<>();
  private final Map<Long, Partition> partitionsByRequestId = new HashMap<>();
  private long sequence;

  ReservedSweeps(
      Environment environment,
      ClusterClock clock,
      SweepGateway gateway,
      Metrics.Counter expiredCounter) {
    this.environment = environment;
    this.clock = clock;
    this.gateway = gateway;
    this.expiredCounter = expiredCounter;
    this.clientId = environment.getRandom().nextLong();
    environment.addMessageHandler(ReserveReply.class, (_, reply) -> handleDecision(reply));
    environment.addMessageHandler(CommitReply.class, (_, reply) -> handleOutcome(reply));
    environment.addMessageHandler(Refusal.class, (_, refusal) -> handleRefusal(refusal));
  }

  /**
   * Makes {@link #tryAddRecord} accept the partition's records until it has had none for a while.
   */
  void addPartition(long partitionHash) {
    if (partitionsByHash.size() < MAX_PARTITION_COUNT
        && !partitionsByHash.containsKey(partitionHash)) {
      var partition = new Partition();
      enterState(partition, State.IDLE, Timing.MAX_LAG_NANOS);
      partitionsByHash.put(partitionHash, partition);
    }
  }

  /** Takes over a record that has left the expiry queue, if its partition is contended. */
  boolean tryAddRecord(RecordStore store, Key key, long dueMillis) {
    Long earlierMillis = findDueMillis(key);
    return (earlierMillis != null && store.hasExpired(key, earlierMillis))
        || tryPutRecord(key, dueMillis);
  }

  private boolean tryPutRecord(Key key, long dueMillis) {
    Partition partition =
        partitionsByHash.isEmpty() ? null : partitionsByHash.get(key.getPartitionHash());
    if (partition == null || partition.records.size() >= MAX_KEY_COUNT) {
      return false;
    }
    partition.records.put(key, dueMillis);
    if (partition.state == State.IDLE) {
      enterState(partition, State.APPLYING, 0);
    }
    return true;
  }

  /** As {@link #tryAddRecord}, for a due time that may be stale and so must replace none. */
  boolean tryAddAbsentRecord(Key key, long dueMillis) {
    return findDueMillis(key) == null && tryPutRecord(key, dueMillis);
  }

  private @Nullable Long findDueMillis(Key key) {
    Partition partition = partitionsByHash.get(key.getPartitionHash());
    return partition == null ? null : partition.records.get(key);
  }

  Stream<TableExpiry> streamExpiries() {
    return partitionsByHash.values().stream()
        .flatMap(partition -> TableExpiry.streamExpiries(partition.records));
  }

  void continueSweeps(ShardState state) {
    if (!partitionsByHash.isEmpty()) {
      long nowNanos = environment.getNanoTime();
      partitionsByHash.values().forEach(partition -> continueSweep(partition, state, nowNanos));
      partitionsByHash
          .values()
          .removeIf(
              partition -> partition.state == State.IDLE && nowNanos >= partition.deadlineNanos);
    }
  }

  private void continueSweep(Partition partition, ShardState state, long nowNanos) {
    boolean isTimedOut = nowNanos >= partition.deadlineNanos;
    boolean isApplied = isTimedOut || state.getAppliedSnapshot() >= partition.awaitedPosition;
    if (partition.state == State.APPLYING && isApplied) {
      requestReservation(partition, state.getStore());
    } else if (partition.state == State.GRANTED && isApplied) {
      sendDeletes(partition, state);
    } else if (partition.state != State.IDLE && isTimedOut) {
      gateway.leaveGateway(partition.gatewayIndex);
      requestReservation(partition, state.getStore());
    }
  }

  private void requestReservation(Partition partition, RecordStore store) {
    removeChangedRecords(partition, store);
    if (partition.records.isEmpty()) {
      releaseReservation(partition);
      return;
    }
    // A request that repeats the id of an earlier one continues its wait.
    if (partition.reservationId == Contention.NO_RESERVATION) {
      partition.reservationId = environment.getRandom().nextLong(1, Long.MAX_VALUE);
      partition.claimedKeys = List.copyOf(partition.records.keySet());
    }
    List<Key> keys = partition.claimedKeys;
    var claim =
        new Claim(
            SweepGateway.createReadSet(keys),
            keys.subList(0, Math.min(keys.size(), Claim.MAX_WRITE_COUNT)),
            /* attemptMicros= */ 0,
            /* isStarving= */ true,
            /* isExpiry= */ true);
    long requestId = environment.createRequestId();
    gateway.sendMessage(
        new ReserveRequest(
            requestId,
            Priority.NORMAL,
            partition.reservationId,
            claim,
            RESERVATION_TIMEOUT_MILLIS,
            RESERVATION_TIMEOUT_MILLIS));
    awaitReply(partition, State.RESERVING, requestId, Timing.LOSS_TIMEOUT_NANOS);
  }

  /** Also deletes the records that have expired during the wait. */
  private void sendDeletes(Partition partition, ShardState state) {
    removeChangedRecords(partition, state.getStore());
    if (partition.records.isEmpty()) {
      releaseReservation(partition);
      return;
    }
    partition.claimedKeys = List.copyOf(partition.records.keySet());
    var id = new TransactionId(clientId, (int) (++sequence % MAX_PARTITION_COUNT), sequence);
    long requestId =
        gateway.sendDeletes(
            id,
            state.getAppliedSnapshot(),
            partition.claimedKeys,
            new Contention(partition.reservationId, /* isLastAttempt= */ false));
    awaitReply(partition, State.COMMITTING, requestId, Timing.MAX_LAG_NANOS);
  }

  /** A record that was rewritten with a later expiry time has a new element in the expiry queue. */
  private void removeChangedRecords(Partition partition, RecordStore store) {
    partition
        .records
        .entrySet()
        .removeIf(record -> {
          if (store.hasExpired(
              record.getKey(), Math.min(record.getValue(), clock.getPassedMillis()))) {
            return false;
          }
          // If the clocks were set back, an unchanged record is no longer due.
          store.requeueExpiry(record.getKey(), record.getValue());
          return true;
        });
  }

  private void releaseReservation(Partition partition) {
    if (partition.reservationId != Contention.NO_RESERVATION) {
      gateway.sendMessage(
          new UnreserveRequest(0, partition.reservationId, /* hasDeclined= */ false));
      partition.reservationId = Contention.NO_RESERVATION;
    }
    enterState(partition, State.IDLE, Timing.MAX_LAG_NANOS);
  }

  private void handleDecision(ReserveReply reply) {
    Partition partition = partitionsByRequestId.get(reply.requestId());
    if (partition != null) {
      boolean isWaiting = reply.status() == ReserveReply.Status.WAITING;
      // The position may never be released.
      partition.awaitedPosition = reply.position();
      enterState(
          partition, isWaiting ? State.APPLYING : State.GRANTED, Timing.RETRY_INTERVAL_NANOS);
    }
  }

  private void handleOutcome(CommitReply reply) {
    Partition partition = partitionsByRequestId.get(reply.requestId());
    if (partition == null) {
      return;
    }
    Outcome outcome = reply.outcome();
    if (outcome.verdict() == Verdict.COMMITTED) {
      expiredCounter.add(partition.claimedKeys.size());
      // A record that exists after this commit is a new one, which was not due before.
      partition.claimedKeys.forEach(key ->
          partition.records.computeIfPresent(
              key, (_, dueMillis) -> Math.max(dueMillis, clock.getPassedMillis())));
    }
    // The next claim waits for the readers of the key that caused a conflict.
    for (Key key : partition.claimedKeys) {
      if (key.getHash() == outcome.causeHash()) {
        partition.records.putFirst(key, requireNonNull(partition.records.get(key)));
      }
    }
    releaseReservation(partition);
    partition.awaitedPosition = outcome.isReserved() ? Long.MAX_VALUE : outcome.position();
    enterState(
        partition,
        State.APPLYING,
        outcome.verdict() == Verdict.COMMITTED ? Timing.MAX_LAG_NANOS : Timing.TICK_NANOS);
  }

  private void handleRefusal(Refusal refusal) {
    Partition partition = partitionsByRequestId.get(refusal.requestId());
    if (partition != null) {
      gateway.leaveGateway(partition.gatewayIndex);
      releaseReservation(partition);
      partition.awaitedPosition = Long.MAX_VALUE;
      enterState(partition, State.APPLYING, Timing.RETRY_INTERVAL_NANOS);
    }
  }

  private void awaitReply(Partition partition, State state, long requestId, long timeoutNanos) {
    enterState(partition, state, timeoutNanos);
    partition.requestId = requestId;
    partition.gatewayIndex = gateway.getIndex();
    partitionsByRequestId.put(requestId, partition);
  }

  private void enterState(Partition partition, State state, long timeoutNanos) {
    partitionsByRequestId.remove(partition.requestId);
    partition.state = state;
    partition.deadlineNanos = environment.getNanoTime() + timeoutNanos;
  }
}
