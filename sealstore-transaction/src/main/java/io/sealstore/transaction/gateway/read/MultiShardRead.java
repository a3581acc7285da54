package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Splits a read by shard and merges the replies in the order of its keys. */
final class MultiShardRead {
  /** Keeps the merged reply within a frame, however many shards contribute. */
  private static final int MAX_REPLY_BYTES = 4 << 20;

  /** Reads keys of one shard. */
  interface ShardReader {
    void readShard(int shard, List<Key> keys, Consumer<ClientMessage> onReply);
  }

  private final List<Key> keys;
  private final int[] shards;
  private final BitSet distinctShards = new BitSet();
  private final VersionedValue[] values;
  private final Consumer<ClientMessage> onReply;
  private int missingReplyCount;
  private long valueBytes;
  private ReadTime time = ReadTime.NONE;

  MultiShardRead(List<Key> keys, ToIntFunction<Key> shardGetter, Consumer<ClientMessage> onReply) {
    this.keys = keys;
    this.shards = new int[keys.size()];
    this.values = new VersionedValue[keys.size()];
    this.onReply = onReply;
    for (int index = 0; index < shards.length; index++) {
      shards[index] = shardGetter.applyAsInt(keys.get(index));
      distinctShards.set(shards[index]);
    }
    this.missingReplyCount = distinctShards.cardinality();
  }

  void startReads(ShardReader reader) {
    for (int next = distinctShards.nextSetBit(0);
        next >= 0;
        next = distinctShards.nextSetBit(next + 1)) {
      int shard = next;
      List<Key> shardKeys = new ArrayList<>();
      for (int index = 0; index < shards.length; index++) {
        if (shards[index] == shard) {
          shardKeys.add(keys.get(index));
        }
      }
      reader.readShard(shard, shardKeys, reply -> handleShardReply(shard, reply));
    }
  }

  private void handleShardReply(int shard, ClientMessage reply) {
    if (missingReplyCount == 0) {
      return; // Another shard has refused.
    }
    if (!(reply instanceof ReadReply read)) {
      missingReplyCount = 0;
      onReply.accept(reply);
      return;
    }
    time = time.mergeTime(read.time());
    int replyIndex = 0;
    for (int index = 0; index < shards.length; index++) {
      if (shards[index] == shard) {
        VersionedValue value = read.values().get(replyIndex++);
        values[index] = valueBytes < MAX_REPLY_BYTES ? value : VersionedValue.OMITTED;
        valueBytes += value.value().length;
      }
    }
    if (--missingReplyCount == 0) {
      onReply.accept(new ReadReply(0, read.snapshot(), Arrays.asList(values), time));
    }
  }
}
