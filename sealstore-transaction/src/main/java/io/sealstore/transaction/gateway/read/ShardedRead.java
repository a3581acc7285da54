package io.sealstore.transaction.gateway.read;

import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.transaction.gateway.admission.ClientCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A read of items, which are keys or conditions, in any number of shards and at one snapshot (rule
 * 8).
 */
abstract class ShardedRead<T> extends SnapshotRead {
  private static final int SEVERAL_SHARDS = -1;

  final ReadRouter.ReadOptions options;
  final List<T> items;

  ShardedRead(
      ReadContext context,
      ReadRouter.ReadOptions options,
      SnapshotSelector selector,
      List<T> items,
      Consumer<ClientMessage> onReply) {
    super(context, selector, onReply);
    this.options = options;
    this.items = items;
  }

  abstract Key getKey(T item);

  abstract ReaderMessage createMessage(
      long requestId, SnapshotSelector selector, List<T> shardItems);

  /** No part is a refusal. */
  abstract ClientMessage mergeParts(long snapshot, List<Part> parts);

  @Override
  final void sendRead(SnapshotSelector selector) {
    int shard = findCommonShard();
    if (shard != SEVERAL_SHARDS) {
      callShard(shard, selector, items, this);
    } else if (selector.mode() == Mode.EXACT) {
      new Split(selector).sendParts();
    } else {
      selectCommonSnapshot(selector);
    }
  }

  @Override
  final @Nullable ClientCall findClientCall() {
    return options.call();
  }

  private int findCommonShard() {
    if (items.isEmpty() || context.readers().getShardCount() == 1) {
      return context.readers().chooseAnyShard();
    }
    int shard = context.getShard(getKey(items.getFirst()));
    for (int index = 1; index < items.size(); index++) {
      if (context.getShard(getKey(items.get(index))) != shard) {
        return SEVERAL_SHARDS;
      }
    }
    return shard;
  }

  private void callShard(
      int shard, SnapshotSelector selector, List<T> shardItems, ReaderCall call) {
    long requestId = createRequestId();
    context
        .calls()
        .startCall(shard, requestId, createMessage(requestId, selector, shardItems), call);
  }

  private void selectCommonSnapshot(SnapshotSelector selector) {
    long snapshot =
        Math.max(
            context.readers().getNewestSnapshot(),
            Position.getSnapshotAt(Position.getOffset(selector.position())));
    if (selector.preferredPosition() <= snapshot) {
      new Split(selector.toExact(snapshot)).sendParts();
      return;
    }
    // The preferred position may never be released. A reader waits for it for a bounded time.
    long requestId = createRequestId();
    context
        .calls()
        .startCall(
            context.readers().chooseAnyShard(),
            requestId,
            new ShardRead(
                options.sessionId(),
                new ReadRequest(requestId, options.priority(), selector, List.of())),
            reply -> {
              if (reply instanceof ReadReply read) {
                new Split(selector.toExact(read.snapshot())).sendParts();
              } else {
                handleReply(reply);
              }
            });
  }

  /** The items of one shard. */
  final class Part extends ReaderCall {
    /** For each item of this part, its index in the whole read. */
    final IntArrayList indexes = new IntArrayList();

    private final Split split;
    private final List<T> shardItems = new ArrayList<>();
    private @Nullable ClientMessage reply;

    private Part(Split split) {
      this.split = split;
    }

    ClientMessage getReply() {
      return requireNonNull(reply);
    }

    @Override
    void handleReply(ClientMessage shardReply) {
      reply = shardReply;
      split.addReply(this);
    }

    @Override
    @Nullable ClientCall findClientCall() {
      return options.call();
    }
  }

  /** A read of several shards. It passes on the first refusal, or else the merged parts. */
  private final class Split {
    private final SnapshotSelector exact;
    private final List<Part> parts = new ArrayList<>();
    private int partCount;
    private boolean isFinished;

    Split(SnapshotSelector exact) {
      this.exact = exact;
    }

    void sendParts() {
      var partsByShard = new Int2ObjectHashMap<Part>();
      for (int index = 0; index < items.size(); index++) {
        T item = items.get(index);
        Part part =
            partsByShard.computeIfAbsent(context.getShard(getKey(item)), (int _) -> new Part(this));
        part.indexes.addInt(index);
        part.shardItems.add(item);
      }
      partCount = partsByShard.size();
      partsByShard.forEachInt((shard, part) -> callShard(shard, exact, part.shardItems, part));
    }

    void addReply(Part part) {
      if (isFinished) {
        return;
      }
      parts.add(part);
      if (part.reply instanceof Refusal refusal) {
        isFinished = true;
        handleReply(refusal);
      } else if (parts.size() == partCount) {
        isFinished = true;
        handleReply(mergeParts(exact.position(), parts));
      }
    }
  }
}
