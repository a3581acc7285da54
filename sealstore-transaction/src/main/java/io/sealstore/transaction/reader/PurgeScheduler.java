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
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.store.DueRecord;
import io.sealstore.transaction.store.RecordStore;
import java.util.ArrayList;
import java.util.Iterator;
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
    @Nullable Peer gateway;
    long deadlineNanos;

    /** The snapshot from which the store shows the result of the last request. */
    long resultPosition;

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
    long dueMillis = version1Scan.getDueMillis();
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
  }

  /** Sends the purges that are due. {@code state} must be readable and recent. */
  void continuePurges(ShardState state) {
    if (!isRoundDue) {
      return;
    }
    isRoundDue = false;
    List<Purge> purges = removeEndedPurges(state);
    if (!isPaused()) {
      addNewPurges(state, purges);
    }
    purges.forEach(purge -> sendPurge(state, purge));
  }

  private void addNewPurges(ShardState state, List<Purge> purges) {
    RecordStore store = state.getStore();
    int maxCount = Math.min(PURGES_PER_ROUND, MAX_OPEN_PURGE_COUNT - purgesByRequestId.size());
    long dueMillis = store.getLogTime().millis() - NANOSECONDS.toMillis(getReplicaDelayNanos());
    for (int count = purges.size(); count < maxCount && store.hasDueRecords(dueMillis); count++) {
      purges.add(new Purge(store.findDueMillis(), store.takeDueRecords(dueMillis, KEYS_PER_PURGE)));
    }
    if (purges.size() < maxCount) {
      purges.add(
          new Purge(dueMillis, version1Scan.findDueRecords(state, dueMillis, KEYS_PER_PURGE)));
    } else {
      backlogTimer.arm(BACKLOG_INTERVAL_NANOS);
    }
    purges.removeIf(purge -> purge.records.isEmpty());
  }

  /** Returns those that have records left, up to one round of them. */
  private List<Purge> removeEndedPurges(ShardState state) {
    List<Purge> incomplete = new ArrayList<>();
    long nowNanos = environment.getNanoTime();
    Iterator<Purge> purges = purgesByRequestId.values().iterator();
    while (purges.hasNext() && incomplete.size() < PURGES_PER_ROUND) {
      Purge purge = purges.next();
      if (state.getAppliedSnapshot() < purge.resultPosition && nowNanos < purge.deadlineNanos) {
        continue;
      }
      purges.remove();
      if (purge.resultPosition == UNANSWERED) {
        gateways.recordFailure(requireNonNull(purge.gateway));
      }
      int recordCount = purge.records.size();
      state.getStore().prefetchRecords(purge.records.stream().map(DueRecord::key).toList());
      purge.records.removeIf(record -> !state.getStore().isStored(record));
      purgedCounter.add(recordCount - purge.records.size());
      if (!purge.records.isEmpty()) {
        incomplete.add(purge);
      }
    }
    return incomplete;
  }

  /**
   * A record that a pin keeps present stays in the purge, for a later request. So does one whose
   * partition is still being loaded: a deferred write may have renewed it.
   */
  private void sendPurge(ShardState state, Purge purge) {
    LogTime time = state.getStore().getLogTime();
    List<Key> keys =
        purge.records.stream()
            .filter(record -> state.isResident(record.key().getPartitionHash()))
            .filter(record -> time.isExpired(record.version(), record.expiryMillis(), record::key))
            .map(DueRecord::key)
            .limit(KEYS_PER_PURGE)
            .toList();
    long requestId = environment.createRequestId();
    purge.gateway = keys.isEmpty() || isPaused() ? null : gateways.findGateway();
    purge.deadlineNanos = environment.getNanoTime() + Timing.MAX_LAG_NANOS;
    purge.resultPosition = purge.gateway == null ? 0 : UNANSWERED;
    purgesByRequestId.put(requestId, purge);
    if (purge.gateway != null) {
      purge.gateway.send(new PurgeRequest(requestId, state.getAppliedSnapshot(), keys));
    }
  }

  private void handleReply(CommitReply reply) {
    Purge purge = purgesByRequestId.get(reply.requestId());
    if (purge == null) {
      return;
    }
    purge.resultPosition = reply.outcome().position();
    if (reply.outcome().verdict() != Verdict.COMMITTED) {
      // For any replica but the first, the likely cause is that an earlier one purges too.
      pausePurges(getReplicaDelayNanos());
    }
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
