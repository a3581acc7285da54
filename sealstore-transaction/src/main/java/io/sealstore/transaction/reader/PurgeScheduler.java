package io.sealstore.transaction.reader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.PurgeRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.store.DueRecord;
import io.sealstore.transaction.store.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has a gateway log the purges of a shard's expired records (rule 13). Those are absent already, so
 * only their memory and their events in the change feed wait for this. Purges overlap, so that the
 * commit latency does not limit the rate.
 */
final class PurgeScheduler {
  private static final long ROUND_INTERVAL_NANOS = Timing.POLL_INTERVAL_NANOS;

  /** A backlog is purged at 256,000 records per second, which leaves time for other work. */
  private static final long BACKLOG_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  private static final int KEYS_PER_PURGE = 128;
  private static final int PURGES_PER_ROUND = 8;
  private static final int MAX_OPEN_PURGE_COUNT = 512;

  /**
   * Records that have left the store's expiry queue. The purge is repeated until each is gone or
   * rewritten. A conflict means that one is, so a key that is written all the time blocks no other.
   */
  private static final class Purge {
    final List<DueRecord> records;
    final long dueMillis;
    long requestId;
    @Nullable Peer gateway;
    long deadlineNanos;

    /** The snapshot from which the store shows the result of the last request. */
    long resultPosition;

    boolean isAborted;

    /** Whether a large part of the records was gone at the last examination. */
    boolean hasLostManyRecords;

    Purge(long dueMillis, List<DueRecord> records) {
      this.dueMillis = dueMillis;
      this.records = new ArrayList<>(records);
    }
  }

  /** The {@code resultPosition} of a purge that awaits its reply. */
  private static final long UNANSWERED = Long.MAX_VALUE;

  private final NodeContext context;
  private final Environment environment;
  private final Shard shard;
  private final OnDemandTimer backlogTimer;
  private final Version1IdempotencyScan version1Scan;
  private final Metrics.Counter purgedCounter;
  private final Map<Long, Purge> purgesByRequestId = new LinkedHashMap<>();
  private final PurgeGateway gateways;
  private long resumeNanos;
  private boolean isRoundDue;
  private boolean isRoundRunning;

  /** The records of the last round, as an estimate for the next. */
  private int lastRecordCount;

  /** A copy, because a round may change that of the scan on another thread. */
  private long version1DueMillis = Validity.NEVER;

  PurgeScheduler(NodeContext context, Shard shard) {
    this.context = context;
    this.environment = context.environment();
    this.shard = shard;
    this.gateways = new PurgeGateway(environment);
    this.resumeNanos = environment.getNanoTime();
    this.backlogTimer = new OnDemandTimer(environment, () -> isRoundDue = true);
    this.version1Scan = new Version1IdempotencyScan(shard.buckets());
    this.purgedCounter =
        environment
            .getMetrics()
            .getCounter("reader_expired_records", "Records of this reader's purges that are gone");
    environment.scheduleRepeatedly(ROUND_INTERVAL_NANOS, () -> isRoundDue = true);
    environment.addMessageHandler(CommitReply.class, (_, reply) -> handleReply(reply));
    environment.addMessageHandler(Refusal.class, (_, refusal) -> handleRefusal(refusal));
    environment.addDisconnectHandler(this::handleDisconnect);
  }

  /** As {@link RecordStore#findDueMillis}, for the records that are not in the store's queue. */
  long findDueMillis() {
    long dueMillis = version1DueMillis;
    for (Purge purge : purgesByRequestId.values()) {
      dueMillis = Math.min(dueMillis, purge.dueMillis);
    }
    return dueMillis;
  }

  void recordPoll(Peer gateway) {
    gateways.recordPoll(gateway);
  }

  /** Forgets the purges of a discarded state. The next state queues all of its records anew. */
  void discardPurges() {
    purgesByRequestId.clear();
    isRoundRunning = false;
  }

  /** Sends the purges that are due. {@code state} must be readable and recent. */
  void continuePurges(ShardState state) {
    if (!isRoundDue || isRoundRunning) {
      return;
    }
    isRoundDue = false;
    var round = new Round(state);
    if (state.hasAllRecords()) {
      // Waiting for the store would make the loop and the worker alternate during a backlog.
      isRoundRunning = true;
      state.getStore().submitQuery(lastRecordCount, round::readStore, Round::sendPurges);
    } else {
      // A partition must be resident in the same state in which its records are due.
      round.readStore().sendPurges();
    }
  }

  /** Examines the purges that have ended, and starts new ones, at one snapshot. */
  private final class Round {
    final ShardState state;
    final long snapshot;
    final int openCount = purgesByRequestId.size();
    final boolean mayAddPurges = !isPaused();
    final long delayMillis = NANOSECONDS.toMillis(getReplicaDelayNanos());
    final List<Purge> endedPurges = new ArrayList<>();

    // The results of readStore.
    final List<Purge> purges = new ArrayList<>();
    LogTime time = LogTime.ZERO;
    int examinedCount;
    int purgedCount;
    boolean hasBacklog;

    Round(ShardState state) {
      this.state = state;
      this.snapshot = state.getAppliedSnapshot();
      long nowNanos = environment.getNanoTime();
      for (Purge purge : purgesByRequestId.values()) {
        if (snapshot >= purge.resultPosition || nowNanos >= purge.deadlineNanos) {
          endedPurges.add(purge);
        }
      }
    }

    /** May run on the store's worker. The loop uses no purge's records until it has ended. */
    Round readStore() {
      time = state.getStore().getLogTime();
      while (examinedCount < endedPurges.size() && purges.size() < PURGES_PER_ROUND) {
        examinePurge(endedPurges.get(examinedCount++), purges);
      }
      if (mayAddPurges) {
        addNewPurges(state.getStore());
      }
      return this;
    }

    private void examinePurge(Purge purge, List<Purge> incomplete) {
      int recordCount = purge.records.size();
      state.getStore().prefetchRecords(purge.records.stream().map(DueRecord::key).toList());
      purge.records.removeIf(record -> !state.getStore().isStored(record));
      purgedCount += recordCount - purge.records.size();
      purge.hasLostManyRecords = purge.records.size() <= recordCount * 3 / 4;
      if (!purge.records.isEmpty()) {
        incomplete.add(purge);
      }
    }

    private void addNewPurges(RecordStore store) {
      int maxCount = Math.min(PURGES_PER_ROUND, MAX_OPEN_PURGE_COUNT - openCount + examinedCount);
      long dueMillis = time.millis() - delayMillis;
      while (purges.size() < maxCount && store.hasDueRecords(dueMillis)) {
        purges.add(
            new Purge(store.findDueMillis(), store.takeDueRecords(dueMillis, KEYS_PER_PURGE)));
      }
      hasBacklog = purges.size() >= maxCount;
      if (!hasBacklog) {
        purges.add(
            new Purge(
                dueMillis,
                version1Scan.findDueRecords(store, snapshot, dueMillis, KEYS_PER_PURGE)));
      }
      purges.removeIf(purge -> purge.records.isEmpty());
    }

    void sendPurges() {
      isRoundRunning = false;
      version1DueMillis = version1Scan.getDueMillis();
      purgedCounter.add(purgedCount);
      for (Purge purge : endedPurges.subList(0, examinedCount)) {
        purgesByRequestId.remove(purge.requestId);
        if (purge.resultPosition == UNANSWERED) {
          gateways.recordFailure(requireNonNull(purge.gateway));
        } else if (purge.isAborted && purge.hasLostManyRecords) {
          // An earlier replica purges too. A conflict with a client removes only a few records.
          pausePurges(getReplicaDelayNanos());
        }
      }
      if (hasBacklog) {
        backlogTimer.arm(BACKLOG_INTERVAL_NANOS);
      }
      lastRecordCount = purges.stream().mapToInt(purge -> purge.records.size()).sum();
      purges.forEach(purge -> sendPurge(state, snapshot, time, purge));
    }
  }

  /**
   * A record that a pin keeps present stays in the purge, for a later request. So does one whose
   * partition is still being loaded: a deferred write may have renewed it.
   */
  private void sendPurge(ShardState state, long snapshot, LogTime time, Purge purge) {
    List<Key> keys =
        purge.records.stream()
            .filter(record -> state.isResident(record.key().getPartitionHash()))
            .filter(record -> time.isExpired(record.version(), record.expiryMillis(), record::key))
            .map(DueRecord::key)
            .limit(KEYS_PER_PURGE)
            .toList();
    purge.requestId = environment.createRequestId();
    purge.isAborted = false;
    purge.gateway = keys.isEmpty() || isPaused() ? null : gateways.findGateway();
    purge.deadlineNanos = environment.getNanoTime() + Timing.MAX_LAG_NANOS;
    purge.resultPosition = purge.gateway == null ? 0 : UNANSWERED;
    purgesByRequestId.put(purge.requestId, purge);
    if (purge.gateway != null) {
      purge.gateway.send(new PurgeRequest(purge.requestId, snapshot, keys));
    }
  }

  private void handleReply(CommitReply reply) {
    Purge purge = purgesByRequestId.get(reply.requestId());
    if (purge == null) {
      return;
    }
    purge.resultPosition = reply.outcome().position();
    purge.isAborted = reply.outcome().verdict() != Verdict.COMMITTED;
  }

  private void handleRefusal(Refusal refusal) {
    Purge purge = purgesByRequestId.get(refusal.requestId());
    if (purge != null) {
      purge.deadlineNanos = environment.getNanoTime();
      pausePurges(Timing.RETRY_INTERVAL_NANOS);
    }
  }

  /** No reply can arrive any more, so the next request need not wait for a timeout. */
  private void handleDisconnect(Peer peer) {
    gateways.recordFailure(peer);
    for (Purge purge : purgesByRequestId.values()) {
      if (peer.equals(purge.gateway)) {
        purge.deadlineNanos = environment.getNanoTime();
      }
    }
  }

  private boolean isPaused() {
    return environment.getNanoTime() < resumeNanos;
  }

  private void pausePurges(long durationNanos) {
    resumeNanos = Math.max(resumeNanos, environment.getNanoTime() + durationNanos);
  }

  /** Each replica of a shard leaves the previous one time to purge a record. */
  private long getReplicaDelayNanos() {
    List<String> replicaIds =
        context.getTopology().getNodes(Role.READER).stream()
            .filter(node -> node.shard() == shard.index())
            .map(Topology.Node::id)
            .toList();
    return Math.max(0, replicaIds.indexOf(environment.getSelf().nodeId()))
        * Timing.MAX_LAG_NANOS
        / 2;
  }
}
