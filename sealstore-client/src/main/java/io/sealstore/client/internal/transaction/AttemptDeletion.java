package io.sealstore.client.internal.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.IdempotencyRecord;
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

  private final Attempt attempt;
  private final boolean isRangeTracked;
  private final long maxVersion;
  private final List<Key> keys = new ArrayList<>();

  /** The fences among {@link #keys}, which stand for unused idempotency keys. */
  private int fenceCount;

  /**
   * The commit conflicts with a write in the scanned range if {@code isRangeTracked}, and otherwise
   * with one of a deleted key. So however late it arrives, it deletes nothing that it has not read.
   */
  AttemptDeletion(Attempt attempt, boolean isRangeTracked, long maxVersion) {
    this.attempt = attempt;
    this.isRangeTracked = isRangeTracked;
    this.maxVersion = maxVersion;
  }

  /** Deletes those records of {@code query} up to {@link #maxVersion}, as a part of the attempt. */
  CompletableFuture<RangeDeletion> deleteRange(ScanQuery query) {
    return collectKeys(query, query.getLimit())
        .thenCompose(nextQuery -> checkBound().thenApply(unused -> nextQuery))
        .thenApply(nextQuery -> {
          attempt.writes.deleteAll(keys);
          return new RangeDeletion(keys.size() - fenceCount, nextQuery);
        });
  }

  /** A bound beyond the end of the log is of another one, and would cover every record. */
  private CompletableFuture<?> checkBound() {
    if (maxVersion == Long.MAX_VALUE || maxVersion <= attempt.getSnapshot()) {
      return completedFuture(true);
    }
    TransactionContext transaction = attempt.transaction;
    return new LatestPositionRead(
            transaction.getSession(),
            transaction.getOptions(),
            transaction.getDeadlineNanos(),
            /* minimumPosition= */ 0)
        .startRequest()
        .thenAccept(latest -> {
          if (latest.value() < maxVersion) {
            throw new NotAppliedException(
                NotAppliedException.Reason.INVALID_REQUEST,
                null,
                "the cluster has not reached through=%s, and ends at latestPosition=%s"
                    .formatted(maxVersion, latest.value()));
          }
        });
  }

  private CompletableFuture<Optional<ScanQuery>> collectKeys(ScanQuery query, int remainingCount) {
    int limit = Math.min(remainingCount, Limits.MAX_TRANSACTION_KEYS + 1);
    var scan = new RangeScan(attempt, isRangeTracked, query.withLimit(limit), PAGE_BYTES);
    if (maxVersion != Long.MAX_VALUE) {
      scan.requirePosition(maxVersion);
    }
    return scan.startRead()
        .thenCompose(page -> {
          page.records().stream()
              .filter(record -> record.version() <= maxVersion)
              .forEach(record -> addRecord(scan, record));
          int restCount = remainingCount - page.records().size();
          Optional<ScanQuery> rest = page.nextQuery().map(next -> next.withLimit(query.getLimit()));
          return rest.isEmpty() || restCount == 0
              ? completedFuture(rest)
              : collectKeys(rest.get(), restCount);
        });
  }

  private void addRecord(RangeScan scan, VersionedRecord record) {
    Key key = record.key();
    fenceCount += IdempotencyRecord.isFence(key, record.value()) ? 1 : 0;
    keys.add(key);
    Limits.checkLimit("writeCount", keys.size(), Limits.MAX_TRANSACTION_KEYS);
    if (!isRangeTracked) {
      scan.trackRecord(record);
    }
  }
}
