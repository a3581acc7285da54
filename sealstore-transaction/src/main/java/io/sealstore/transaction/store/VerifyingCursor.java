package io.sealstore.transaction.store;

/**
 * A cursor over all records that checks what it yields against the store's digest, while writes
 * continue. The digest is computed from the writes, so only this reveals a record that changed in
 * memory and was never overwritten.
 */
public final class VerifyingCursor {
  private final RecordCursor cursor;
  private final KeySlice visitedKey = new KeySlice();

  /** The digest that the records after the cursor should have. */
  private long unvisitedDigest;

  VerifyingCursor(RecordCursor cursor, long storeDigest) {
    this.cursor = cursor;
    this.unvisitedDigest = storeDigest;
  }

  /** See {@link RecordCursor#visitRecords}. */
  public boolean visitRecords(int maxVisitCount, RecordVisitor visitor) {
    return cursor.visitRecords(
        maxVisitCount,
        (bucket, bytes, keySize, valueSize, version) -> {
          visitedKey.wrapEncoded(bytes, keySize);
          unvisitedDigest -=
              RecordTotals.hashRecord(visitedKey, version, bytes, keySize, valueSize);
          return visitor.visitRecord(bucket, bytes, keySize, valueSize, version);
        });
  }

  /** After the last record, returns whether exactly the records that were written were visited. */
  public boolean matchesDigest() {
    return unvisitedDigest == 0;
  }

  void recordWrite(KeySlice key, long digestDelta) {
    if (!cursor.hasVisited(key)) {
      unvisitedDigest += digestDelta;
    }
  }
}
