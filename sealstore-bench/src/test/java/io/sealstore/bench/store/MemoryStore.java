package io.sealstore.bench.store;

import io.sealstore.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;

/** A store that runs one transaction at a time, and that a test can make misbehave. */
public final class MemoryStore implements Store {
  /** Applies the writes of a transaction, in which an empty value is a delete. */
  public interface CommitPolicy {
    Result commitWrites(Map<Key, Optional<byte[]>> writes, Runnable applyWrites);
  }

  private final ScheduledExecutorService eventLoop = Executors.newSingleThreadScheduledExecutor();
  private final Map<Key, byte[]> records = new HashMap<>();
  private volatile CommitPolicy commitPolicy = MemoryStore::commitCorrectly;

  public static Result commitCorrectly(Map<Key, Optional<byte[]>> writes, Runnable applyWrites) {
    applyWrites.run();
    return Result.COMMITTED;
  }

  public void setCommitPolicy(CommitPolicy policy) {
    commitPolicy = policy;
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
        return operation -> eventLoop.execute(() -> runOperation(operation));
      }
    };
  }

  @Override
  public void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
    records.forEach((key, value) -> {
      if (key.getTable().equals(table)) {
        visitor.accept(key, value);
      }
    });
  }

  @Override
  public Usage measureUsage() {
    return new Usage(0, 0);
  }

  @Override
  public void close() {
    eventLoop.shutdownNow();
  }

  private void runOperation(Operation operation) {
    try {
      List<Optional<byte[]>> values =
          operation.getReadKeys().stream()
              .map(key -> Optional.ofNullable(records.get(key)))
              .toList();
      Map<Key, Optional<byte[]>> writes = new LinkedHashMap<>();
      operation.decide(
          values,
          new Writes() {
            @Override
            public void put(Key key, byte[] value) {
              writes.put(key, Optional.of(value));
            }

            @Override
            public void delete(Key key) {
              writes.put(key, Optional.empty());
            }
          });
      Runnable applyWrites =
          () -> writes.forEach((key, value) -> records.compute(key, (_, _) -> value.orElse(null)));
      operation.handleResult(
          writes.isEmpty() ? Result.DECLINED : commitPolicy.commitWrites(writes, applyWrites), 0);
    } catch (RuntimeException error) {
      operation.handleError(error);
    }
  }
}
