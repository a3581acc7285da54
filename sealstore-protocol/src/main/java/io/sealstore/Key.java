package io.sealstore;

import static io.sealstore.Limits.checkLimit;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.protocol.KeyHashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The immutable address of a record: a table, a partition key and an optional sort key. The records
 * of one partition are ordered by the unsigned bytes of their sort keys. Strings are stored as
 * UTF-8.
 */
public final class Key implements Comparable<Key> {
  /** An encoded key starts with the table's size (one byte) and the partition key's (two bytes). */
  private static final int HEADER_BYTES = 3;

  /** A counter's table name has one byte more. */
  private static final int MAX_PREFIX_BYTES =
      HEADER_BYTES + Limits.MAX_TABLE_BYTES + 1 + Limits.MAX_PARTITION_KEY_BYTES;

  /** First byte of the tables that hold Sealstore's own records. */
  private static final byte SYSTEM_TABLE_PREFIX = '$';

  /** First byte of the tables that hold the values of counters. */
  private static final byte COUNTER_TABLE_PREFIX = '#';

  private static final byte[] EMPTY = {};

  private final byte[] encoded;
  private final int sortKeyOffset;
  private final long partitionHash;
  private final long hash;

  private Key(byte[] encoded) {
    if (encoded.length < HEADER_BYTES || encoded[0] <= 0) {
      throw new IllegalArgumentException("key has no table name");
    }
    this.encoded = encoded;
    this.sortKeyOffset = readPrefixSize(encoded, 0);
    int partitionKeyBytes = sortKeyOffset - HEADER_BYTES - encoded[0];
    checkLimit("sortKeyOffset", sortKeyOffset, encoded.length);
    checkSizes(encoded[0] - (isCounter() ? 1 : 0), partitionKeyBytes, getSortKeySize());
    this.partitionHash = KeyHashes.hashPartition(encoded, sortKeyOffset);
    this.hash = KeyHashes.hashKey(partitionHash, encoded, sortKeyOffset, getSortKeySize());
  }

  private Key(Key partition, byte[] sortKey) {
    checkLimit("sortKeyBytes", sortKey.length, Limits.MAX_SORT_KEY_BYTES);
    this.sortKeyOffset = partition.sortKeyOffset;
    this.encoded = Arrays.copyOf(partition.encoded, sortKeyOffset + sortKey.length);
    System.arraycopy(sortKey, 0, encoded, sortKeyOffset, sortKey.length);
    this.partitionHash = partition.partitionHash;
    this.hash = KeyHashes.hashKey(partitionHash, encoded, sortKeyOffset, sortKey.length);
  }

  /** Returns the key with an empty sort key, which is the first key of its partition. */
  public static Key of(String table, String partitionKey) {
    return of(table, encodeText("partitionKey", partitionKey), EMPTY);
  }

  /** Returns the key with the UTF-8 encodings of {@code partitionKey} and {@code sortKey}. */
  public static Key of(String table, String partitionKey, String sortKey) {
    return of(table, encodeText("partitionKey", partitionKey), encodeText("sortKey", sortKey));
  }

  /**
   * Returns the key with a binary partition key and sort key.
   *
   * @throws IllegalArgumentException if a part exceeds its {@linkplain Limits limit}, or {@code
   *     table} is empty or starts with one of the reserved characters {@code $} and {@code #}
   */
  public static Key of(String table, byte[] partitionKey, byte[] sortKey) {
    byte[] tableBytes = encodeTable(table);
    checkSizes(tableBytes.length, partitionKey.length, sortKey.length);
    return encodeKey(tableBytes, partitionKey, sortKey);
  }

  /** Internal. Rejects a name that {@link #of(String, byte[], byte[])} rejects. */
  public static void checkTable(String table) {
    checkSizes(encodeTable(table).length, 0, 0);
  }

  private static byte[] encodeTable(String table) {
    byte[] tableBytes = encodeText("table", table);
    if (table.isEmpty()
        || tableBytes[0] == SYSTEM_TABLE_PREFIX
        || tableBytes[0] == COUNTER_TABLE_PREFIX) {
      throw new IllegalArgumentException(
          "table=\"" + table + "\" is empty or starts with a reserved character, $ or #");
    }
    return tableBytes;
  }

  /** Internal. Returns a key in the reserved table {@code "$" + name}. */
  public static Key ofSystemTable(String name, byte[] partitionKey, byte[] sortKey) {
    byte[] tableBytes = ((char) SYSTEM_TABLE_PREFIX + name).getBytes(UTF_8);
    checkSizes(tableBytes.length, partitionKey.length, sortKey.length);
    return encodeKey(tableBytes, partitionKey, sortKey);
  }

  /** Internal. Returns the first key of a user's table, or of the table of its counters. */
  public static Key ofScannedTable(String table) {
    return table.length() > 1 && table.charAt(0) == COUNTER_TABLE_PREFIX
        ? of(table.substring(1), "").toCounterKey()
        : of(table, "");
  }

  /** Internal. Validates and takes ownership of the result of {@link #getEncoded}. */
  public static Key wrapEncoded(byte[] encoded) {
    return new Key(encoded);
  }

  /** Internal. Returns the {@link #getSortKeyOffset} of the encoded key at {@code keyOffset}. */
  public static int readPrefixSize(byte[] bytes, int keyOffset) {
    int partitionKeyBytes = (bytes[keyOffset + 1] & 0xFF) << 8 | (bytes[keyOffset + 2] & 0xFF);
    return HEADER_BYTES + bytes[keyOffset] + partitionKeyBytes;
  }

  /** Internal. Validates the prefix of a key that is not a counter's, and returns its size. */
  public static int checkRecordPrefix(byte[] bytes, int keyOffset) {
    int prefixSize = readPrefixSize(bytes, keyOffset);
    int tableBytes = bytes[keyOffset];
    if (tableBytes <= 0 || bytes[keyOffset + HEADER_BYTES] == COUNTER_TABLE_PREFIX) {
      throw new IllegalArgumentException("key has no table name, or is a counter");
    }
    checkSizes(tableBytes, prefixSize - HEADER_BYTES - tableBytes, 0);
    return prefixSize;
  }

  /** Rejects a result of {@link #readPrefixSize} that no key has. */
  public static void checkPrefixSize(int prefixSize) {
    if (prefixSize <= HEADER_BYTES || prefixSize > MAX_PREFIX_BYTES) {
      throw new IllegalArgumentException("prefixSize=" + prefixSize + " of a key is invalid");
    }
  }

  /** Internal. Returns a weak hash of the table of the encoded key at {@code keyOffset}. */
  public static int hashTable(byte[] bytes, int keyOffset) {
    int tableHash = 0;
    for (int index = 0; index < bytes[keyOffset]; index++) {
      tableHash = 31 * tableHash + bytes[keyOffset + HEADER_BYTES + index];
    }
    return tableHash;
  }

  /** Internal. Returns a strong hash of the table of the encoded key at {@code keyOffset}. */
  public static long computeTableId(byte[] bytes, int keyOffset) {
    return KeyHashes.hashPartition(bytes, keyOffset + HEADER_BYTES, bytes[keyOffset]);
  }

  /** Internal. Returns which of 64 groups of tables has the encoded key at {@code keyOffset}. */
  public static int computeTableGroup(byte[] bytes, int keyOffset) {
    return (int) computeTableId(bytes, keyOffset) & (Long.SIZE - 1);
  }

  /** Internal. Returns whether the encoded key at the start of {@code bytes} has this table. */
  public boolean hasSameTable(byte[] bytes) {
    return Arrays.equals(
        encoded,
        HEADER_BYTES,
        HEADER_BYTES + encoded[0],
        bytes,
        HEADER_BYTES,
        HEADER_BYTES + bytes[0]);
  }

  /**
   * Internal. Returns whether the encoded key is a record or a counter of the UTF-8 {@code table}.
   */
  public static boolean isInTable(byte[] bytes, int keyOffset, byte[] table) {
    int endOffset = keyOffset + HEADER_BYTES + bytes[keyOffset];
    return Arrays.equals(bytes, findTableName(bytes, keyOffset), endOffset, table, 0, table.length);
  }

  /** Internal. As {@link #isInTable}, for every table whose name starts with {@code prefix}. */
  public static boolean hasTablePrefix(byte[] bytes, int keyOffset, byte[] prefix) {
    int nameOffset = findTableName(bytes, keyOffset);
    int endOffset =
        Math.min(nameOffset + prefix.length, keyOffset + HEADER_BYTES + bytes[keyOffset]);
    return Arrays.equals(bytes, nameOffset, endOffset, prefix, 0, prefix.length);
  }

  /** Internal. Returns whether the partition key of the encoded key starts with {@code prefix}. */
  public static boolean hasPartitionPrefix(byte[] bytes, int keyOffset, byte[] prefix) {
    int startOffset = keyOffset + HEADER_BYTES + bytes[keyOffset];
    int endOffset =
        Math.min(startOffset + prefix.length, keyOffset + readPrefixSize(bytes, keyOffset));
    return Arrays.equals(bytes, startOffset, endOffset, prefix, 0, prefix.length);
  }

  /** Internal. Returns whether the encoded key is a record or a counter of a reserved table. */
  public static boolean isInSystemTable(byte[] bytes, int keyOffset) {
    return bytes[findTableName(bytes, keyOffset)] == SYSTEM_TABLE_PREFIX;
  }

  private static int findTableName(byte[] bytes, int keyOffset) {
    int offset = keyOffset + HEADER_BYTES;
    return bytes[offset] == COUNTER_TABLE_PREFIX && bytes[keyOffset] > 1 ? offset + 1 : offset;
  }

  /** Returns the table name. */
  public String getTable() {
    return new String(encoded, HEADER_BYTES, encoded[0], UTF_8);
  }

  /** Returns the partition key decoded as UTF-8. */
  public String getPartitionKey() {
    return new String(getPartitionKeyBytes(), UTF_8);
  }

  /** Returns a copy of the partition key. */
  public byte[] getPartitionKeyBytes() {
    return Arrays.copyOfRange(encoded, HEADER_BYTES + encoded[0], sortKeyOffset);
  }

  /** Returns the sort key decoded as UTF-8. */
  public String getSortKey() {
    return new String(encoded, sortKeyOffset, getSortKeySize(), UTF_8);
  }

  /** Returns a copy of the sort key. */
  public byte[] getSortKeyBytes() {
    return Arrays.copyOfRange(encoded, sortKeyOffset, encoded.length);
  }

  /** Returns the key with {@code sortKey} in the same partition. */
  public Key withSortKey(byte[] sortKey) {
    return new Key(this, sortKey);
  }

  /** Internal. Returns the key of the record that holds the counter with this name. */
  public Key toCounterKey() {
    byte[] tableBytes = ((char) COUNTER_TABLE_PREFIX + getTable()).getBytes(UTF_8);
    return encodeKey(tableBytes, getPartitionKeyBytes(), getSortKeyBytes());
  }

  /** Internal. The inverse of {@link #toCounterKey}. */
  public Key toCounterName() {
    byte[] tableBytes = Arrays.copyOfRange(encoded, HEADER_BYTES + 1, HEADER_BYTES + encoded[0]);
    return encodeKey(tableBytes, getPartitionKeyBytes(), getSortKeyBytes());
  }

  /** Internal. Returns whether this is a result of {@link #toCounterKey}. */
  public boolean isCounter() {
    return encoded[HEADER_BYTES] == COUNTER_TABLE_PREFIX;
  }

  /** Internal. Returns header, table, partition key and sort key. The array must not be changed. */
  public byte[] getEncoded() {
    return encoded;
  }

  /** Internal. Returns the index of the sort key in {@link #getEncoded}. */
  public int getSortKeyOffset() {
    return sortKeyOffset;
  }

  /** Returns the size of the sort key in bytes. */
  public int getSortKeySize() {
    return encoded.length - sortKeyOffset;
  }

  /** Internal. Returns the hash of table and partition key, which selects the shard. */
  public long getPartitionHash() {
    return partitionHash;
  }

  /** Internal. Returns the hash that stands for this key in conflict detection. */
  public long getHash() {
    return hash;
  }

  /** Orders the keys of one partition by sort key. The order of partitions is unspecified. */
  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(encoded, other.encoded);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other == this
        || (other instanceof Key key && hash == key.hash && Arrays.equals(encoded, key.encoded));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }

  @Override
  public String toString() {
    String sortKeySuffix = getSortKeySize() == 0 ? "" : ", " + getSortKey();
    return "(" + getTable() + ", " + getPartitionKey() + sortKeySuffix + ")";
  }

  private static Key encodeKey(byte[] table, byte[] partitionKey, byte[] sortKey) {
    int sortKeyOffset = HEADER_BYTES + table.length + partitionKey.length;
    byte[] encoded = new byte[sortKeyOffset + sortKey.length];
    encoded[0] = (byte) table.length;
    encoded[1] = (byte) (partitionKey.length >>> 8);
    encoded[2] = (byte) partitionKey.length;
    System.arraycopy(table, 0, encoded, HEADER_BYTES, table.length);
    System.arraycopy(partitionKey, 0, encoded, HEADER_BYTES + table.length, partitionKey.length);
    System.arraycopy(sortKey, 0, encoded, sortKeyOffset, sortKey.length);
    return new Key(encoded);
  }

  private static void checkSizes(int tableBytes, int partitionKeyBytes, int sortKeyBytes) {
    checkLimit("tableBytes", tableBytes, Limits.MAX_TABLE_BYTES);
    checkLimit("partitionKeyBytes", partitionKeyBytes, Limits.MAX_PARTITION_KEY_BYTES);
    checkLimit("sortKeyBytes", sortKeyBytes, Limits.MAX_SORT_KEY_BYTES);
  }

  /**
   * Internal. Returns the UTF-8 encoding of {@code text}, and rejects an unpaired surrogate. {@link
   * String#getBytes} replaces that by '?', which would alias two keys.
   */
  public static byte[] encodeText(String name, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
          throw new IllegalArgumentException(name + " has an unpaired surrogate at index=" + index);
        }
        index++;
      }
    }
    return text.getBytes(UTF_8);
  }
}
