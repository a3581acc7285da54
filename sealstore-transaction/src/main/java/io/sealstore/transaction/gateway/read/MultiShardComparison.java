package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.ReadTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.agrona.collections.IntArrayList;

/** Splits conditions by shard and merges the mismatches in the order of the conditions. */
final class MultiShardComparison {
  /** Compares conditions of one shard. */
  interface ShardComparer {
    void compareShard(int shard, List<Condition> conditions, Consumer<ClientMessage> onReply);
  }

  private final List<Condition> conditions;
  private final int[] shards;
  private final BitSet distinctShards = new BitSet();
  private final List<Mismatch> mismatches = new ArrayList<>();
  private final Consumer<ClientMessage> onReply;
  private int missingReplyCount;
  private ReadTime time = ReadTime.NONE;

  MultiShardComparison(
      List<Condition> conditions, ToIntFunction<Key> shardGetter, Consumer<ClientMessage> onReply) {
    this.conditions = conditions;
    this.shards = new int[conditions.size()];
    this.onReply = onReply;
    for (int index = 0; index < shards.length; index++) {
      shards[index] = shardGetter.applyAsInt(conditions.get(index).key());
      distinctShards.set(shards[index]);
    }
    this.missingReplyCount = distinctShards.cardinality();
  }

  void startComparisons(ShardComparer comparer) {
    for (int shard = distinctShards.nextSetBit(0);
        shard >= 0;
        shard = distinctShards.nextSetBit(shard + 1)) {
      List<Condition> shardConditions = new ArrayList<>();
      IntArrayList indexes = new IntArrayList();
      for (int index = 0; index < shards.length; index++) {
        if (shards[index] == shard) {
          shardConditions.add(conditions.get(index));
          indexes.addInt(index);
        }
      }
      comparer.compareShard(shard, shardConditions, reply -> handleShardReply(indexes, reply));
    }
  }

  private void handleShardReply(IntArrayList indexes, ClientMessage reply) {
    if (missingReplyCount == 0) {
      return; // Another shard has refused.
    }
    if (!(reply instanceof CompareReply comparison)) {
      missingReplyCount = 0;
      onReply.accept(reply);
      return;
    }
    time = time.mergeTime(comparison.time());
    for (Mismatch mismatch : comparison.mismatches()) {
      mismatches.add(mismatch.withIndex(indexes.getInt(mismatch.index())));
    }
    if (--missingReplyCount == 0) {
      mismatches.sort(Comparator.comparingInt(Mismatch::index));
      onReply.accept(new CompareReply(0, comparison.snapshot(), mismatches, time));
    }
  }
}
