package io.sealstore.http.api;

import io.sealstore.Limits;
import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/**
 * Bounds the keys that the deletions of all event loops collect before they commit. A deletion's
 * request is small, so the limit on buffered bodies does not cover them.
 */
public final class DeletionBudget {
  /** The table, the sort key, and the objects that hold a key. */
  private static final int MAX_EXTRA_BYTES_PER_KEY =
      Limits.MAX_TABLE_BYTES + Limits.MAX_SORT_KEY_BYTES + 128;

  private final long maxBytes;
  private long usedBytes;

  public DeletionBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Starts {@code deletion}, which holds up to {@code keyCount} keys at a time, or throws {@link
   * HttpFailure}. A sole deletion is always admitted.
   */
  <T> CompletionStage<T> runDeletion(
      int keyCount, int partitionKeyBytes, Supplier<CompletionStage<T>> deletion) {
    long sizeBytes = (long) keyCount * (partitionKeyBytes + MAX_EXTRA_BYTES_PER_KEY);
    reserveBytes(sizeBytes);
    try {
      return deletion.get().whenComplete((_, _) -> releaseBytes(sizeBytes));
    } catch (RuntimeException e) {
      releaseBytes(sizeBytes);
      throw e;
    }
  }

  private synchronized void reserveBytes(long sizeBytes) {
    if (usedBytes > 0 && usedBytes + sizeBytes > maxBytes) {
      throw new HttpFailure(
          ErrorCode.OVERLOADED,
          "running deletions have reserved usedBytes=" + usedBytes + " of maxBytes=" + maxBytes);
    }
    usedBytes += sizeBytes;
  }

  private synchronized void releaseBytes(long sizeBytes) {
    usedBytes -= sizeBytes;
  }
}
