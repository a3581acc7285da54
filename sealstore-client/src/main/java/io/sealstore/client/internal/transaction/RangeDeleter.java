package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.log.LogIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Deletes ranges with an {@link AttemptDeletion} in each of a series of transactions. A record that
 * is written after the first snapshot remains. It aborts at most one attempt, so concurrent writes
 * cannot starve the deletion.
 */
final class RangeDeleter {
  /** Ranges share a transaction, so that many small ones take few round trips. */
  private static final int MAX_RANGES_PER_PAGE = 32;

  private final Session session;
  private final TransactionOptions options;
  private final int pageSize;
  private final Queue<ScanQuery> queries;
  private long maxVersion;
  private long logId = LogIds.NONE;
  private long deletedCount;

  /** The records that the next attempt scans. It halves with each attempt of a page. */
  private int attemptSize;

  /** Whether the last attempt has reached the end of every range. */
  private boolean isLastPage;

  /**
   * Only a single query without a bound may have a limit. A record committed above {@code through}
   * remains.
   */
  RangeDeleter(
      Session session,
      TransactionOptions options,
      List<ScanQuery> queries,
      Position through,
      int pageSize) {
    this.pageSize = pageSize;
    this.session = session;
    this.options = options.withReadMode(ReadMode.BARRIER).withMaxAttemptCount(Integer.MAX_VALUE);
    this.queries = new ArrayDeque<>(queries);
    this.maxVersion = through.value();
  }

  /**
   * Deletes the ranges in as many transactions as they need, and converts the number of records.
   */
  <T> CompletableFuture<T> startDeletion(LongFunction<T> converter) {
    var result = new CompletableFuture<T>();
    if (maxVersion == Long.MAX_VALUE) {
      deleteNextPage(result, converter);
      return result;
    }
    // The read refuses a bound that a failover or a restore has lost.
    var unused =
        new LatestPositionRead(session, options.withMinimumPosition(new Position(maxVersion)))
            .startRequest()
            .thenRun(() -> deleteNextPage(result, converter))
            .exceptionally(failure -> {
              result.completeExceptionally(Failures.unwrapError(failure));
              return null;
            });
    return result;
  }

  /** Returns the position through which a completed deletion has left no record. */
  long getMaxVersion() {
    return maxVersion;
  }

  private <T> void deleteNextPage(CompletableFuture<T> result, LongFunction<T> converter) {
    if (queries.isEmpty()) {
      result.complete(converter.apply(deletedCount));
      return;
    }
    List<ScanQuery> ranges =
        Stream.generate(queries::remove)
            .limit(Math.min(queries.size(), Math.min(MAX_RANGES_PER_PAGE, pageSize)))
            .toList();
    attemptSize = pageSize;
    var runner =
        new TransactionRunner<List<RangeDeletion>>(
            session, options, tx -> deletePage(((ReadWriteView) tx).attempt, ranges));
    var unusedResult = runner.bindCallerResult(result);
    var unused =
        runner
            .startTransaction()
            .handle((commit, failure) -> {
              if (failure == null) {
                commit.value().forEach(this::recordDeletion);
                deleteNextPage(result, converter);
              } else {
                result.completeExceptionally(
                    isFailureOfWholeCall(failure)
                        ? failure
                        : new PartialDeletionException(deletedCount, failure));
              }
              return null;
            });
  }

  /** A caller takes the resolved outcome of a transaction for that of its call. */
  private boolean isFailureOfWholeCall(Throwable failure) {
    return deletedCount == 0 && (isLastPage || !(failure instanceof OutcomeUnknownException));
  }

  private CompletableFuture<List<RangeDeletion>> deletePage(
      Attempt attempt, List<ScanQuery> ranges) {
    int limit = Math.max(1, attemptSize / ranges.size());
    attemptSize /= 2;
    List<CompletableFuture<RangeDeletion>> deletions = new ArrayList<>();
    for (ScanQuery range : ranges) {
      deletions.add(
          range.getLimit() == Integer.MAX_VALUE
              ? deleteRecords(attempt, range.withLimit(limit))
              : deleteFirstRecords(attempt, range));
    }
    return CompletableFuture.allOf(deletions.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> {
          if (attempt.hasSnapshot()) {
            bindToLog(attempt.getLogId());
            maxVersion = Math.min(maxVersion, attempt.getSnapshot());
          }
          List<RangeDeletion> page = deletions.stream().map(CompletableFuture::join).toList();
          isLastPage =
              queries.isEmpty()
                  && page.stream().allMatch(deletion -> deletion.nextQuery().isEmpty());
          return page;
        });
  }

  /** In another log, {@link #maxVersion} and the rest of each range mean nothing (rule 15). */
  private void bindToLog(long snapshotLogId) {
    if (LogIds.areConflicting(logId, snapshotLogId)) {
      throw new NotAppliedException(
          NotAppliedException.Reason.SNAPSHOT_TOO_OLD,
          null,
          "the cluster was created anew or restored");
    }
    logId = snapshotLogId;
  }

  /** Reaches the limit in one attempt, because a repeat of a partial deletion would exceed it. */
  private static CompletableFuture<RangeDeletion> deleteFirstRecords(
      Attempt attempt, ScanQuery query) {
    return new AttemptDeletion(
            attempt, /* isRangeTracked= */ true, /* maxVersion= */ Long.MAX_VALUE)
        .deleteRange(query)
        .thenApply(deletion -> new RangeDeletion(deletion.deletedCount(), Optional.empty()));
  }

  private CompletableFuture<RangeDeletion> deleteRecords(Attempt attempt, ScanQuery query) {
    return new AttemptDeletion(attempt, /* isRangeTracked= */ false, maxVersion).deleteRange(query);
  }

  private void recordDeletion(RangeDeletion deletion) {
    deletedCount += deletion.deletedCount();
    deletion.nextQuery().ifPresent(rest -> queries.add(rest.withLimit(Integer.MAX_VALUE)));
  }
}
