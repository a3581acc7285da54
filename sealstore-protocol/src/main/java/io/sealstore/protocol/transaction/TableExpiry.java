package io.sealstore.protocol.transaction;

import static java.util.stream.Collectors.toMap;

import io.sealstore.Key;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * A lower bound of the expiry times in a group of tables. Tables share a fixed number of groups by
 * the hashes of their names, so that their number limits neither a reader nor its reports.
 */
public record TableExpiry(int tableGroup, long earliestMillis) {
  public static final int GROUP_COUNT = 256;

  /** Returns one element for each record in {@code expiryTimes}. */
  public static Stream<TableExpiry> streamExpiries(Map<Key, Long> expiryTimes) {
    return expiryTimes.entrySet().stream()
        .map(record ->
            new TableExpiry(getTableGroup(record.getKey().getEncoded(), 0), record.getValue()));
  }

  /** Returns the group of the table of the encoded key at {@code keyOffset}. */
  public static int getTableGroup(byte[] bytes, int keyOffset) {
    return Math.floorMod(Key.hashTable(bytes, keyOffset), GROUP_COUNT);
  }

  /** Returns the earliest of {@code expiries} for each group. */
  public static List<TableExpiry> selectEarliest(Stream<TableExpiry> expiries) {
    BinaryOperator<TableExpiry> selector =
        BinaryOperator.minBy(Comparator.comparingLong(TableExpiry::earliestMillis));
    return List.copyOf(
        expiries
            .collect(toMap(TableExpiry::tableGroup, expiry -> expiry, selector, TreeMap::new))
            .values());
  }
}
