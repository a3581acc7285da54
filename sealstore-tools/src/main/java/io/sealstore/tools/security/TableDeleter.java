package io.sealstore.tools.security;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.CounterValue;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.SnapshotClient.CounterTablePage;
import io.sealstore.client.SnapshotClient.TableCursor;
import io.sealstore.client.SnapshotClient.TablePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.tools.security.TablePager.Page;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Deletes the records and counters of one table, in many transactions. */
final class TableDeleter implements AutoCloseable {
  /** The largest keys of one transaction stay below its size limit. */
  private static final int BATCH_SIZE = 2048;

  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1));

  private final SealstoreClient client;
  private final String table;
  private final ClientPool pool;
  private final ClientConnection connection;
  private final SnapshotClient pageClient;
  private long deletedCount;

  TableDeleter(ClientConfig config, SealstoreClient client, String table) {
    this.client = client;
    this.table = table;
    this.pool = ClientPool.open(config, /* threadCount= */ 1);
    this.connection = pool.createConnection();
    this.pageClient = SnapshotClient.of(connection.createClient());
  }

  boolean isEmpty() {
    return TablePager.visitPages(this::readRecords, List::isEmpty)
        && TablePager.visitPages(this::readCounters, List::isEmpty);
  }

  long getDeletedCount() {
    return deletedCount;
  }

  /**
   * Returns whether the table was empty afterwards. Each transaction requires {@code precondition},
   * and the call ends when that fails.
   *
   * @param isCountedAsEmpty saves a second scan, which may load the evicted records of other tables
   */
  boolean tryDeleteAll(Precondition precondition, BooleanSupplier isCountedAsEmpty) {
    try {
      return TablePager.visitPages(
              this::readRecords,
              page ->
                  writePage(page, precondition, (writes, record) -> writes.delete(record.key())))
          && TablePager.visitPages(
              this::readCounters, page -> writePage(page, precondition, TableDeleter::resetCounter))
          && (isCountedAsEmpty.getAsBoolean() || isEmpty());
    } catch (NotAppliedException e) {
      // The shards, a counter or the settings have changed since.
      return switch (e.getReason()) {
        case SNAPSHOT_TOO_OLD, OUT_OF_BOUNDS, CONDITION_FAILED -> false;
        default -> throw e;
      };
    }
  }

  @Override
  public void close() {
    pool.close();
  }

  private Page<VersionedRecord> readRecords(TableCursor cursor) {
    TablePage page =
        awaitRead(() -> pageClient.readTablePage(OPTIONS, /* snapshot= */ null, table, cursor))
            .value();
    return new Page<>(page.records(), page.next());
  }

  private Page<CounterValue> readCounters(TableCursor cursor) {
    CounterTablePage page = awaitRead(() -> pageClient.readCounterPage(OPTIONS, table, cursor));
    return new Page<>(page.counters(), page.next());
  }

  private <T> T awaitRead(Supplier<CompletableFuture<T>> read) {
    try {
      return CompletableFuture.completedFuture(true)
          .thenComposeAsync(_ -> read.get(), connection.getEventLoop())
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof SealstoreException cause ? cause : e;
    }
  }

  private <T> boolean writePage(
      List<T> page, Precondition precondition, BiConsumer<WriteOperations, T> writer) {
    for (int start = 0; start < page.size(); start += BATCH_SIZE) {
      List<T> batch = page.subList(start, Math.min(page.size(), start + BATCH_SIZE));
      var _ =
          client.commitConditionally(
              OPTIONS,
              List.of(precondition),
              writes -> batch.forEach(item -> writer.accept(writes, item)));
      deletedCount += batch.size();
    }
    return true;
  }

  /** The lowest value has no inverse, so it takes two passes. */
  private static void resetCounter(WriteOperations writes, CounterValue counter) {
    long delta = -Math.max(counter.value(), -Long.MAX_VALUE);
    long sum = counter.value() + delta;
    writes.addToCounter(counter.key(), delta, sum, sum);
  }
}
