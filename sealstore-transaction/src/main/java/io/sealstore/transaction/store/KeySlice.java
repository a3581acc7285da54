package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.transaction.format.MutationSink;
import java.util.Arrays;

/**
 * A reusable view of the prefix and the sort key of an encoded key in an array, with its hashes.
 */
final class KeySlice {
  static final byte[] NO_BYTES = {};

  byte[] bytes = NO_BYTES;
  int prefixOffset;
  int prefixSize;
  int sortKeyOffset;
  int sortKeySize;
  long partitionHash;

  /** The partition's hash for a key without a sort key, and otherwise the key's. */
  long indexHash;

  /** Returns the key with {@code sortKey}, which may exceed the size limit, in a partition. */
  static KeySlice ofBound(Key partition, byte[] sortKey) {
    int prefixSize = partition.getSortKeyOffset();
    byte[] bytes = Arrays.copyOf(partition.getEncoded(), prefixSize + sortKey.length);
    System.arraycopy(sortKey, 0, bytes, prefixSize, sortKey.length);
    return new KeySlice().wrapEncoded(bytes, bytes.length);
  }

  /** Views the first {@code keySize} bytes of {@code source}. */
  KeySlice wrapEncoded(byte[] source, int keySize) {
    wrapPrefix(source, 0);
    return setSortKey(prefixSize, keySize - prefixSize);
  }

  /** Views another partition. {@link #setSortKey} must follow. */
  void wrapPrefix(byte[] source, int offset) {
    bytes = source;
    prefixOffset = offset;
    prefixSize = Key.readPrefixSize(source, offset);
    partitionHash = KeyHashes.hashPartition(source, offset, prefixSize);
  }

  KeySlice setSortKey(int offset, int size) {
    sortKeyOffset = offset;
    sortKeySize = size;
    indexHash = size > 0 ? KeyHashes.hashKey(partitionHash, bytes, offset, size) : partitionHash;
    return this;
  }

  KeySlice wrapKey(Key key) {
    bytes = key.getEncoded();
    prefixOffset = 0;
    prefixSize = key.getSortKeyOffset();
    sortKeyOffset = prefixSize;
    sortKeySize = key.getSortKeySize();
    partitionHash = key.getPartitionHash();
    indexHash = hasSortKey() ? key.getHash() : partitionHash;
    return this;
  }

  /** Views a heap copy of the key of {@code record}. */
  KeySlice wrapRecord(long record) {
    byte[] key = Records.copyEncodedKey(record);
    return wrapEncoded(key, key.length);
  }

  /** Views a copy of the prefix of {@code key}. {@link #loadSortKey} must follow. */
  KeySlice copyPrefix(KeySlice key) {
    if (bytes.length < key.prefixSize) {
      bytes = new byte[key.prefixSize];
    }
    System.arraycopy(key.bytes, key.prefixOffset, bytes, 0, key.prefixSize);
    prefixOffset = 0;
    prefixSize = key.prefixSize;
    partitionHash = key.partitionHash;
    return this;
  }

  /** Views the key of {@code record}, which is in the partition of the last {@link #copyPrefix}. */
  KeySlice loadSortKey(long record) {
    int size = Records.hasSortKey(record) ? Records.getSortKeySize(record) : 0;
    if (bytes.length < prefixSize + size) {
      bytes = Arrays.copyOf(bytes, prefixSize + 2 * size);
    }
    NativeMemory.copyToArray(Records.getSortKeyAddress(record), bytes, prefixSize, size);
    return setSortKey(prefixSize, size);
  }

  Key copyKey() {
    return MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
  }

  boolean hasSortKey() {
    return sortKeySize > 0;
  }

  int getSize() {
    return prefixSize + sortKeySize;
  }

  /** Returns whether {@code record}, which is not a partition header, has this key. */
  boolean matchesRecord(long record) {
    if (!Records.hasSortKey(record)) {
      return !hasSortKey() && matchesPrefix(record);
    }
    return Records.getSortKeySize(record) == sortKeySize
        && NativeMemory.compareBytes(
                bytes, sortKeyOffset, Records.getSortKeyAddress(record), sortKeySize)
            == 0
        && matchesPrefix(Records.getPartitionHeader(record));
  }

  /** Returns whether {@code block}, which has no sort key, belongs to this key's partition. */
  boolean matchesPrefix(long block) {
    return Records.getKeySize(block) == prefixSize
        && NativeMemory.compareBytes(bytes, prefixOffset, Records.getKeyAddress(block), prefixSize)
            == 0;
  }

  /** Compares this key with that of {@code record}, which is in the same partition. */
  int compareSortKey(long record) {
    int recordSize = Records.hasSortKey(record) ? Records.getSortKeySize(record) : 0;
    int order =
        NativeMemory.compareBytes(
            bytes,
            sortKeyOffset,
            Records.getSortKeyAddress(record),
            Math.min(sortKeySize, recordSize));
    return order != 0 ? order : sortKeySize - recordSize;
  }

  /** Compares partitions by hash, and then by prefix. */
  int comparePartition(KeySlice other) {
    int order = Long.compareUnsigned(partitionHash, other.partitionHash);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            bytes,
            prefixOffset,
            prefixOffset + prefixSize,
            other.bytes,
            other.prefixOffset,
            other.prefixOffset + other.prefixSize);
  }

  /** Compares keys by {@linkplain #comparePartition partition}, and then by sort key. */
  int compareKey(KeySlice other) {
    int order = comparePartition(other);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            bytes,
            sortKeyOffset,
            sortKeyOffset + sortKeySize,
            other.bytes,
            other.sortKeyOffset,
            other.sortKeyOffset + other.sortKeySize);
  }
}
