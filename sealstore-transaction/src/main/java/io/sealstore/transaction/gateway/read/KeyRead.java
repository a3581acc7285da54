package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.storage.EntryMerger.Part;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads keys. A fresh read of a few keys goes to the readers when its barrier's round starts. If
 * the sequencer shows that none of them was written after that <b>early reply</b>'s snapshot, its
 * values are also those of the barrier's snapshot (rule 7). Otherwise the read runs again.
 */
final class KeyRead extends ShardedRead<Key> {
  /** With more keys, a write or a collision would too often waste the early read. */
  private static final int MAX_EARLY_KEY_COUNT = 16;

  /** Keeps a merged reply within a frame, however many shards contribute. */
  private static final int MAX_REPLY_BYTES = 4 << 20;

  private static final long NO_OFFSET = -1;

  private boolean hasEarlyRead;
  private boolean hasCheckedEarlyReply;
  private @Nullable ClientMessage earlyReply;
  private long barrierOffset = NO_OFFSET;
  private long lastWriteOffset;
  private long maxStampMillis;

  KeyRead(
      ReadContext context,
      ReadRouter.ReadOptions options,
      SnapshotSelector selector,
      List<Key> keys,
      Consumer<ClientMessage> onReply) {
    super(context, options, selector, keys, onReply);
  }

  @Override
  public List<Key> getKeys() {
    return items.size() <= MAX_EARLY_KEY_COUNT ? items : List.of();
  }

  @Override
  public void handleKeysSent() {
    if (!hasEarlyRead) {
      hasEarlyRead = true;
      sendFreshRead();
    }
  }

  @Override
  public void handleBarrier(long offset, long lastWriteOffset, long maxStampMillis) {
    if (!hasEarlyRead) {
      super.handleBarrier(offset, lastWriteOffset, maxStampMillis);
      return;
    }
    acceptBarrier(offset);
    this.barrierOffset = offset;
    this.lastWriteOffset = lastWriteOffset;
    this.maxStampMillis = maxStampMillis;
    if (earlyReply != null) {
      checkEarlyReply(earlyReply);
    }
  }

  @Override
  void handleReply(ClientMessage reply) {
    if (!hasEarlyRead || hasCheckedEarlyReply) {
      super.handleReply(reply);
    } else if (barrierOffset == NO_OFFSET) {
      earlyReply = reply;
    } else {
      checkEarlyReply(reply);
    }
  }

  @Override
  Key getKey(Key key) {
    return key;
  }

  @Override
  ReaderMessage createMessage(long requestId, SnapshotSelector selector, List<Key> keys) {
    return new ShardRead(
        options.sessionId(), new ReadRequest(requestId, options.priority(), selector, keys));
  }

  @Override
  ClientMessage mergeParts(long snapshot, List<Part> parts) {
    var values = new VersionedValue[items.size()];
    long valueBytes = 0;
    ReadTime time = ReadTime.NONE;
    for (Part part : parts) {
      var read = (ReadReply) part.getReply();
      time = time.mergeTime(read.time());
      int replyIndex = 0;
      for (VersionedValue value : read.values()) {
        values[part.indexes.getInt(replyIndex++)] =
            valueBytes < MAX_REPLY_BYTES ? value : VersionedValue.OMITTED;
        valueBytes += value.value().length;
      }
    }
    return new ReadReply(0, snapshot, Arrays.asList(values), time);
  }

  private void checkEarlyReply(ClientMessage reply) {
    hasCheckedEarlyReply = true;
    if (reply instanceof ReadReply read && isCurrent(read)) {
      long snapshot = Math.max(read.snapshot(), Position.getSnapshotAt(barrierOffset));
      super.handleReply(new ReadReply(0, snapshot, read.values(), read.time()));
    } else if (reply instanceof Refusal refusal && isIndependentOfSnapshot(refusal)) {
      super.handleReply(refusal);
    } else {
      context.repeatedReadCount().increment();
      sendFreshRead();
    }
  }

  /**
   * A record can expire or be purged without a write that the sequencer sees. One that only a pin
   * keeps ends with the pin.
   */
  private boolean isCurrent(ReadReply read) {
    ReadTime time = read.time();
    boolean mayHaveExpired =
        time.earliestExpiryMillis() != Validity.NEVER
            && time.earliestExpiryMillis() <= Math.max(time.logTimeMillis(), maxStampMillis);
    boolean dependsOnTime = mayHaveExpired || time.hasUnpurgedRecord();
    return read.snapshot()
        >= Position.getSnapshotAt(dependsOnTime ? barrierOffset : lastWriteOffset);
  }

  private static boolean isIndependentOfSnapshot(Refusal refusal) {
    return refusal.reason() == Refusal.Reason.OVERLOADED
        || refusal.reason() == Refusal.Reason.UNAVAILABLE;
  }
}
