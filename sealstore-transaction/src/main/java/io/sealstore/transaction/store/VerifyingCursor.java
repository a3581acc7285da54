package io.sealstore.transaction.store;

import io.sealstore.protocol.BucketRange;
import java.util.Arrays;

/**
 * A cursor over the records of some buckets that checks what it yields against the store's digest,
 * while writes continue. The digest is computed from the writes, so this also reveals a record that
 * an index has lost.
 */
public final class VerifyingCursor {
  private final RecordCursor cursor;
  private final BucketRange buckets;
  private final boolean skipsEvicted;

  private final long[] bucketDigests;

  /** The digest that the records after the cursor should have. */
  private long unvisitedDigest;

  private boolean hasMoreRecords = true;
  private boolean isCorrupt;

  /**
   * @param skipsEvicted whether an evicted record counts as visited. Otherwise the cursor does not
   *     match the digest if it passes one.
   */
  VerifyingCursor(RecordStore store, BucketRange buckets, boolean skipsEvicted) {
    this.cursor = store.openCopyCursor(buckets);
    this.buckets = buckets;
    this.skipsEvicted = skipsEvicted;
    this.bucketDigests =
        skipsEvicted
            ? store.getTotals().listEvictedDigests(buckets)
            : new long[buckets.getBucketCount()];
    this.unvisitedDigest =
        Arrays.stream(store.listBucketDigests(buckets)).sum() - Arrays.stream(bucketDigests).sum();
    store.getTotals().addCursor(this);
  }

  /** See {@link RecordCursor#visitRecords}. */
  public boolean visitRecords(int maxVisitCount, RecordVisitor visitor) {
    try {
      hasMoreRecords = visitAndHashRecords(maxVisitCount, visitor);
    } catch (CorruptRecordException _) {
      hasMoreRecords = false;
      isCorrupt = true;
    }
    return hasMoreRecords;
  }

  private boolean visitAndHashRecords(int maxVisitCount, RecordVisitor visitor) {
    return cursor.visitRecords(
        maxVisitCount,
        (bucket, bytes, keySize, valueSize, version, expiryMillis) -> {
          long digest =
              RecordTotals.hashRecord(
                  cursor.getVisitedKey(), version, cursor.getVisitedValueHash(), expiryMillis);
          unvisitedDigest -= digest;
          bucketDigests[bucket - buckets.from()] += digest;
          return visitor.visitRecord(bucket, bytes, keySize, valueSize, version, expiryMillis);
        });
  }

  /** After the last record, returns whether exactly the records that were written were visited. */
  public boolean matchesDigest() {
    return !isCorrupt && unvisitedDigest == 0;
  }

  /** Returns the digest of the visited records of each bucket. */
  long[] getBucketDigests() {
    return bucketDigests;
  }

  /** Returns the key of the record that the visitor is given. */
  KeySlice getVisitedKey() {
    return cursor.getVisitedKey();
  }

  /** Returns the first bucket that may have unvisited keys, and at the end the last one. */
  int getBucket() {
    return hasMoreRecords ? cursor.getNextBucket() : buckets.to() - 1;
  }

  boolean hasVisited(KeySlice key) {
    return cursor.hasVisited(key);
  }

  boolean isFinished() {
    return !hasMoreRecords;
  }

  boolean overlaps(VerifyingCursor other) {
    return buckets.overlaps(other.buckets);
  }

  void recordWrite(int bucket, KeySlice key, long digestDelta) {
    if (buckets.contains(bucket) && !cursor.hasVisited(key)) {
      unvisitedDigest += digestDelta;
    }
  }

  /** {@code digestDelta} is the negated digest of a record that is loaded again. */
  void recordEviction(int bucket, KeySlice key, long digestDelta) {
    if (skipsEvicted && buckets.contains(bucket) && !cursor.hasVisited(key)) {
      unvisitedDigest -= digestDelta;
      bucketDigests[bucket - buckets.from()] += digestDelta;
    }
  }
}
