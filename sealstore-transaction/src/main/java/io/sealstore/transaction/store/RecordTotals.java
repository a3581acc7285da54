package io.sealstore.transaction.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The count, size and digest of the live records. A digest is the sum of the hashes of each
 * record's key, version and value, so it does not depend on the order of the writes.
 */
final class RecordTotals {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private byte[] valueBuffer = KeySlice.NO_BYTES;
  private @Nullable VerifyingCursor cursor;
  private long digest;
  private long recordCount;
  private long dataBytes;

  static long hashRecord(
      KeySlice key, long version, byte[] source, int valueOffset, int valueSize) {
    long valueHash = HASHER.hashBytesToLong(source, valueOffset, valueSize);
    return HASHER.hashLongLongLongToLong(key.indexHash, version, valueHash);
  }

  void addRecord(KeySlice key, long version, int valueOffset, int valueSize) {
    updateTotals(1, key, version, key.bytes, valueOffset, valueSize);
  }

  /** Hashes the stored value, so a value that was corrupted in memory changes the digest. */
  void removeRecord(KeySlice key, long record) {
    int valueSize = Records.getValueSize(record);
    if (valueBuffer.length < valueSize) {
      valueBuffer = new byte[SlabAllocator.roundUpSize(valueSize)];
    }
    NativeMemory.copyToArray(Records.getValueAddress(record), valueBuffer, 0, valueSize);
    updateTotals(-1, key, Records.getVersion(record), valueBuffer, 0, valueSize);
  }

  /** Passes each later change of the digest to {@code cursor}, instead of an earlier one. */
  void setCursor(VerifyingCursor cursor) {
    this.cursor = cursor;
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
      long sign, KeySlice key, long version, byte[] source, int valueOffset, int valueSize) {
    long digestDelta = sign * hashRecord(key, version, source, valueOffset, valueSize);
    digest += digestDelta;
    if (cursor != null) {
      cursor.recordWrite(key, digestDelta);
    }
    recordCount += sign;
    dataBytes += sign * (key.getSize() + valueSize);
  }
}
