package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TableExpiry;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.time.ClusterClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the expired records of a shard, as a client of a gateway (rule 13). Each transaction
 * reads the keys that it deletes, so replay aborts it if one was written after the sweep saw it.
 * Rounds overlap, so that the commit latency does not limit the rate.
 */
final class ExpirySweeper {
  /** A backlog is deleted at 256,000 records per second, which leaves time for other work. */
  private static final long BACKLOG_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  /** A conflict of one key delays the others of its transaction by a round. */
  private static final int KEYS_PER_TRANSACTION = 128;

  /** A table scan waits for the last replica's deletes, and must get them within its timeout. */
  private static final long MAX_REPLICA_DELAY_NANOS = Timing.READ_TIMEOUT_NANOS;

  private static final int TRANSACTIONS_PER_ROUND = 8;
  private static final int MAX_OPEN_ROUND_COUNT = 64;
  private static final int MAX_AWAITED_KEY_COUNT = 4096;

  /** Records that have left the store's expiry queue, to which those that remain must return. */
  private static final class Round {
    final Map<Key, Long> records;
    final Set<Key> queuedKeys;
    long deadlineNanos;
    final List<TableExpiry> earliestExpiries;
    final int gatewayIndex;
    final List<Long> unansweredRequestIds = new ArrayList<>();
    long lastCommitPosition;

    Round(Map<Key, Long> records, Set<Key> queuedKeys, long deadlineNanos, int gatewayIndex) {
      this.records = records;
      this.queuedKeys = queuedKeys;
      this.earliestExpiries = TableExpiry.selectEarliest(TableExpiry.streamExpiries(records));
      this.deadlineNanos = deadlineNanos;
      this.gatewayIndex = gatewayIndex;
    }
  }

  private record OpenTransaction(Round round, List<Key> keys) {}

  private final NodeContext context;
  private final Environment environment;
  private final Shard shard;
  private final ClusterClock clock;
  private final OnDemandTimer backlogTimer;
  private final Version1IdempotencyScan version1Scan;
  private final Metrics.Counter expiredCounter;
  private final long clientId;
  private final SweepGateway gateway;
  private final ReservedSweeps reservedSweeps;
  private final ReplayTimeBound replayTime;

  /** The overdue records that reads wait for. The next round deletes them ahead of a backlog. */
  private final Set<Key> awaitedKeys = new LinkedHashSet<>();

  private final Queue<Round> rounds = new ArrayDeque<>();
  private final Map<Long, OpenTransaction> transactionsByRequestId = new HashMap<>();
  private long roundSequence;
  private long resumeNanos;
  private boolean isRoundDue = true;

  /** A lower bound of the due times of all live records. */
  private long earliestDueMillis = Long.MAX_VALUE;

  /** The applied offset for which {@link #earliestDueMillis} holds. */
  private long checkedOffset;

  /** Lower bounds of the due times of the records that have left the store's expiry queue. */
  private List<TableExpiry> takenExpiries = List.of();

  private long timeWaitEndNanos = Long.MAX_VALUE;

  private long diskFullEndNanos = Long.MIN_VALUE;

  ExpirySweeper(NodeContext context, Shard shard) {
    this.context = context;
    this.environment = context.environment();
    this.shard = shard;
    this.clock = new ClusterClock(context, () -> isRoundDue = true);
    this.backlogTimer = new OnDemandTimer(environment, () -> isRoundDue = true);
    this.version1Scan = new Version1IdempotencyScan(shard.buckets());
    this.expiredCounter =
        environment
            .getMetrics()
            .getCounter("reader_expired_records", "Records that this reader's sweeps deleted");
    this.clientId = environment.getRandom().nextLong();
    this.gateway = new SweepGateway(context, shard.index());
    this.reservedSweeps = new ReservedSweeps(environment, clock, gateway, expiredCounter);
    this.replayTime = new ReplayTimeBound(context);
    environment.addMessageHandler(
        CommitReply.class, (_, reply) -> handleReply(reply.requestId(), reply.outcome()));
    environment.addMessageHandler(Refusal.class, (_, refusal) -> handleRefusal(refusal));
    environment.addDisconnectHandler(this::handleDisconnect);
  }

  /**
   * Returns the time by which a record is overdue, or 0 while none is or the disks refuse deletes.
   * After a pause or a suspension this reader's bounds are outdated, so the local wall clock and
   * the time of the request's gateway count too. They can only delay reads.
   */
  long getOverdueMillis(long gatewayPassedMillis) {
    if (earliestDueMillis == Long.MAX_VALUE) {
      return 0;
    }
    long timeMillis =
        Math.max(clock.estimatePassedMillis(), gatewayPassedMillis)
            - NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS);
    return earliestDueMillis <= timeMillis && environment.getNanoTime() >= diskFullEndNanos
        ? timeMillis
        : 0;
  }

  /**
   * Returns whether the live record {@code key} expired by {@code timeMillis}, and then deletes it
   * soon.
   */
  boolean checkOverdueRecord(RecordStore store, Key key, long timeMillis) {
    boolean isOverdue = store.hasExpired(key, timeMillis);
    if (isOverdue && awaitedKeys.size() < MAX_AWAITED_KEY_COUNT) {
      awaitedKeys.add(key);
    }
    return isOverdue;
  }

  /**
   * Returns whether reads should wait for a round of clock readings, because the last one preceded
   * a pause.
   */
  boolean isAwaitingTime(RecordStore store) {
    if (store.getExpiringRecordCount() == 0 || clock.hasLogTime()) {
      timeWaitEndNanos = Long.MAX_VALUE;
      return false;
    }
    long nowNanos = environment.getNanoTime();
    timeWaitEndNanos = Math.min(timeWaitEndNanos, nowNanos + Timing.MAX_LAG_NANOS);
    return nowNanos < timeWaitEndNanos;
  }

  /** Returns lower bounds of the live records' due times, unless the disks refuse deletes. */
  List<TableExpiry> findEarliestExpiries(RecordStore store) {
    return environment.getNanoTime() < diskFullEndNanos
        ? List.of()
        : TableExpiry.selectEarliest(
            Stream.concat(takenExpiries.stream(), store.findEarliestExpiries().stream()));
  }

  /**
   * Returns whether the disks refuse deletes, or did so recently that a gateway would not check a
   * commit with a snapshot of that time.
   */
  boolean hasSuspendedOverdueChecks() {
    return environment.getNanoTime() < diskFullEndNanos + Timing.MAX_LAG_NANOS;
  }

  /** Advances the sweep of {@code state}, which must be readable and recent. */
  void continueSweep(ShardState state) {
    while (!rounds.isEmpty() && hasEnded(rounds.element(), state)) {
      Round round = rounds.remove();
      round.records.forEach(state.getStore()::requeueExpiry);
      round.unansweredRequestIds.forEach(transactionsByRequestId::remove);
      if (!round.unansweredRequestIds.isEmpty()) {
        gateway.leaveGateway(round.gatewayIndex);
      }
    }
    if (isRoundDue) {
      isRoundDue = false;
      if (rounds.size() == MAX_OPEN_ROUND_COUNT || startRound(state)) {
        backlogTimer.arm(BACKLOG_INTERVAL_NANOS);
      }
      updateTakenExpiries();
      updateEarliestDueTime(state.getStore());
    } else if (state.getAppliedOffset() != checkedOffset) {
      // A reader that catches up replays records that are already overdue.
      updateEarliestDueTime(state.getStore());
    }
    checkedOffset = state.getAppliedOffset();
    reservedSweeps.continueSweeps(state);
  }

  private void updateTakenExpiries() {
    takenExpiries =
        TableExpiry.selectEarliest(
            Stream.concat(
                reservedSweeps.streamExpiries(),
                rounds.stream().flatMap(round -> round.earliestExpiries.stream())));
  }

  private void updateEarliestDueTime(RecordStore store) {
    earliestDueMillis =
        Math.min(
            findEarliestMillis(takenExpiries), findEarliestMillis(store.findEarliestExpiries()));
  }

  private static long findEarliestMillis(List<TableExpiry> expiries) {
    long earliestMillis = Long.MAX_VALUE;
    for (TableExpiry expiry : expiries) {
      earliestMillis = Math.min(earliestMillis, expiry.earliestMillis());
    }
    return earliestMillis;
  }

  /** Until this reader has applied a round's commits, their records would be swept again. */
  private boolean hasEnded(Round round, ShardState state) {
    return (round.unansweredRequestIds.isEmpty()
            && state.getAppliedSnapshot() >= round.lastCommitPosition)
        || environment.getNanoTime() >= round.deadlineNanos;
  }

  /** Returns whether more records may be due. */
  private boolean startRound(ShardState state) {
    RecordStore store = state.getStore();
    long passedMillis = clock.getPassedMillis();
    store.setMinDueMillis(replayTime.advanceBound(state, passedMillis), passedMillis);
    // During a pause of the sweep, only the records that reads wait for are due.
    boolean isPaused = environment.getNanoTime() < resumeNanos;
    long nowMillis =
        isPaused ? 0 : clock.getPassedMillis() - NANOSECONDS.toMillis(getReplicaDelayNanos());
    Map<Key, Long> records =
        store.takeExpiredRecords(nowMillis, TRANSACTIONS_PER_ROUND * KEYS_PER_TRANSACTION);
    records
        .entrySet()
        .removeIf(record -> reservedSweeps.tryAddRecord(store, record.getKey(), record.getValue()));
    List<Key> keys = new ArrayList<>(records.keySet());
    // A second delete would conflict with the open one, whose round ends before this one.
    for (Round round : rounds) {
      if (!round.queuedKeys.isEmpty()) {
        keys.removeAll(round.queuedKeys);
      }
    }
    // These stay in the expiry queue.
    Set<Key> queuedKeys = new HashSet<>();
    for (Key key : awaitedKeys) {
      if (store.hasExpired(key, passedMillis)
          && !records.containsKey(key)
          && !isInOpenRound(key)
          && !reservedSweeps.tryAddRecord(store, key, passedMillis)) {
        keys.add(key);
        queuedKeys.add(key);
      }
    }
    awaitedKeys.clear();
    boolean hasBacklog = store.hasDueExpiry(nowMillis);
    if (!hasBacklog && !isPaused) {
      keys.addAll(version1Scan.findExpiredKeys(store, state.getAppliedSnapshot(), nowMillis));
    }
    if (!keys.isEmpty() || !records.isEmpty()) {
      var round =
          new Round(
              records,
              queuedKeys,
              environment.getNanoTime() + Timing.MAX_LAG_NANOS,
              gateway.getIndex());
      rounds.add(round);
      roundSequence++;
      for (int start = 0; start < keys.size(); start += KEYS_PER_TRANSACTION) {
        sendTransaction(
            round,
            state.getAppliedSnapshot(),
            keys.subList(start, Math.min(keys.size(), start + KEYS_PER_TRANSACTION)));
      }
    }
    return hasBacklog;
  }

  private boolean isInOpenRound(Key key) {
    return rounds.stream()
        .anyMatch(round -> round.records.containsKey(key) || round.queuedKeys.contains(key));
  }

  private void sendTransaction(Round round, long snapshot, List<Key> keys) {
    // Rounds end in order, so the open ones use distinct slots.
    int slot =
        round.unansweredRequestIds.size() * MAX_OPEN_ROUND_COUNT
            + (int) (roundSequence % MAX_OPEN_ROUND_COUNT);
    var id = new TransactionId(clientId, slot, roundSequence);
    long requestId = gateway.sendDeletes(id, snapshot, keys, Contention.NONE);
    round.unansweredRequestIds.add(requestId);
    transactionsByRequestId.put(requestId, new OpenTransaction(round, keys));
  }

  /** No reply can arrive any more, so the next round need not wait for a timeout. */
  private void handleDisconnect(Peer peer) {
    for (Round round : rounds) {
      if (gateway.getPeer(round.gatewayIndex).equals(peer)) {
        round.deadlineNanos = environment.getNanoTime();
      }
    }
  }

  private void handleRefusal(Refusal refusal) {
    if (refusal.reason() == Refusal.Reason.DISK_FULL) {
      diskFullEndNanos = environment.getNanoTime() + Timing.LOSS_TIMEOUT_NANOS;
    }
    handleReply(refusal.requestId(), null);
  }

  /** {@code outcome} is null for a refusal. */
  private void handleReply(Long requestId, @Nullable Outcome outcome) {
    OpenTransaction transaction = transactionsByRequestId.remove(requestId);
    if (transaction == null) {
      return;
    }
    Round round = transaction.round();
    round.unansweredRequestIds.remove(requestId);
    if (outcome == null) {
      gateway.leaveGateway(round.gatewayIndex);
      pauseSweep(Timing.RETRY_INTERVAL_NANOS);
    } else if (outcome.verdict() == Verdict.COMMITTED) {
      expiredCounter.add(transaction.keys().size());
      // A record that exists when the round ends is a new one, which was not due before.
      transaction
          .keys()
          .forEach(key ->
              round.records.computeIfPresent(
                  key, (_, dueMillis) -> Math.max(dueMillis, clock.getPassedMillis())));
      round.lastCommitPosition = Math.max(round.lastCommitPosition, outcome.position());
    } else {
      separateCause(transaction, outcome.causeHash());
      if (!outcome.isReserved()) {
        // For any replica but the first, the likely cause is that an earlier one is sweeping too.
        pauseSweep(getReplicaDelayNanos());
      }
    }
  }

  /** Moves the partition that caused a conflict out of the rounds, so that it blocks no others. */
  private void separateCause(OpenTransaction transaction, long causeHash) {
    for (Key key : transaction.keys()) {
      if (key.getHash() == causeHash || key.getPartitionHash() == causeHash) {
        reservedSweeps.addPartition(key.getPartitionHash());
        backlogTimer.arm(BACKLOG_INTERVAL_NANOS);
      }
    }
    transaction
        .round()
        .records
        .entrySet()
        .removeIf(record -> reservedSweeps.tryAddAbsentRecord(record.getKey(), record.getValue()));
  }

  private void pauseSweep(long durationNanos) {
    resumeNanos = Math.max(resumeNanos, environment.getNanoTime() + durationNanos);
  }

  /**
   * Each replica of a shard acts only after a round of the previous one would have timed out, or
   * sooner if they are many. The second acts before a record is overdue, so that reads do not
   * notice the failure of one reader.
   */
  private long getReplicaDelayNanos() {
    List<String> replicaIds =
        context.getTopology().getNodes(Role.READER).stream()
            .filter(node -> node.shard() == shard.index())
            .map(Topology.Node::id)
            .toList();
    int replicaIndex = replicaIds.indexOf(environment.getSelf().nodeId());
    if (replicaIndex <= 0) {
      return 0;
    }
    long stepNanos = replicaIndex == 1 ? Timing.MAX_LAG_NANOS / 2 : Timing.MAX_LAG_NANOS;
    return replicaIndex * Math.min(stepNanos, MAX_REPLICA_DELAY_NANOS / (replicaIds.size() - 1));
  }
}
