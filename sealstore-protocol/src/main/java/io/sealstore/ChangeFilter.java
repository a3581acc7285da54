package io.sealstore;

import java.util.Collection;
import java.util.List;

/**
 * Selects the changes of a feed.
 *
 * @param tables those whose records and counters are selected, or none to select all
 * @param partitionPrefix the start of each selected partition key, or empty to select all
 */
public record ChangeFilter(List<String> tables, String partitionPrefix) {
  private static final int MAX_TABLE_COUNT = 64;

  /** Sorts the tables, so that equal filters have equal encodings. */
  public ChangeFilter {
    tables = tables.stream().distinct().sorted().toList();
    Limits.checkLimit("tableCount", tables.size(), MAX_TABLE_COUNT);
    tables.forEach(Key::checkTable);
    Limits.checkLimit(
        "partitionPrefixBytes",
        Key.encodeText("partitionPrefix", partitionPrefix).length,
        Limits.MAX_PARTITION_KEY_BYTES);
  }

  /** Returns the filter that selects all partitions of {@code tables}. */
  public static ChangeFilter ofTables(Collection<String> tables) {
    return new ChangeFilter(List.copyOf(tables), "");
  }
}
