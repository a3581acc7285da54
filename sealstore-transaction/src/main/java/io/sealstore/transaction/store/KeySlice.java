package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.KeyHashes;
import java.util.Arrays;

/** A reusable view of an encoded key in a byte array, with its hashes. */
final class KeySlice {
  static final byte[] NO_BYTES = {};

  byte[] bytes = NO_BYTES;
  int offset;
  int size;

  /** The size of the part that precedes the sort key. */
  int prefixSize;

  long partitionHash;

  /** The partition's hash for a key without a sort key, and otherwise the key's. */
  long indexHash;

  /** Returns the key with {@code sortKey}, which may exceed the size limit, in a partition. */
  static KeySlice ofBound(Key partition, byte[] sortKey) {
    int prefixSize = partition.getSortKeyOffset();
    byte[] bytes = Arrays.copyOf(partition.getEncoded(), prefixSize + sortKey.length);
    System.arraycopy(sortKey, 0, bytes, prefixSize, sortKey.length);
    return new KeySlice().wrapBytes(bytes, 0, bytes.length);
  }

  KeySlice wrapBytes(byte[] source, int keyOffset, int keySize) {
    bytes = source;
    offset = keyOffset;
    size = keySize;
    prefixSize = Key.readPrefixSize(source, keyOffset);
    partitionHash = KeyHashes.hashPartition(source, keyOffset, prefixSize);
    indexHash =
        hasSortKey()
            ? KeyHashes.hashKey(partitionHash, source, offset + prefixSize, size - prefixSize)
            : partitionHash;
    return this;
  }

  KeySlice wrapKey(Key key) {
    bytes = key.getEncoded();
    offset = 0;
    size = bytes.length;
    prefixSize = key.getSortKeyOffset();
    partitionHash = key.getPartitionHash();
    indexHash = hasSortKey() ? key.getHash() : partitionHash;
    return this;
  }

  /** Views a heap copy of the key of {@code record}. */
  KeySlice wrapRecord(long record) {
    byte[] key = Records.copyKey(record, 0);
    return wrapBytes(key, 0, key.length);
  }

  boolean hasSortKey() {
    return size > prefixSize;
  }

  /** Returns whether the key of {@code record} is the first {@code keySize} bytes of this key. */
  boolean matchesRecord(long record, int keySize) {
    return Records.getKeySize(record) == keySize
        && NativeMemory.compareBytes(bytes, offset, Records.getKeyAddress(record), keySize) == 0;
  }

  /** Compares this key with that of {@code record}, which is in the same partition. */
  int compareSortKey(long record) {
    int recordKeySize = Records.getKeySize(record);
    int order =
        NativeMemory.compareBytes(
            bytes,
            offset + prefixSize,
            Records.getKeyAddress(record) + prefixSize,
            Math.min(size, recordKeySize) - prefixSize);
    return order != 0 ? order : size - recordKeySize;
  }
}
