package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The count, size and digest of the live records, including the evicted ones. A digest is the sum
 * of the hashes of each record's key, version, value and expiry time, so it does not depend on the
 * order of the writes.
 *
 * <p>It also has the digest of the resident records above each of the last two <b>marks</b>, so
 * that a cursor can verify recent changes without reading older records.
 */
final class RecordTotals {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  // The fields of a bucket in bucketTotals.
  private static final int DIGEST = 0;
  private static final int RECORD_COUNT = 1;
  private static final int DATA_BYTES = 2;
  private static final int OLDER_MARK_DIGEST = 3;
  private static final int NEWER_MARK_DIGEST = 4;
  private static final int BUCKET_WIDTH = 5;

  /** A bucket, the changes of its first three fields, and the record's version. */
  private static final int CHANGE_WIDTH = 5;

  final TableTotals tables = new TableTotals();

  private final long[] bucketTotals = new long[BucketRange.BUCKET_COUNT * BUCKET_WIDTH];

  /**
   * The changes that {@code bucketTotals} lacks. Applying many together overlaps their cache
   * misses.
   */
  private final long[] pendingChanges = new long[256 * CHANGE_WIDTH];

  private int pendingEnd;

  private long olderMark;
  private long newerMark;
  private long maxVersion;
  private boolean hasRemovedDamagedRecord;

  /** Per bucket, the part of its digest that belongs to evicted records. */
  private final long[] evictedDigests = new long[BucketRange.BUCKET_COUNT];

  /** The same for its size, with the headers. */
  private final long[] evictedBytes = new long[BucketRange.BUCKET_COUNT];

  private final EvictedTotals evictedTables = new EvictedTotals();
  private final List<VerifyingCursor> cursors = new ArrayList<>();
  private byte[] valueBuffer = KeySlice.NO_BYTES;
  private long digest;
  private long recordCount;
  private long dataBytes;

  static long hashRecord(
      KeySlice key,
      long version,
      byte[] source,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    return hashRecord(
        key, version, RecordChecksums.hashValue(source, valueOffset, valueSize), expiryMillis);
  }

  static long hashRecord(KeySlice key, long version, long valueHash, long expiryMillis) {
    return HASHER.hashLongLongLongToLong(key.indexHash, version, valueHash + expiryMillis);
  }

  void addRecord(KeySlice key, long version, long valueHash, int valueSize, long expiryMillis) {
    updateTotals(1, key, version, valueHash, valueSize, expiryMillis);
  }

  /** Hashes the stored value, so a value that was corrupted in memory changes the digest. */
  void removeRecord(KeySlice key, long record) {
    int valueSize = Records.getValueSize(record);
    copyValue(record, valueSize);
    long valueHash = RecordChecksums.hashValue(valueBuffer, 0, valueSize);
    hasRemovedDamagedRecord |= !RecordChecksums.matchesChecksums(record, key, valueHash);
    updateTotals(
        -1, key, Records.getVersion(record), valueHash, valueSize, Records.getExpiryMillis(record));
  }

  /**
   * Notes that {@code record} leaves the memory, and returns its digest. It verifies the record,
   * which the files replace.
   */
  long evictRecord(KeySlice key, long record) {
    copyValue(record, Records.getValueSize(record));
    long valueHash = RecordChecksums.verifyValue(record, valueBuffer, 0);
    return addEvictedRecord(
        1,
        key,
        Records.getVersion(record),
        valueHash,
        Records.getValueSize(record),
        Records.getExpiryMillis(record));
  }

  void reloadRecord(KeySlice key, long version, long valueHash, int valueSize, long expiryMillis) {
    var _ = addEvictedRecord(-1, key, version, valueHash, valueSize, expiryMillis);
  }

  /** Throws unless exactly the evicted records of {@code bucket} have returned. */
  void checkReloadedBucket(int bucket) {
    if (evictedDigests[bucket] != 0) {
      throw createViolation(
          "the reloaded records of bucket=%d differ from the evicted ones", bucket);
    }
  }

  long computeEvictedBytes() {
    return Arrays.stream(evictedBytes).sum();
  }

  boolean hasEvictedRecords(int bucket) {
    return evictedBytes[bucket] != 0;
  }

  /** Deletes the records of {@code bucket} that are evicted, and returns the digest's change. */
  long removeEvictedRecords(int bucket) {
    int first = bucket * BUCKET_WIDTH;
    bucketTotals[first + DATA_BYTES] -= evictedBytes[bucket];
    evictedTables.removeBucket(
        bucket,
        (tableId, count, sizeBytes) -> {
          recordCount -= count;
          dataBytes -= sizeBytes;
          tables.removeRecords(tableId, count, sizeBytes);
          bucketTotals[first + RECORD_COUNT] -= count;
          bucketTotals[first + DATA_BYTES] += Records.HEADER_BYTES * count;
        });
    long digestDelta = -evictedDigests[bucket];
    digest += digestDelta;
    bucketTotals[first + DIGEST] += digestDelta;
    evictedDigests[bucket] = 0;
    evictedBytes[bucket] = 0;
    return digestDelta;
  }

  /** Replaces the older mark, unless a record has had a version above {@code snapshot}. */
  void addMark(long snapshot) {
    applyPendingChanges();
    if (snapshot >= maxVersion && snapshot > newerMark) {
      olderMark = newerMark;
      newerMark = snapshot;
      for (int first = 0; first < bucketTotals.length; first += BUCKET_WIDTH) {
        bucketTotals[first + OLDER_MARK_DIGEST] = bucketTotals[first + NEWER_MARK_DIGEST];
        bucketTotals[first + NEWER_MARK_DIGEST] = 0;
      }
    }
  }

  /** Returns the highest mark at or below {@code snapshot}, or 0. */
  long findMark(long snapshot) {
    if (newerMark <= snapshot) {
      return newerMark;
    }
    return olderMark <= snapshot ? olderMark : 0;
  }

  /** Returns the digest of the resident records above {@code mark}, a result of findMark. */
  long getResidentDigest(int bucket, long mark) {
    if (mark == 0) {
      return getBucketDigest(bucket) - evictedDigests[bucket];
    }
    return getBucketField(bucket, mark == newerMark ? NEWER_MARK_DIGEST : OLDER_MARK_DIGEST);
  }

  /**
   * Returns false if a bucket's digest is known to be wrong. A cursor that skips records would not
   * notice that, and no restore would accept a file with that digest.
   */
  boolean hasValidDigests() {
    return !hasRemovedDamagedRecord
        && digest
            == IntStream.range(0, BucketRange.BUCKET_COUNT).mapToLong(this::getBucketDigest).sum();
  }

  /** Passes each later change of the digest to {@code cursor}, instead of one that it overlaps. */
  void addCursor(VerifyingCursor cursor) {
    cursors.removeIf(other -> other.isFinished() || other.overlaps(cursor));
    cursors.add(cursor);
  }

  long getBucketDigest(int bucket) {
    return getBucketField(bucket, DIGEST);
  }

  long getBucketRecordCount(int bucket) {
    return getBucketField(bucket, RECORD_COUNT);
  }

  long getBucketDataBytes(int bucket) {
    return getBucketField(bucket, DATA_BYTES);
  }

  long getResidentBytes(int bucket) {
    return getBucketDataBytes(bucket)
        + Records.HEADER_BYTES * getBucketRecordCount(bucket)
        - evictedBytes[bucket];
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

  private void copyValue(long record, int valueSize) {
    if (valueBuffer.length < valueSize) {
      valueBuffer = new byte[SlabAllocator.roundUpSize(valueSize)];
    }
    NativeMemory.copyToArray(Records.getValueAddress(record), valueBuffer, 0, valueSize);
  }

  /** Returns the change of the evicted records' digest. */
  private long addEvictedRecord(
      long sign, KeySlice key, long version, long valueHash, int valueSize, long expiryMillis) {
    int bucket = BucketRange.getBucket(key.partitionHash);
    int expiryBytes = expiryMillis == Mutation.NO_EXPIRY ? 0 : Long.BYTES;
    evictedBytes[bucket] += sign * (Records.HEADER_BYTES + key.getSize() + valueSize + expiryBytes);
    evictedTables.addRecord(bucket, key, sign, sign * (key.getSize() + valueSize));
    long digestDelta = sign * hashRecord(key, version, valueHash, expiryMillis);
    evictedDigests[bucket] += digestDelta;
    addMarkDigests(bucket * BUCKET_WIDTH, version, -digestDelta);
    for (int index = 0; index < cursors.size(); index++) {
      cursors.get(index).recordEviction(bucket, key, version, digestDelta);
    }
    return digestDelta;
  }

  private void updateTotals(
      long sign, KeySlice key, long version, long valueHash, int valueSize, long expiryMillis) {
    long digestDelta = sign * hashRecord(key, version, valueHash, expiryMillis);
    digest += digestDelta;
    int bucket = BucketRange.getBucket(key.partitionHash);
    for (int index = 0; index < cursors.size(); index++) {
      cursors.get(index).recordWrite(bucket, key, version, digestDelta);
    }
    long bytesDelta = sign * (key.getSize() + valueSize);
    recordCount += sign;
    dataBytes += bytesDelta;
    tables.addRecord(key, sign, bytesDelta);
    if (expiryMillis != Mutation.NO_EXPIRY) {
      tables.addExpiringRecord(key, sign);
    }
    if ((recordCount | dataBytes) < 0) {
      throw createViolation("recordCount=%d or dataBytes=%d is negative", recordCount, dataBytes);
    }
    if (pendingEnd == pendingChanges.length) {
      applyPendingChanges();
    }
    pendingChanges[pendingEnd++] = bucket;
    pendingChanges[pendingEnd++] = digestDelta;
    pendingChanges[pendingEnd++] = sign;
    int expiryBytes = expiryMillis == Mutation.NO_EXPIRY ? 0 : Long.BYTES;
    pendingChanges[pendingEnd++] = bytesDelta + sign * expiryBytes;
    pendingChanges[pendingEnd++] = version;
  }

  private long getBucketField(int bucket, int field) {
    applyPendingChanges();
    return bucketTotals[bucket * BUCKET_WIDTH + field];
  }

  private void applyPendingChanges() {
    for (int change = 0; change < pendingEnd; change += CHANGE_WIDTH) {
      int first = (int) pendingChanges[change] * BUCKET_WIDTH;
      bucketTotals[first + DIGEST] += pendingChanges[change + 1 + DIGEST];
      bucketTotals[first + RECORD_COUNT] += pendingChanges[change + 1 + RECORD_COUNT];
      bucketTotals[first + DATA_BYTES] += pendingChanges[change + 1 + DATA_BYTES];
      long version = pendingChanges[change + CHANGE_WIDTH - 1];
      addMarkDigests(first, version, pendingChanges[change + 1 + DIGEST]);
      maxVersion = Math.max(maxVersion, version);
    }
    pendingEnd = 0;
  }

  /** The masks avoid branches, which would be unpredictable. */
  private void addMarkDigests(int first, long version, long digestDelta) {
    bucketTotals[first + OLDER_MARK_DIGEST] += digestDelta & ((olderMark - version) >> 63);
    bucketTotals[first + NEWER_MARK_DIGEST] += digestDelta & ((newerMark - version) >> 63);
  }
}
