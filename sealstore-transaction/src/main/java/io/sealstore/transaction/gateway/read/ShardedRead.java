package io.sealstore.transaction.gateway.read;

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
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/**
 * A read of items, which are keys or conditions, in any number of shards and at one snapshot (rule
 * 8).
 */
abstract class ShardedRead<T> extends SnapshotRead {
  /** The reply of one shard, and for each of its items the index in the whole read. */
  record Part(IntArrayList indexes, ClientMessage reply) {}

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
  final void sendRead(SnapshotSelector selector, Consumer<ClientMessage> onReply) {
    int shard = findCommonShard();
    if (shard != SEVERAL_SHARDS) {
      callShard(shard, selector, items, onReply);
    } else if (selector.mode() == Mode.EXACT) {
      splitRead(selector, onReply);
    } else {
      selectCommonSnapshot(selector, onReply);
    }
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
      int shard, SnapshotSelector selector, List<T> shardItems, Consumer<ClientMessage> onReply) {
    long requestId = createRequestId();
    context
        .calls()
        .startCall(shard, requestId, createMessage(requestId, selector, shardItems), onReply);
  }

  private void selectCommonSnapshot(SnapshotSelector selector, Consumer<ClientMessage> onReply) {
    long snapshot =
        Math.max(
            context.readers().getNewestSnapshot(),
            Position.getSnapshotAt(Position.getOffset(selector.position())));
    if (selector.preferredPosition() <= snapshot) {
      splitRead(selector.toExact(snapshot), onReply);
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
                splitRead(selector.toExact(read.snapshot()), onReply);
              } else {
                onReply.accept(reply);
              }
            });
  }

  private void splitRead(SnapshotSelector exact, Consumer<ClientMessage> onReply) {
    SortedMap<Integer, IntArrayList> indexesByShard = new TreeMap<>();
    for (int index = 0; index < items.size(); index++) {
      indexesByShard
          .computeIfAbsent(context.getShard(getKey(items.get(index))), _ -> new IntArrayList())
          .addInt(index);
    }
    var collector = new PartCollector(indexesByShard.size(), exact.position(), onReply);
    indexesByShard.forEach((shard, indexes) -> {
      List<T> shardItems = new ArrayList<>(indexes.size());
      indexes.forEachInt(index -> shardItems.add(items.get(index)));
      callShard(shard, exact, shardItems, reply -> collector.addPart(new Part(indexes, reply)));
    });
  }

  /** Passes on the first refusal, or else the merged parts. */
  private final class PartCollector {
    private final int partCount;
    private final long snapshot;
    private final Consumer<ClientMessage> onReply;
    private final List<Part> parts = new ArrayList<>();
    private boolean isFinished;

    PartCollector(int partCount, long snapshot, Consumer<ClientMessage> onReply) {
      this.partCount = partCount;
      this.snapshot = snapshot;
      this.onReply = onReply;
    }

    void addPart(Part part) {
      if (isFinished) {
        return;
      }
      parts.add(part);
      if (part.reply() instanceof Refusal) {
        isFinished = true;
        onReply.accept(part.reply());
      } else if (parts.size() == partCount) {
        isFinished = true;
        onReply.accept(mergeParts(snapshot, parts));
      }
    }
  }
}
