package io.sealstore.transaction.reader;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.transaction.store.ConditionCheck;
import io.sealstore.transaction.store.ReadSetCheck;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A request that a reader has admitted.
 *
 * @param exactSnapshot the snapshot that must be readable, or {@link #NEWEST}
 * @param refresh the progress of a refresh, or null for another request
 * @param comparison the progress of a comparison, or null for another request
 * @param endBucket the first bucket that the page of a table scan must not read
 * @param skippedIndexes the keys that a read omits, or the conditions that a comparison has passed
 *     or cannot reach yet. Their partitions need not be resident. It never changes.
 */
record ReadQuery(
    long sessionId,
    ClientMessage request,
    long exactSnapshot,
    @Nullable ReadSetCheck refresh,
    @Nullable ConditionCheck comparison,
    int endBucket,
    BitSet skippedIndexes) {
  /** Selects the snapshot that is applied when the request runs. */
  static final long NEWEST = Long.MAX_VALUE;

  private static final BitSet NO_INDEXES = new BitSet(0);

  ReadQuery(
      long sessionId,
      ClientMessage request,
      long exactSnapshot,
      @Nullable ReadSetCheck refresh,
      @Nullable ConditionCheck comparison) {
    this(
        sessionId,
        request,
        exactSnapshot,
        refresh,
        comparison,
        BucketRange.BUCKET_COUNT,
        NO_INDEXES);
  }

  /** Returns this table scan with a fixed snapshot, and with {@code newEndBucket}. */
  ReadQuery limitTableScan(long appliedSnapshot, int newEndBucket) {
    return new ReadQuery(
        sessionId,
        request,
        selectSnapshot(appliedSnapshot),
        refresh,
        comparison,
        newEndBucket,
        skippedIndexes);
  }

  ReadQuery withSkippedIndexes(BitSet indexes) {
    return new ReadQuery(
        sessionId, request, exactSnapshot, refresh, comparison, endBucket, indexes);
  }

  /** Returns the first key or condition that has yet to be read. */
  int getFirstIndex() {
    return comparison == null ? 0 : comparison.getConditionIndex();
  }

  /** Returns whether a comparison has reached a condition that it must not read yet. */
  boolean isSuspended() {
    return comparison != null && skippedIndexes.get(comparison.getConditionIndex());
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
