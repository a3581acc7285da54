package io.sealstore.transaction.reader;

import static io.sealstore.transaction.reader.ReadExecutor.PREFETCH_KEY_COUNT;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import io.sealstore.transaction.store.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Point reads and comparisons that run together, so that their cache misses overlap. */
final class ReadBatch {
  private final List<Waiter<ReadQuery>> waiters = new ArrayList<>();
  private final List<Key> keys = new ArrayList<>();
  private final List<@Nullable ClientMessage> replies = new ArrayList<>();

  /** Returns false for a request of another kind, a read of too many keys, or a partial one. */
  boolean tryAddRequest(Waiter<ReadQuery> waiter) {
    if (!waiter.request.skippedIndexes().isEmpty()) {
      return false;
    }
    ClientMessage request = waiter.request.request();
    if (request instanceof ReadRequest read && read.keys().size() <= PREFETCH_KEY_COUNT) {
      for (int index = 0; index < read.keys().size(); index++) {
        keys.add(read.keys().get(index));
      }
    } else if (request instanceof CompareQuery compare) {
      for (int index = 0;
          index < Math.min(compare.conditions().size(), PREFETCH_KEY_COUNT);
          index++) {
        keys.add(compare.conditions().get(index).key());
      }
    } else {
      return false;
    }
    waiters.add(waiter);
    return true;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  boolean isFull() {
    return keys.size() >= PREFETCH_KEY_COUNT;
  }

  int getKeyCount() {
    return keys.size();
  }

  void forEachRequest(Consumer<Waiter<ReadQuery>> visitor) {
    waiters.forEach(visitor);
  }

  ReadBatch executeRequests(
      RecordStore store, Function<ReadQuery, @Nullable ClientMessage> executor) {
    store.prefetchRecords(keys);
    for (int index = 0; index < waiters.size(); index++) {
      replies.add(executor.apply(waiters.get(index).request));
    }
    return this;
  }

  void forEachResult(BiConsumer<Waiter<ReadQuery>, @Nullable ClientMessage> handler) {
    for (int index = 0; index < waiters.size(); index++) {
      handler.accept(waiters.get(index), replies.get(index));
    }
  }
}
