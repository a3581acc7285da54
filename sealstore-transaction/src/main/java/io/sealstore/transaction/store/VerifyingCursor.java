package io.sealstore.transaction.store;

import io.sealstore.protocol.BucketRange;

/**
 * A cursor over the records of some buckets that checks what it yields against the store's digest,
 * while writes continue. The digest is computed from the writes, so this also reveals a record that
 * an index has lost.
 */
public final class VerifyingCursor {
  private final RecordCursor cursor;
  private final BucketRange buckets;
  private final KeySlice visitedKey = new KeySlice();

  /** The digest that the records after the cursor should have. */
  private long unvisitedDigest;

  private boolean hasMoreRecords = true;
  private boolean isCorrupt;

  VerifyingCursor(RecordCursor cursor, BucketRange buckets, long bucketsDigest) {
    this.cursor = cursor;
    this.buckets = buckets;
    this.unvisitedDigest = bucketsDigest;
  }

  public RecordStore getStore() {
    return cursor.store;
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
          visitedKey.wrapEncoded(bytes, keySize);
          unvisitedDigest -=
              RecordTotals.hashRecord(visitedKey, version, bytes, keySize, valueSize, expiryMillis);
          return visitor.visitRecord(bucket, bytes, keySize, valueSize, version, expiryMillis);
        });
  }

  /** After the last record, returns whether exactly the records that were written were visited. */
  public boolean matchesDigest() {
    return !isCorrupt && unvisitedDigest == 0;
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
}
