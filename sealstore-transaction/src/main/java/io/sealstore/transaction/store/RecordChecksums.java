package io.sealstore.transaction.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sealstore.protocol.codec.EncodedListBuilder;

/**
 * The two checksums of a version, which a read verifies before it uses it. That of the header also
 * covers the key and the expiry time, so a read that needs no value does not hash it. A failed
 * verification throws {@link CorruptRecordException}.
 */
final class RecordChecksums {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private RecordChecksums() {}

  static long hashValue(byte[] source, int offset, int valueSize) {
    return HASHER.hashBytesToLong(source, offset, valueSize);
  }

  /** Follows all other writes of {@code block}. */
  static void writeChecksums(long block, KeySlice key, long valueHash) {
    Records.setChecksums(block, computeChecksums(block, key, valueHash));
  }

  static boolean matchesChecksums(long block, KeySlice key, long valueHash) {
    return Records.getChecksums(block) == computeChecksums(block, key, valueHash);
  }

  /** Verifies a record, tombstone or partition header of an index, with its own key. */
  static void verifyHeader(long block) {
    verifyHeader(block, new KeySlice().wrapRecord(block));
  }

  static void verifyHeader(long version, KeySlice key) {
    if (Records.getChecksums(version) >>> Character.SIZE != hashHeader(version, key)) {
      throw new CorruptRecordException("header", Records.getVersion(version));
    }
  }

  /** Returns a verified copy of the value. */
  static byte[] copyValue(long version) {
    byte[] value = Records.copyValue(version);
    verifyValue(version, value, 0);
    return value;
  }

  /** Adds the fields that a value and a row of a reply end with: version, value and expiry time. */
  static void encodeVersion(long version, EncodedListBuilder output) {
    int valueSize = Records.getValueSize(version);
    output.addLong(Records.getVersion(version));
    int offset = output.addBytes(valueSize);
    NativeMemory.copyToArray(
        Records.getValueAddress(version), output.getArray(), offset, valueSize);
    verifyValue(version, output.getArray(), offset);
    output.addVarint(Records.getExpiryMillis(version));
  }

  /** Verifies the copy of the value at {@code offset}, and returns its hash. */
  static long verifyValue(long version, byte[] copy, int offset) {
    long valueHash = hashValue(copy, offset, Records.getValueSize(version));
    if ((char) Records.getChecksums(version) != (char) valueHash) {
      throw new CorruptRecordException("value", Records.getVersion(version));
    }
    return valueHash;
  }

  private static int computeChecksums(long block, KeySlice key, long valueHash) {
    return hashHeader(block, key) << Character.SIZE | (char) valueHash;
  }

  /** The undo log's copy of a tombstone has neither a value size nor an expiry time. */
  private static char hashHeader(long block, KeySlice key) {
    boolean isTombstone = Records.isTombstone(block);
    return (char)
        HASHER.hashLongLongLongToLong(
            key.indexHash + (isTombstone ? -1 : Records.getValueSize(block)),
            Records.getVersion(block),
            isTombstone ? 0 : Records.getExpiryMillis(block));
  }
}
