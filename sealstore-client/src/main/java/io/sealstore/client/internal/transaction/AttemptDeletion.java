package io.sealstore.client.internal.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ScanQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the records of a range by their keys, so that conflicts and the change feed treat them
 * like any other delete.
 */
final class AttemptDeletion {
  /** The scanned values are discarded page by page. */
  private static final int PAGE_BYTES = 1 << 20;

  private AttemptDeletion() {}

  /** Deletes what {@code query} selects as a part of {@code attempt}. */
  static CompletableFuture<RangeDeletion> deleteRange(
      Attempt attempt, boolean isTracked, ScanQuery query) {
    List<Key> keys = new ArrayList<>();
    return collectKeys(attempt, isTracked, query, keys)
        .thenApply(nextQuery -> {
          attempt.writes.deleteAll(keys);
          return new RangeDeletion(keys.size(), nextQuery);
        });
  }

  private static CompletableFuture<Optional<ScanQuery>> collectKeys(
      Attempt attempt, boolean isTracked, ScanQuery query, List<Key> keys) {
    int limit = Math.min(query.getLimit(), Limits.MAX_TRANSACTION_KEYS + 1) - keys.size();
    return new RangeScan(attempt, isTracked, query.withLimit(limit), PAGE_BYTES)
        .startRead()
        .thenCompose(page -> {
          page.records().forEach(record -> keys.add(record.key()));
          Optional<ScanQuery> rest = page.nextQuery().map(next -> next.withLimit(query.getLimit()));
          return rest.isEmpty() || page.records().size() == limit
              ? completedFuture(rest)
              : collectKeys(attempt, isTracked, rest.get(), keys);
        });
  }
}
