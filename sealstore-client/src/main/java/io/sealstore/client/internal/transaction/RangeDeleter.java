package io.sealstore.client.internal.transaction;

import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Deletes ranges with an {@link AttemptDeletion} in each of a series of transactions. */
final class RangeDeleter {
  /** Ranges share a transaction, so that many small ones take few round trips. */
  private static final int MAX_RANGES_PER_PAGE = 32;

  private final Session session;
  private final TransactionOptions options;
  private final int pageSize;
  private final Queue<ScanQuery> queries;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long deletedCount;

  /** Only a single query may have a limit. */
  RangeDeleter(Session session, TransactionOptions options, List<ScanQuery> queries, int pageSize) {
    this.pageSize = pageSize;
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
    if (queries.isEmpty() || getRemainingCount(queries.element()) == 0) {
      result.complete(deletedCount);
      return;
    }
    List<ScanQuery> ranges =
        Stream.generate(queries::remove)
            .limit(Math.min(queries.size(), Math.min(MAX_RANGES_PER_PAGE, pageSize)))
            .toList();
    var unused =
        new TransactionRunner<List<RangeDeletion>>(
                session, options, tx -> deletePage(((ReadWriteView) tx).attempt, ranges))
            .startTransaction()
            .handle((commit, failure) -> {
              if (failure == null) {
                recordPage(ranges, commit.value());
                deleteNextPage();
              } else {
                result.completeExceptionally(
                    deletedCount == 0
                        ? failure
                        : new PartialDeletionException(deletedCount, failure));
              }
              return null;
            });
  }

  private CompletableFuture<List<RangeDeletion>> deletePage(
      Attempt attempt, List<ScanQuery> ranges) {
    List<CompletableFuture<RangeDeletion>> deletions = new ArrayList<>();
    for (ScanQuery range : ranges) {
      int limit = (int) Math.min(getRemainingCount(range), pageSize / ranges.size());
      deletions.add(
          AttemptDeletion.deleteRange(attempt, /* isTracked= */ false, range.withLimit(limit)));
    }
    return CompletableFuture.allOf(deletions.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> deletions.stream().map(CompletableFuture::join).toList());
  }

  private void recordPage(List<ScanQuery> ranges, List<RangeDeletion> deletions) {
    for (int index = 0; index < ranges.size(); index++) {
      int limit = ranges.get(index).getLimit();
      deletedCount += deletions.get(index).deletedCount();
      deletions.get(index).nextQuery().ifPresent(rest -> queries.add(rest.withLimit(limit)));
    }
  }

  private long getRemainingCount(ScanQuery query) {
    return query.getLimit() == Integer.MAX_VALUE ? Long.MAX_VALUE : query.getLimit() - deletedCount;
  }
}
