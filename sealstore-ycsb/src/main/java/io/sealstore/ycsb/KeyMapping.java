package io.sealstore.ycsb;

import io.sealstore.Key;
import java.util.Optional;

/**
 * Maps YCSB's one ordered key space to partitions by range. A key is "user" and a decimal number.
 * Its first {@link #DIGIT_COUNT} digits, padded with zeros, are the partition key, and the whole
 * key is the sort key. Visiting the partitions in numeric order therefore visits all keys in order.
 */
final class KeyMapping {
  private static final String KEY_PREFIX = "user";
  private static final int DIGIT_COUNT = 2;
  private static final int LAST_PARTITION = 99;

  private KeyMapping() {}

  static Key mapKey(String table, String ycsbKey) {
    int endIndex = KEY_PREFIX.length() + DIGIT_COUNT;
    String padded = ycsbKey + "0".repeat(DIGIT_COUNT);
    if (!ycsbKey.startsWith(KEY_PREFIX)
        || !padded.substring(KEY_PREFIX.length(), endIndex).chars().allMatch(Character::isDigit)) {
      throw new IllegalArgumentException(
          "key=" + ycsbKey + " is not " + KEY_PREFIX + " followed by digits");
    }
    return Key.of(table, padded.substring(KEY_PREFIX.length(), endIndex), ycsbKey);
  }

  /** Returns the first key of the partition that follows the one of {@code key}, if any. */
  static Optional<Key> findNextPartition(Key key) {
    int partition = Integer.parseInt(key.getPartitionKey());
    return partition == LAST_PARTITION
        ? Optional.empty()
        : Optional.of(Key.of(key.getTable(), "%02d".formatted(partition + 1)));
  }
}
