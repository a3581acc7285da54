package io.sealstore.transaction.reader;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.transaction.store.ConditionCheck;
import io.sealstore.transaction.store.ReadSetCheck;
import org.jspecify.annotations.Nullable;

/**
 * A request that a reader has admitted.
 *
 * @param exactSnapshot the snapshot that must be readable, or {@link #NEWEST}
 * @param refresh the progress of a refresh, or null for another request
 * @param comparison the progress of a comparison, or null for another request
 * @param endBucket the first bucket that the page of a table scan must not read
 */
record ReadQuery(
    long sessionId,
    ClientMessage request,
    long exactSnapshot,
    @Nullable ReadSetCheck refresh,
    @Nullable ConditionCheck comparison,
    int endBucket) {
  /** Selects the snapshot that is applied when the request runs. */
  static final long NEWEST = Long.MAX_VALUE;

  ReadQuery(
      long sessionId,
      ClientMessage request,
      long exactSnapshot,
      @Nullable ReadSetCheck refresh,
      @Nullable ConditionCheck comparison) {
    this(sessionId, request, exactSnapshot, refresh, comparison, BucketRange.BUCKET_COUNT);
  }

  /** Returns this table scan with a fixed snapshot, and with {@code newEndBucket}. */
  ReadQuery limitTableScan(long appliedSnapshot, int newEndBucket) {
    return new ReadQuery(
        sessionId, request, selectSnapshot(appliedSnapshot), refresh, comparison, newEndBucket);
  }

  long selectSnapshot(long appliedSnapshot) {
    if (comparison != null && comparison.getSnapshot() != ConditionCheck.NO_SNAPSHOT) {
      return comparison.getSnapshot();
    }
    return exactSnapshot == NEWEST ? appliedSnapshot : exactSnapshot;
  }

  /** Returns whether this needs the tables of replay instead of the store. */
  boolean isValidation() {
    return request instanceof ValidateRequest && refresh == null;
  }

  boolean isCheapValidation() {
    return request instanceof ValidateRequest validate
        && refresh == null
        && validate.reads().ranges().isEmpty()
        && validate.reads().keyHashes().length <= ReadExecutor.PREFETCH_KEY_COUNT;
  }
}
