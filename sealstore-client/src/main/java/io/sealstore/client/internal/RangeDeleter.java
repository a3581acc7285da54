package io.sealstore.client.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the records of a range by their keys, so that conflicts and the change feed treat them
 * like any other delete.
 */
final class RangeDeleter {
  /** The scanned values are discarded page by page. */
  private static final int PAGE_BYTES = 1 << 20;

  /** The largest keys of one transaction stay below {@link Limits#MAX_TRANSACTION_BYTES}. */
  private static final int KEYS_PER_TRANSACTION = 2048;

  private final Session session;
  private final TransactionOptions options;
  private final Queue<ScanQuery> queries;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long deletedCount;

  /** The limit of a query applies to the total. */
  RangeDeleter(Session session, TransactionOptions options, List<ScanQuery> queries) {
    this.session = session;
    this.options = options.withReadMode(ReadMode.BARRIER);
    this.queries = new ArrayDeque<>(queries);
  }

  /** Deletes what {@code query} selects as a part of {@code attempt}. */
  static CompletableFuture<RangeDeletion> deleteInAttempt(
      Attempt attempt, boolean isTracked, ScanQuery query) {
    List<Key> keys = new ArrayList<>();
    return collectKeys(attempt, isTracked, query, keys)
        .thenApply(nextQuery -> {
          attempt.writes.deleteAll(keys);
          return new RangeDeletion(keys.size(), nextQuery);
        });
  }

  /** Deletes the ranges in as many transactions as they need, and returns the number of records. */
  CompletableFuture<Long> startDeletion() {
    deleteNextPage();
    return result;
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

  /** The scan adds no conflict, so concurrent writes cannot starve the deletion. */
  private void deleteNextPage() {
    ScanQuery query = queries.peek();
    if (query == null || getRemainingCount(query) == 0) {
      result.complete(deletedCount);
      return;
    }
    ScanQuery page =
        query.withLimit((int) Math.min(getRemainingCount(query), KEYS_PER_TRANSACTION));
    var unused =
        session
            .<RangeDeletion>runTransaction(
                options,
                tx -> deleteInAttempt(((ReadWriteView) tx).attempt, /* isTracked= */ false, page))
            .handle((commit, failure) -> {
              if (failure != null) {
                result.completeExceptionally(
                    deletedCount == 0
                        ? failure
                        : new PartialDeletionException(deletedCount, failure));
              } else {
                deletedCount += commit.value().deletedCount();
                queries.remove();
                commit
                    .value()
                    .nextQuery()
                    .ifPresent(rest -> queries.add(rest.withLimit(query.getLimit())));
                deleteNextPage();
              }
              return null;
            });
  }

  private long getRemainingCount(ScanQuery query) {
    return query.getLimit() == Integer.MAX_VALUE ? Long.MAX_VALUE : query.getLimit() - deletedCount;
  }
}
