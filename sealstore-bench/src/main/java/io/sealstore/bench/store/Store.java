package io.sealstore.bench.store;

import io.sealstore.Key;
import io.sealstore.bench.trace.LatencyBudget;
import io.sealstore.client.IdempotencyKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A transactional store under test. */
public interface Store extends AutoCloseable {
  /** A connection, whose clients must be called on its event loop. */
  interface Connection {
    ScheduledExecutorService getEventLoop();

    /** Returns a client whose reads include its own commits. */
    Client createClient();
  }

  /** One independent user of the store. */
  interface Client {
    /** Runs {@code operation}, retrying conflicts, and reports its end on the event loop. */
    void runOperation(Operation operation);

    /** Runs an operation that writes nothing. Even its first attempt must see current values. */
    default void runReadOnly(Operation operation) {
      throw new UnsupportedOperationException("the store has no read-only transactions");
    }

    /** As {@link #runReadOnly}, on all values of the first read key's partition, in order. */
    default void scanPartition(Operation operation) {
      throw new UnsupportedOperationException("the store has no partition scans");
    }
  }

  /** The writes of one attempt. */
  interface Writes {
    void put(Key key, byte[] value);

    default void put(Key key, byte[] value, Duration timeToLive) {
      throw new UnsupportedOperationException("the store has no expiring records");
    }

    void delete(Key key);

    /** Declines the operation if the counter would fall below {@code minimum}. */
    default void addToCounter(Key key, long delta, long minimum) {
      throw new UnsupportedOperationException("the store has no bounded counters");
    }
  }

  /** How an operation ended. */
  enum Result {
    COMMITTED,
    /** Another call with the same idempotency key has committed. */
    DUPLICATE,
    /** The last attempt wrote nothing. */
    DECLINED,
    /** The store was overloaded, and nothing was applied. */
    REJECTED,
    /** The deadline passed, and nothing was applied. */
    TIMED_OUT,
    /** The writes may have been applied. */
    UNKNOWN
  }

  /** An interactive transaction: one round of reads, a decision in the client, and a commit. */
  interface Operation {
    List<Key> getReadKeys();

    /** Decides on the values of the read keys. It runs once per attempt. */
    void decide(List<Optional<byte[]>> values, Writes writes);

    /**
     * Returns, by read key, the leading bytes of the values on which {@link #decide} writes, or
     * nothing if they are unknown. They suffice as its input, so a store that can compare them on
     * the server needs no round trip for the reads.
     */
    default List<byte[]> listExpectedPrefixes() {
      return List.of();
    }

    /** Returns whether a store with priorities should prefer this operation under overload. */
    default boolean isUrgent() {
      return false;
    }

    default Optional<IdempotencyKey> getIdempotencyKey() {
      return Optional.empty();
    }

    void handleResult(Result result, int conflictCount);

    /** The store or {@link #decide} failed in a way that no fault explains. */
    void handleError(Throwable error);
  }

  /** What the servers have done between two calls of {@link #measureUsage}. */
  record Usage(long cpuMicros, long logRecordCount) {
    /** The value of a component that was lost with a server. */
    public static final long UNKNOWN = -1;
  }

  Connection createConnection();

  /** Returns whether operations send their {@link Operation#listExpectedPrefixes} as conditions. */
  default boolean isOneRoundTrip() {
    return false;
  }

  /** Visits every record of {@code table} on the calling thread. */
  void scanTable(String table, BiConsumer<Key, byte[]> visitor);

  /** Like {@link #scanTable}, in any order, and at one snapshot if the store has snapshots. */
  default void scanTables(List<String> tables, BiConsumer<Key, byte[]> visitor) {
    tables.forEach(table -> scanTable(table, visitor));
  }

  /** Returns the current value of a counter. */
  default long readCounter(Key key) {
    throw new UnsupportedOperationException("the store has no bounded counters");
  }

  /** Returns the usage since the previous call. */
  Usage measureUsage();

  /** Starts to sample where requests spend their time. The result stops that and returns it. */
  default Supplier<List<LatencyBudget>> startTracing() {
    return List::of;
  }

  @Override
  void close();
}
