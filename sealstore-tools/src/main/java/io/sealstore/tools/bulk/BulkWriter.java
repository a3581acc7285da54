package io.sealstore.tools.bulk;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientPool;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.transaction.replay.RestoreFence;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Writes records in large transactions, several at a time. A key always uses the same queue, and a
 * queue has one transaction in flight, so the last write of a key wins. Each transaction conflicts
 * with later writes of its keys, so one that arrives after its writer has failed overwrites nothing
 * that followed.
 */
public final class BulkWriter implements AutoCloseable {
  private static final int QUEUE_COUNT = 16;
  private static final int THREAD_COUNT = 2;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int RECORD_OVERHEAD_BYTES = 64;
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** All queues share a rate quota, which can be one request per second. */
  private static final int MAX_ATTEMPT_COUNT_AT_RATE_QUOTA = 100;

  private static final Duration BACKOFF = Duration.ofMillis(100);
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)).withReadMode(ReadMode.BARRIER);

  private static final class WriteQueue {
    final AsyncSealstoreClient client;
    List<BulkRecord> records = new ArrayList<>();
    int sizeBytes;
    CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(true);

    WriteQueue(AsyncSealstoreClient client) {
      this.client = client;
    }
  }

  private final ClientPool pool;
  private final BiConsumer<List<BulkRecord>, Position> commitListener;
  private final List<WriteQueue> queues = new ArrayList<>();
  private final AtomicLong committedLogId = new AtomicLong(LogIds.NONE);

  /**
   * The value of the {@link RestoreFence} that each transaction requires, or 0 outside a restore.
   */
  private volatile long fenceValue;

  /**
   * Creates a writer for one thread.
   *
   * @param commitListener receives each committed batch, on any thread
   */
  public BulkWriter(ClientConfig config, BiConsumer<List<BulkRecord>, Position> commitListener) {
    this.pool = ClientPool.open(config, THREAD_COUNT);
    this.commitListener = commitListener;
    for (int index = 0; index < QUEUE_COUNT; index++) {
      queues.add(new WriteQueue(pool.createConnection().createClient()));
    }
  }

  /** Blocks while the record's queue is full, and throws the failure of an earlier commit. */
  public void addRecord(BulkRecord record) {
    WriteQueue queue = queues.get(Math.floorMod(record.key().getHash(), QUEUE_COUNT));
    queue.records.add(record);
    queue.sizeBytes +=
        RECORD_OVERHEAD_BYTES + record.key().getEncoded().length + record.value().length;
    if (queue.sizeBytes >= MAX_BATCH_BYTES) {
      startCommit(queue);
    }
  }

  /** The fence has {@code value}. It refuses reads, so the value of each counter is then added. */
  public void requireFence(long value) {
    fenceValue = value;
  }

  public long getFenceValue() {
    return fenceValue;
  }

  /** Commits the added records, and then sets the fence unless it is another restore's. */
  public Position changeFence(long newValue) {
    finishWrites();
    long delta = newValue - fenceValue;
    Position position =
        commitWithRetries(
            queues.getFirst().client,
            transaction -> {
              transaction.addToCounter(RestoreFence.COUNTER_NAME, delta, newValue, newValue);
              return CompletableFuture.completedFuture(true);
            });
    fenceValue = newValue;
    return position;
  }

  /** Throws if another restore has taken the fence over. */
  public void checkFence() {
    var _ = changeFence(fenceValue);
  }

  /** Returns when all added records are committed. */
  public void finishWrites() {
    queues.stream().filter(queue -> !queue.records.isEmpty()).forEach(this::startCommit);
    queues.forEach(queue -> queue.lastCommit.join());
  }

  @Override
  public void close() {
    pool.close();
  }

  private void startCommit(WriteQueue queue) {
    queue.lastCommit.join();
    List<BulkRecord> records = queue.records;
    queue.records = new ArrayList<>();
    queue.sizeBytes = 0;
    queue.lastCommit =
        CompletableFuture.runAsync(
            () ->
                commitListener.accept(
                    records,
                    commitWithRetries(
                        queue.client, transaction -> writeRecords(transaction, records))),
            Thread::startVirtualThread);
  }

  /** The client's retry budget suits interactive traffic; a bulk write should wait instead. */
  private Position commitWithRetries(
      AsyncSealstoreClient client, Function<AsyncTransaction, CompletableFuture<Boolean>> body) {
    for (int attempt = 1; ; attempt++) {
      try {
        return commitRecords(client, body);
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof NotAppliedException failure)) {
          throw e;
        }
        if (failure.getReason() == Reason.OUT_OF_BOUNDS
            && failure.getKey().equals(Optional.of(RestoreFence.COUNTER_NAME))) {
          throw new NotAppliedException(
              Reason.OUT_OF_BOUNDS,
              null,
              "another restore has replaced this one, or has finished first");
        }
        if (attempt >= getMaxAttemptCount(failure)) {
          throw e;
        }
        LockSupport.parkNanos(Math.min(attempt, MAX_ATTEMPT_COUNT) * BACKOFF.toNanos());
      }
    }
  }

  private static int getMaxAttemptCount(NotAppliedException failure) {
    if (failure.getReason() == Reason.QUOTA_EXCEEDED
        && String.valueOf(failure.getMessage()).contains(Refusal.RATE_QUOTA_DETAIL)) {
      return MAX_ATTEMPT_COUNT_AT_RATE_QUOTA;
    }
    return failure.getReason() == Reason.OVERLOADED ? MAX_ATTEMPT_COUNT : 1;
  }

  private Position commitRecords(
      AsyncSealstoreClient client, Function<AsyncTransaction, CompletableFuture<Boolean>> body) {
    TransactionResult<Boolean> result;
    do {
      result = client.runTransaction(OPTIONS, body::apply).join();
      checkLog(client.getLogId());
    } while (!result.value());
    return result.position();
  }

  /**
   * A client follows a restore or a forced failover, after which earlier batches can be missing.
   */
  private void checkLog(long logId) {
    long firstLogId = committedLogId.compareAndExchange(LogIds.NONE, logId);
    if (LogIds.areConflicting(firstLogId, logId)) {
      throw new CompletionException(
          new IllegalStateException(
              "the cluster was restored or has failed over, which can lose the earlier batches"));
    }
  }

  /** The result is false if a counter needs another transaction to reach its value. */
  private CompletableFuture<Boolean> writeRecords(
      AsyncTransaction transaction, List<BulkRecord> records) {
    putRecords(transaction, records);
    Map<Key, Long> counters = new LinkedHashMap<>();
    List<Key> conflictKeys = new ArrayList<>();
    for (BulkRecord record : records) {
      if (record.key().isCounter()) {
        counters.put(record.key().toCounterName(), record.getCounterValue());
      }
      conflictKeys.add(record.key());
    }
    // A fence refuses reads, and itself aborts a batch that arrives late.
    if (fenceValue == 0) {
      CompletableFuture<?> reads = transaction.addConflictKeys(conflictKeys);
      return setCounters(transaction, counters).thenCombine(reads, (isSet, _) -> isSet);
    }
    counters.forEach((name, value) -> transaction.addToCounter(name, value, Long.MIN_VALUE));
    transaction.addToCounter(RestoreFence.COUNTER_NAME, 0, fenceValue, fenceValue);
    return CompletableFuture.completedFuture(true);
  }

  private static void putRecords(WriteOperations writes, List<BulkRecord> records) {
    for (BulkRecord record : records) {
      if (record.isDelete()) {
        writes.delete(record.key());
      } else if (record.expiryMillis() != Mutation.NO_EXPIRY) {
        writes.put(record.key(), record.value(), Instant.ofEpochMilli(record.expiryMillis()));
      } else if (!record.key().isCounter()) {
        writes.put(record.key(), record.value());
      }
    }
  }

  private static CompletableFuture<Boolean> setCounters(
      AsyncTransaction transaction, Map<Key, Long> counters) {
    List<CompletableFuture<Boolean>> updates = new ArrayList<>();
    counters.forEach((name, value) ->
        updates.add(
            transaction
                .getCounter(name)
                .thenApply(current -> {
                  long delta = subtractSaturated(value, current);
                  transaction.addToCounter(name, delta, Long.MIN_VALUE);
                  return current + delta == value;
                })));
    return CompletableFuture.allOf(updates.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> updates.stream().allMatch(CompletableFuture::join));
  }

  private static long subtractSaturated(long minuend, long subtrahend) {
    BigInteger difference = BigInteger.valueOf(minuend).subtract(BigInteger.valueOf(subtrahend));
    if (difference.bitLength() < Long.SIZE) {
      return difference.longValue();
    }
    return difference.signum() > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
  }
}
