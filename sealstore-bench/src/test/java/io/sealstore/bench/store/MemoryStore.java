package io.sealstore.bench.store;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A store that runs one transaction at a time, and that a test can make misbehave. */
public final class MemoryStore implements Store {
  /** Applies the writes of a transaction, in which an empty value is a delete. */
  public interface CommitPolicy {
    Result commitWrites(Map<Key, Optional<byte[]>> writes, Runnable applyWrites);
  }

  private final ScheduledExecutorService eventLoop = Executors.newSingleThreadScheduledExecutor();
  private final Map<Key, byte[]> records = new ConcurrentHashMap<>();

  /** The keys of the scanned partitions, in which no workload inserts or deletes. */
  private final Map<Long, List<Key>> partitions = new HashMap<>();

  private final Set<IdempotencyKey> usedKeys = new HashSet<>();
  private volatile boolean checksIdempotencyKeys = true;
  private volatile double lifetimeFactor = 1;
  private Runnable afterScan = () -> {};
  private final Map<Key, Long> counters = new HashMap<>();
  private volatile UnaryOperator<Map<Key, byte[]>> snapshotPolicy = UnaryOperator.identity();
  private volatile boolean checksBounds = true;
  private volatile CommitPolicy commitPolicy = MemoryStore::commitCorrectly;

  public static Result commitCorrectly(Map<Key, Optional<byte[]>> writes, Runnable applyWrites) {
    applyWrites.run();
    return Result.COMMITTED;
  }

  public void setCommitPolicy(CommitPolicy policy) {
    commitPolicy = policy;
  }

  /** Reports {@code reportedResult} for the first transaction whose writes are selected. */
  public void misreportFirstCommit(
      Predicate<Map<Key, Optional<byte[]>>> isSelected, boolean isApplied, Result reportedResult) {
    var isFirst = new AtomicBoolean(true);
    setCommitPolicy((writes, applyWrites) -> {
      if (!isSelected.test(writes) || !isFirst.getAndSet(false)) {
        return commitCorrectly(writes, applyWrites);
      }
      if (isApplied) {
        applyWrites.run();
      }
      return reportedResult;
    });
  }

  /** Makes read-only operations see the result of {@code policy} instead of the records. */
  public void setSnapshotPolicy(UnaryOperator<Map<Key, byte[]>> policy) {
    snapshotPolicy = policy;
  }

  public void ignoreIdempotencyKeys() {
    checksIdempotencyKeys = false;
  }

  /** Makes records expire after {@code factor} times their time to live. */
  public void setLifetimeFactor(double factor) {
    lifetimeFactor = factor;
  }

  public void ignoreCounterBounds() {
    checksBounds = false;
  }

  /** Returns the records, which may be changed while no transaction runs. */
  public Map<Key, byte[]> getRecords() {
    return records;
  }

  @Override
  public Connection createConnection() {
    return new Connection() {
      @Override
      public ScheduledExecutorService getEventLoop() {
        return eventLoop;
      }

      @Override
      public Client createClient() {
        return new Client() {
          @Override
          public void runOperation(Operation operation) {
            eventLoop.execute(() -> runAttempt(operation, operation.getReadKeys(), records));
          }

          @Override
          public void runReadOnly(Operation operation) {
            eventLoop.execute(() ->
                runAttempt(operation, operation.getReadKeys(), snapshotPolicy.apply(records)));
          }

          @Override
          public void scanPartition(Operation operation) {
            eventLoop.execute(() ->
                runAttempt(
                    operation,
                    listPartition(operation.getReadKeys().getFirst()),
                    snapshotPolicy.apply(records)));
          }
        };
      }
    };
  }

  @Override
  public void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
    scanTables(List.of(table), visitor);
  }

  @Override
  public void scanTables(List<String> tables, BiConsumer<Key, byte[]> visitor) {
    // The expiries that are due run first.
    CompletableFuture.runAsync(() -> {}, eventLoop).join();
    records.forEach((key, value) -> {
      if (tables.contains(key.getTable())) {
        visitor.accept(key, value);
      }
    });
    afterScan.run();
  }

  /** Lets {@code action} write after each scan, like another application. */
  public void setActionAfterScan(Runnable action) {
    afterScan = action;
  }

  @Override
  public long readCounter(Key key) {
    return counters.getOrDefault(key, 0L);
  }

  @Override
  public Usage measureUsage() {
    return new Usage(0, 0);
  }

  @Override
  public void close() {
    eventLoop.shutdownNow();
  }

  private List<Key> listPartition(Key member) {
    return partitions.computeIfAbsent(
        member.getPartitionHash(),
        hash ->
            records.keySet().stream()
                .filter(key -> key.getPartitionHash() == hash)
                .sorted()
                .toList());
  }

  private void runAttempt(Operation operation, List<Key> keys, Map<Key, byte[]> snapshot) {
    try {
      if (checksIdempotencyKeys
          && operation.getIdempotencyKey().filter(usedKeys::contains).isPresent()) {
        operation.handleResult(Result.DUPLICATE, 0);
        return;
      }
      var lifetimeNanos = new AtomicLong();
      List<Optional<byte[]>> values =
          keys.stream().map(key -> Optional.ofNullable(snapshot.get(key))).toList();
      Map<Key, Long> sums = new HashMap<>();
      var isOutOfBounds = new AtomicBoolean();
      Map<Key, Optional<byte[]>> writes = new LinkedHashMap<>();
      operation.decide(
          values,
          new Writes() {
            @Override
            public void put(Key key, byte[] value) {
              writes.put(key, Optional.of(value));
            }

            @Override
            public void put(Key key, byte[] value, Duration timeToLive) {
              put(key, value);
              lifetimeNanos.set(timeToLive.toNanos());
            }

            @Override
            public void delete(Key key) {
              writes.put(key, Optional.empty());
            }

            @Override
            public void addToCounter(Key key, long delta, long minimum) {
              sums.put(key, readCounter(key) + delta);
              isOutOfBounds.set(checksBounds && readCounter(key) + delta < minimum);
            }
          });
      Runnable applyWrites =
          () -> {
            writes.forEach((key, value) -> records.compute(key, (_, _) -> value.orElse(null)));
            counters.putAll(sums);
            operation.getIdempotencyKey().ifPresent(usedKeys::add);
            if (lifetimeNanos.get() > 0) {
              scheduleExpiry(writes, (long) (lifetimeFactor * lifetimeNanos.doubleValue()));
            }
          };
      operation.handleResult(
          writes.isEmpty() || isOutOfBounds.get()
              ? Result.DECLINED
              : commitPolicy.commitWrites(writes, applyWrites),
          0);
    } catch (RuntimeException error) {
      operation.handleError(error);
    }
  }

  /** Removes the values of {@code writes} that no later transaction has replaced. */
  private void scheduleExpiry(Map<Key, Optional<byte[]>> writes, long delayNanos) {
    var _ =
        eventLoop.schedule(
            () -> writes.forEach((key, value) -> records.remove(key, value.orElseThrow())),
            delayNanos,
            TimeUnit.NANOSECONDS);
  }
}
