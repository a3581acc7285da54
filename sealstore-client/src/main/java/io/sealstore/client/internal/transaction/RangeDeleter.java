package io.sealstore.client.internal.transaction;

import io.sealstore.Limits;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Deletes ranges with an {@link AttemptDeletion} in each of a series of transactions. */
final class RangeDeleter {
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

  /** Deletes the ranges in as many transactions as they need, and returns the number of records. */
  CompletableFuture<Long> startDeletion() {
    deleteNextPage();
    return result;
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
        new TransactionRunner<RangeDeletion>(
                session,
                options,
                tx ->
                    AttemptDeletion.deleteRange(
                        ((ReadWriteView) tx).attempt, /* isTracked= */ false, page))
            .startTransaction()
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
