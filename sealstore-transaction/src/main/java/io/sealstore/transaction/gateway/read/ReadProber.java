package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.log.IdlePeriod;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Priority;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Reads an absent key after a read barrier, on the path of a client's read. That needs the
 * sequencer, a quorum of replicas and a current reader, and is the same work on every gateway. The
 * shards take turns, and one that has not answered is probed on every tick.
 */
public final class ReadProber {
  /** A stall that exceeds every timeout, and can still grow without an overflow. */
  public static final long NEVER_ANSWERED_NANOS = Long.MAX_VALUE / 2;

  private static final ReadRouter.ReadOptions OPTIONS =
      new ReadRouter.ReadOptions(/* sessionId= */ 0, Priority.NORMAL);

  /** Bounds the probes that wait in an outage. */
  private static final int MAX_PENDING_PROBES = 64;

  private static final class Shard {
    final Key key;
    int pendingCount;
    boolean isAwaitingReply = true;
    long stallNanos;

    Shard(Key key, long stallNanos) {
      this.key = key;
      this.stallNanos = stallNanos;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final ReadRouter router;
  private final LongConsumer latencyListener;
  private final IdlePeriod idlePeriod;
  private List<Shard> shards;
  private int nextShardIndex;
  private long lastTickNanos;

  /** Every shard counts as stalled until it has answered once. */
  public ReadProber(NodeContext context, ReadRouter router, LongConsumer latencyListener) {
    this.context = context;
    this.environment = context.environment();
    this.router = router;
    this.idlePeriod = new IdlePeriod(context);
    this.latencyListener = latencyListener;
    this.shards = createShards(NEVER_ANSWERED_NANOS);
  }

  /** Returns for how long some shard has answered none of its probes. */
  public long getStallNanos() {
    return shards.stream().mapToLong(shard -> shard.stallNanos).max().orElse(0);
  }

  /** Returns for how long every shard has answered none of its probes. */
  public long getTotalStallNanos() {
    return shards.stream().mapToLong(shard -> shard.stallNanos).min().orElse(0);
  }

  /** Sends this tick's probes after {@code delayNanos}. A late timer adds to their latency. */
  public void advanceTime(long tickNanos, long delayNanos, boolean probesAllShards) {
    if (shards.size() != context.getTopology().shardCount()) {
      shards = createShards(getStallNanos());
    }
    for (Shard shard : shards) {
      shard.stallNanos += shard.isAwaitingReply ? tickNanos - lastTickNanos : 0;
    }
    lastTickNanos = tickNanos;
    long dueNanos = environment.getNanoTime() + delayNanos;
    environment.schedule(delayNanos, () -> sendProbes(dueNanos, probesAllShards));
  }

  private void sendProbes(long dueNanos, boolean probesAllShards) {
    boolean isDue = idlePeriod.pollDue();
    nextShardIndex = (nextShardIndex + (isDue ? 1 : 0)) % shards.size();
    for (int index = 0; index < shards.size(); index++) {
      Shard shard = shards.get(index);
      boolean isTurn = isDue && index == nextShardIndex;
      if ((isTurn || probesAllShards || shard.isAwaitingReply)
          && shard.pendingCount < MAX_PENDING_PROBES) {
        shard.pendingCount++;
        shard.isAwaitingReply = true;
        router.routeProbe(
            OPTIONS,
            shard.key,
            reply -> {
              if (recordReply(shard, reply) && isTurn) {
                latencyListener.accept(environment.getNanoTime() - dueNanos);
              }
            });
      }
    }
  }

  /** Returns whether the probe has completed. An overloaded reader is a reachable one. */
  private static boolean recordReply(Shard shard, ClientMessage reply) {
    shard.pendingCount--;
    if (reply instanceof Refusal refusal && refusal.reason() == Refusal.Reason.UNAVAILABLE) {
      return false;
    }
    shard.stallNanos = 0;
    shard.isAwaitingReply = shard.pendingCount > 0;
    return true;
  }

  private List<Shard> createShards(long stallNanos) {
    int shardCount = context.getTopology().shardCount();
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> new Shard(findKey(BucketRange.ofShard(shard, shardCount)), stallNanos))
        .toList();
  }

  private static Key findKey(BucketRange buckets) {
    for (int index = 0; ; index++) {
      Key key = Key.of("sealstore-probe", Integer.toString(index));
      if (buckets.contains(BucketRange.getBucket(key.getPartitionHash()))) {
        return key;
      }
    }
  }
}
