package io.sealstore.transaction.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The count, size and digest of the live records. A digest is the sum of the hashes of each
 * record's key, version, value and expiry time, so it does not depend on the order of the writes.
 */
final class RecordTotals {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** The totals of one bucket. */
  static final class BucketTotals {
    long digest;
    long recordCount;
    long dataBytes;
  }

  private final BucketTotals[] totalsByBucket = new BucketTotals[BucketRange.BUCKET_COUNT];
  private final List<VerifyingCursor> cursors = new ArrayList<>();
  private byte[] valueBuffer = KeySlice.NO_BYTES;
  private long digest;
  private long recordCount;
  private long dataBytes;

  RecordTotals() {
    Arrays.setAll(totalsByBucket, _ -> new BucketTotals());
  }

  static long hashRecord(
      KeySlice key,
      long version,
      byte[] source,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    long valueHash = HASHER.hashBytesToLong(source, valueOffset, valueSize);
    return HASHER.hashLongLongLongToLong(key.indexHash, version, valueHash + expiryMillis);
  }

  void addRecord(KeySlice key, long version, int valueOffset, int valueSize, long expiryMillis) {
    updateTotals(1, key, version, key.bytes, valueOffset, valueSize, expiryMillis);
  }

  /** Hashes the stored value, so a value that was corrupted in memory changes the digest. */
  void removeRecord(KeySlice key, long record) {
    int valueSize = Records.getValueSize(record);
    if (valueBuffer.length < valueSize) {
      valueBuffer = new byte[SlabAllocator.roundUpSize(valueSize)];
    }
    NativeMemory.copyToArray(Records.getValueAddress(record), valueBuffer, 0, valueSize);
    updateTotals(
        -1,
        key,
        Records.getVersion(record),
        valueBuffer,
        0,
        valueSize,
        Records.getExpiryMillis(record));
  }

  /** Passes each later change of the digest to {@code cursor}, instead of one that it overlaps. */
  void addCursor(VerifyingCursor cursor) {
    cursors.removeIf(other -> other.isFinished() || other.overlaps(cursor));
    cursors.add(cursor);
  }

  BucketTotals getBucketTotals(int bucket) {
    return totalsByBucket[bucket];
  }

  long getDigest() {
    return digest;
  }

  long getRecordCount() {
    return recordCount;
  }

  long getDataBytes() {
    return dataBytes;
  }

  private void updateTotals(
      long sign,
      KeySlice key,
      long version,
      byte[] source,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    long digestDelta =
        sign * hashRecord(key, version, source, valueOffset, valueSize, expiryMillis);
    digest += digestDelta;
    int bucket = BucketRange.getBucket(key.partitionHash);
    for (int index = 0; index < cursors.size(); index++) {
      cursors.get(index).recordWrite(bucket, key, digestDelta);
    }
    BucketTotals bucketTotals = totalsByBucket[bucket];
    bucketTotals.digest += digestDelta;
    bucketTotals.recordCount += sign;
    int expiryBytes = expiryMillis == Mutation.NO_EXPIRY ? 0 : Long.BYTES;
    bucketTotals.dataBytes += sign * (key.getSize() + valueSize + expiryBytes);
    recordCount += sign;
    dataBytes += sign * (key.getSize() + valueSize);
  }
}
