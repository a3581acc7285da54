package io.sealstore.tools.security;

import io.sealstore.client.CounterValue;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Deletes the records and counters of one table, in many transactions. */
final class TableDeleter {
  /** The largest keys of one transaction stay below its size limit. */
  private static final int BATCH_SIZE = 2048;

  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1));

  private final SealstoreClient client;
  private final String table;
  private long deletedCount;

  TableDeleter(SealstoreClient client, String table) {
    this.client = client;
    this.table = table;
  }

  boolean isEmpty() {
    Consumer<List<?>> stopAtRecord =
        page -> {
          if (!page.isEmpty()) {
            throw new CancellationException();
          }
        };
    try {
      var _ = client.scanTable(OPTIONS, table, stopAtRecord::accept);
      var _ = client.scanCounterTable(OPTIONS, table, stopAtRecord::accept);
      return true;
    } catch (CancellationException _) {
      return false;
    }
  }

  long getDeletedCount() {
    return deletedCount;
  }

  /**
   * Returns whether a scan has found the table empty afterwards. Each transaction requires {@code
   * precondition}, and the call ends when that fails.
   */
  boolean tryDeleteAll(Precondition precondition) {
    try {
      var _ =
          client.scanTable(
              OPTIONS,
              table,
              page ->
                  writePage(page, precondition, (writes, record) -> writes.delete(record.key())));
      var _ =
          client.scanCounterTable(
              OPTIONS, table, page -> writePage(page, precondition, TableDeleter::resetCounter));
      return isEmpty();
    } catch (NotAppliedException e) {
      // The scan has outlived its snapshot, or a counter or the settings have changed since.
      return switch (e.getReason()) {
        case SNAPSHOT_TOO_OLD, OUT_OF_BOUNDS, CONDITION_FAILED -> false;
        default -> throw e;
      };
    }
  }

  private <T> void writePage(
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
  }

  /** The lowest value has no inverse, so it takes two passes. */
  private static void resetCounter(WriteOperations writes, CounterValue counter) {
    long delta = -Math.max(counter.value(), -Long.MAX_VALUE);
    long sum = counter.value() + delta;
    writes.addToCounter(counter.key(), delta, sum, sum);
  }
}
