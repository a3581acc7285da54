package io.sealstore.transaction.store;

import io.sealstore.protocol.BucketRange;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A cursor over the records of some buckets that checks what it yields against the store's digest,
 * while writes continue. The digest is computed from the writes, so this also reveals a record that
 * an index has lost.
 */
public final class VerifyingCursor {
  private final RecordCursor cursor;
  private final BucketRange buckets;
  private final RecordTotals totals;
  private final boolean skipsEvicted;

  /** The records with a version up to this one are skipped. */
  private final long mark;

  /** With the writes that preceded the cursor's visit of their key. */
  private final long[] bucketDigests;

  /** The digest that the records after the cursor and above the mark should have. */
  private long unvisitedDigest;

  private boolean hasMoreRecords = true;
  private boolean isCorrupt;

  /**
   * @param baseSnapshot if it is positive, the cursor skips the evicted records, and may skip
   *     others with a version up to it. Otherwise it does not match the digest if it passes an
   *     evicted one.
   */
  VerifyingCursor(RecordStore store, BucketRange buckets, long baseSnapshot) {
    this.cursor = store.openCopyCursor(buckets);
    this.buckets = buckets;
    this.totals = store.getTotals();
    this.skipsEvicted = baseSnapshot > 0;
    this.mark = totals.findMark(baseSnapshot);
    this.bucketDigests = store.listBucketDigests(buckets);
    this.unvisitedDigest =
        skipsEvicted
            ? IntStream.range(buckets.from(), buckets.to())
                .mapToLong(bucket -> totals.getResidentDigest(bucket, mark))
                .sum()
            : Arrays.stream(bucketDigests).sum();
    cursor.skipVersionsThrough(mark);
    totals.addCursor(this);
  }

  /** See {@link RecordCursor#visitRecords}. */
  public boolean visitRecords(int maxVisitCount, RecordVisitor visitor) {
    try {
      hasMoreRecords = visitAndHashRecords(maxVisitCount, visitor);
      isCorrupt |= !hasMoreRecords && !totals.hasValidDigests();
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
          unvisitedDigest -=
              RecordTotals.hashRecord(
                  cursor.getVisitedKey(), version, cursor.getVisitedValueHash(), expiryMillis);
          return visitor.visitRecord(bucket, bytes, keySize, valueSize, version, expiryMillis);
        });
  }

  /** After the last record, returns whether exactly the records that were written were visited. */
  public boolean matchesDigest() {
    return !isCorrupt && unvisitedDigest == 0;
  }

  /** After the last record, returns the digest of the passed records of each bucket. */
  long[] getBucketDigests() {
    return bucketDigests;
  }

  long getSkippedBytes() {
    return cursor.getSkippedBytes();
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

  void recordWrite(int bucket, KeySlice key, long version, long digestDelta) {
    if (buckets.contains(bucket) && !cursor.hasVisited(key)) {
      unvisitedDigest += version > mark ? digestDelta : 0;
      bucketDigests[bucket - buckets.from()] += digestDelta;
    }
  }

  /** {@code digestDelta} is the negated digest of a record that is loaded again. */
  void recordEviction(int bucket, KeySlice key, long version, long digestDelta) {
    if (skipsEvicted && version > mark && buckets.contains(bucket) && !cursor.hasVisited(key)) {
      unvisitedDigest -= digestDelta;
    }
  }
}
