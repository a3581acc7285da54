package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.time.ClusterClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Deletes the expired records of a shard, as a client of a gateway (rule 13). Each transaction
 * reads the keys that it deletes, so replay aborts it if one was written after the sweep saw it.
 */
final class ExpirySweeper {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** The timeout of a round, and how much later each replica of a shard acts than the previous. */
  private static final long TIMEOUT_MILLIS = 1000;

  /** Bounds the pause of a round to about a millisecond. */
  private static final int MAX_KEYS_PER_ROUND = 2048;

  /** A concurrent write of one key delays the others of its transaction by a round. */
  private static final int MAX_KEYS_PER_TRANSACTION = 128;

  private final NodeContext context;
  private final Environment environment;
  private final Shard shard;
  private final ClusterClock clock;
  private final Version1IdempotencyScan version1Scan;
  private final Metrics.Counter expiredCounter;
  private final long clientId;

  /** The number of keys in each unanswered transaction of the round. */
  private final Map<Long, Integer> keyCountsByRequestId = new HashMap<>();

  private Map<Key, Long> roundRecords = Map.of();
  private long roundMillis;
  private long roundSequence;
  private long roundDeadlineNanos;
  private long roundPosition;
  private int gatewayIndex;
  private boolean isRoundRunning;
  private boolean hasRoundFailed;
  private boolean isCheckDue;

  ExpirySweeper(NodeContext context, Shard shard) {
    this.context = context;
    this.environment = context.environment();
    this.shard = shard;
    this.clock = new ClusterClock(context);
    this.version1Scan = new Version1IdempotencyScan(shard.buckets());
    this.expiredCounter =
        environment
            .getMetrics()
            .getCounter("reader_expired_records", "Records that this reader's sweeps deleted");
    this.clientId = environment.getRandom().nextLong();
    this.gatewayIndex = shard.index();
    environment.addMessageHandler(CommitReply.class, (_, reply) -> handleReply(reply));
    environment.addMessageHandler(
        Refusal.class,
        (_, refusal) -> hasRoundFailed |= keyCountsByRequestId.remove(refusal.requestId()) != null);
    environment.scheduleRepeatedly(CHECK_INTERVAL_NANOS, () -> isCheckDue = true);
  }

  /** Advances the sweep of {@code state}, which must be readable and recent. */
  void continueSweep(ShardState state) {
    if (isRoundRunning) {
      // A round that began before its predecessor is applied here would repeat its keys.
      boolean isApplied =
          keyCountsByRequestId.isEmpty() && state.getAppliedSnapshot() >= roundPosition;
      if (isApplied || environment.getNanoTime() >= roundDeadlineNanos) {
        finishRound(state.getStore());
      }
    }
    if (!isRoundRunning && isCheckDue) {
      startRound(state);
    }
  }

  private void startRound(ShardState state) {
    RecordStore store = state.getStore();
    roundMillis = clock.getEarliestMillis() - getReplicaIndex() * TIMEOUT_MILLIS;
    roundRecords = store.takeExpiredRecords(roundMillis, MAX_KEYS_PER_ROUND);
    List<Key> keys = new ArrayList<>(roundRecords.keySet());
    isCheckDue = false;
    if (store.hasDueExpiry(roundMillis) && keys.isEmpty()) {
      environment.schedule(0, () -> isCheckDue = true);
    } else {
      keys.addAll(version1Scan.findExpiredKeys(store, state.getAppliedSnapshot(), roundMillis));
    }
    if (!keys.isEmpty()) {
      isRoundRunning = true;
      hasRoundFailed = false;
      roundSequence++;
      roundPosition = 0;
      roundDeadlineNanos = environment.getNanoTime() + MILLISECONDS.toNanos(TIMEOUT_MILLIS);
      for (int start = 0; start < keys.size(); start += MAX_KEYS_PER_TRANSACTION) {
        sendTransaction(
            new TransactionId(clientId, start / MAX_KEYS_PER_TRANSACTION, roundSequence),
            state.getAppliedSnapshot(),
            keys.subList(start, Math.min(keys.size(), start + MAX_KEYS_PER_TRANSACTION)));
      }
    }
  }

  private void sendTransaction(TransactionId id, long snapshot, List<Key> keys) {
    var reads = new ReadSet(keys.stream().mapToLong(Key::getHash).toArray(), List.of());
    List<Mutation> deletes = keys.stream().map(Mutation::ofExpiry).toList();
    var transaction = new TransactionRecord(id, snapshot, snapshot, reads, deletes, List.of());
    long requestId = environment.createRequestId();
    keyCountsByRequestId.put(requestId, keys.size());
    List<String> gatewayIds = context.getTopology().getNodeIds(Role.GATEWAY);
    environment
        .getPeer(gatewayIds.get(Math.floorMod(gatewayIndex, gatewayIds.size())))
        .send(
            new CommitRequest(
                requestId,
                Priority.NORMAL,
                /* isResubmission= */ false,
                transaction,
                List.of(),
                Contention.NONE,
                RetryRead.NONE));
  }

  private void handleReply(CommitReply reply) {
    Integer keyCount = keyCountsByRequestId.remove(reply.requestId());
    if (keyCount != null && reply.outcome().verdict() == Verdict.COMMITTED) {
      expiredCounter.add(keyCount);
      roundPosition = Math.max(roundPosition, reply.outcome().position());
    }
  }

  /** The next round starts at once only if this one made progress and left due records. */
  private void finishRound(RecordStore store) {
    roundRecords.forEach(store::requeueExpiry);
    if (hasRoundFailed || !keyCountsByRequestId.isEmpty()) {
      gatewayIndex++;
    }
    isCheckDue |= roundPosition != 0 && store.hasDueExpiry(roundMillis);
    keyCountsByRequestId.clear();
    roundRecords = Map.of();
    isRoundRunning = false;
  }

  private int getReplicaIndex() {
    return Math.max(
        0,
        context.getTopology().getNodes(Role.READER).stream()
            .filter(node -> node.shard() == shard.index())
            .map(Topology.Node::id)
            .toList()
            .indexOf(environment.getSelf().nodeId()));
  }
}
