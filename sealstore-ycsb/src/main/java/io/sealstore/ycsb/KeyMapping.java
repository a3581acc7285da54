package io.sealstore.ycsb;

import io.sealstore.Key;
import java.util.Locale;
import java.util.Optional;

/**
 * Maps each field of a YCSB row to one record, in partitions by range. A YCSB key is "user" and a
 * decimal number. Its first two digits, padded with zeros, are the partition key. The sort key is
 * the whole key, a slash, which sorts below every digit, and the field name. Visiting the
 * partitions in numeric order therefore visits the rows in key order.
 */
final class KeyMapping {
  private static final String KEY_PREFIX = "user";
  private static final char SEPARATOR = '/';
  private static final int LAST_PARTITION = 99;

  private KeyMapping() {}

  /** With an empty {@code field}, the sort key is a prefix of those of all fields of the row. */
  static Key mapKey(String table, String rowKey, String field) {
    if (!rowKey.startsWith(KEY_PREFIX)
        || !rowKey.chars().skip(KEY_PREFIX.length()).allMatch(Character::isDigit)) {
      throw new IllegalArgumentException(
          "key=" + rowKey + " is not " + KEY_PREFIX + " followed by digits");
    }
    String partitionKey = (rowKey + "00").substring(KEY_PREFIX.length(), KEY_PREFIX.length() + 2);
    return Key.of(table, partitionKey, rowKey + SEPARATOR + field);
  }

  static String getRowKey(Key key) {
    String sortKey = key.getSortKey();
    return sortKey.substring(0, sortKey.indexOf(SEPARATOR));
  }

  static String getField(Key key) {
    String sortKey = key.getSortKey();
    return sortKey.substring(sortKey.indexOf(SEPARATOR) + 1);
  }

  /** Returns the first key of the partition that follows the one of {@code key}, if any. */
  static Optional<Key> findNextPartition(Key key) {
    int partition = Integer.parseInt(key.getPartitionKey());
    return partition == LAST_PARTITION
        ? Optional.empty()
        : Optional.of(Key.of(key.getTable(), String.format(Locale.ROOT, "%02d", partition + 1)));
  }
}
