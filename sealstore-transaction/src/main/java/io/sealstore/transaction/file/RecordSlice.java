package io.sealstore.transaction.file;

import io.sealstore.Key;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.StoredValues;
import io.sealstore.transaction.format.MutationSink;
import java.util.Arrays;

/**
 * A reusable view of a record or tombstone in an array. Buffers and files have the same encoding,
 * so a merge copies whole records.
 *
 * <pre>
 * record = i64 version, i32 sizeField, u16 keySize, key, body
 * </pre>
 *
 * The size field and the body are those of {@link StoredValues}.
 */
final class RecordSlice {
  private static final int SIZE_FIELD = 8;
  private static final int KEY_SIZE = 12;
  static final int KEY = 14;

  private byte[] bytes = {};
  private int offset;

  /** Appends a mutation, which has the parameters of {@link MutationSink#applyMutation}. */
  static void encodeRecord(
      ByteArray output,
      long version,
      byte[] source,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    int prefixSize = Key.readPrefixSize(source, prefixOffset);
    int sizeField =
        valueSize < 0 ? MutationSink.DELETE : StoredValues.encodeSizeField(valueSize, expiryMillis);
    output.addLong(version);
    output.addInt(sizeField);
    Bytes.putUnsignedShort(
        output.reserveBytes(Character.BYTES), output.size, (char) (prefixSize + sortKeySize));
    output.size += Character.BYTES;
    output.addBytes(source, prefixOffset, prefixSize);
    output.addBytes(source, sortKeyOffset, sortKeySize);
    if (valueSize >= 0) {
      output.addBytes(source, valueOffset, valueSize);
      if (expiryMillis != Mutation.NO_EXPIRY) {
        output.addLong(expiryMillis);
      }
    }
  }

  RecordSlice wrapRecord(byte[] source, int recordOffset) {
    bytes = source;
    offset = recordOffset;
    return this;
  }

  int getSizeBytes() {
    return KEY + getKeySize() + StoredValues.getBodySize(getSizeField());
  }

  boolean isTombstone() {
    return getSizeField() < 0;
  }

  long computePartitionHash() {
    return KeyHashes.hashPartition(bytes, offset + KEY, Key.readPrefixSize(bytes, offset + KEY));
  }

  /** Returns whether the record at {@code otherOffset} of the same array is in this partition. */
  boolean hasPrefixOf(int otherOffset) {
    int prefixSize = Key.readPrefixSize(bytes, offset + KEY);
    return Arrays.equals(
        bytes,
        offset + KEY,
        offset + KEY + prefixSize,
        bytes,
        otherOffset + KEY,
        otherOffset + KEY + prefixSize);
  }

  boolean hasPrefixOf(RecordSlice other) {
    return Arrays.equals(
        bytes,
        offset + KEY,
        getSortKeyOffset(),
        other.bytes,
        other.offset + KEY,
        other.getSortKeyOffset());
  }

  /**
   * Returns eight bytes of the sort key from {@code index} on, big-endian and padded with zeros.
   */
  long readSortKeyWord(int index) {
    int from = getSortKeyOffset() + index;
    int end = offset + KEY + getKeySize();
    if (from >= end) {
      return 0;
    }
    // The header precedes the key, so the array has eight bytes before its end.
    int missingBytes = Math.max(0, from + Long.BYTES - end);
    return Long.reverseBytes(Bytes.getLong(bytes, from - missingBytes))
        << (Byte.SIZE * missingBytes);
  }

  /** Orders the keys that have one partition hash. */
  int compareKey(RecordSlice other) {
    return Arrays.compareUnsigned(
        bytes,
        offset + KEY,
        offset + KEY + getKeySize(),
        other.bytes,
        other.offset + KEY,
        other.offset + KEY + other.getKeySize());
  }

  void copyTo(ByteArray output) {
    output.addBytes(bytes, offset, getSizeBytes());
  }

  /**
   * Passes the record to {@code sink}, with its version as the position, and returns the offset of
   * the prefix that it passed. That is {@code earlierPrefixOffset} if the prefix there is equal.
   */
  int emitRecord(MutationSink sink, int earlierPrefixOffset) {
    int keyOffset = offset + KEY;
    int prefixSize = Key.readPrefixSize(bytes, keyOffset);
    // A prefix starts with its size.
    boolean isEqual =
        Arrays.equals(
            bytes,
            earlierPrefixOffset,
            earlierPrefixOffset + prefixSize,
            bytes,
            keyOffset,
            keyOffset + prefixSize);
    int prefixOffset = isEqual ? earlierPrefixOffset : keyOffset;
    int valueOffset = offset + KEY + getKeySize();
    sink.applyMutation(
        Bytes.getLong(bytes, offset),
        bytes,
        prefixOffset,
        keyOffset + prefixSize,
        getKeySize() - prefixSize,
        valueOffset,
        StoredValues.getValueSize(getSizeField()),
        StoredValues.readExpiryMillis(bytes, valueOffset, getSizeField()));
    return prefixOffset;
  }

  private int getSortKeyOffset() {
    return offset + KEY + Key.readPrefixSize(bytes, offset + KEY);
  }

  private int getSizeField() {
    return Bytes.getInt(bytes, offset + SIZE_FIELD);
  }

  private int getKeySize() {
    return Bytes.getUnsignedShort(bytes, offset + KEY_SIZE);
  }
}
