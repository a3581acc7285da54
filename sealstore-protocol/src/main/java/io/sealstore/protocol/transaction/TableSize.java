package io.sealstore.protocol.transaction;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stored records and counters of one table, and the size of their keys and values. */
public record TableSize(String name, long recordCount, long sizeBytes) {
  /** The name under which a reader counts the tables beyond its limit. */
  public static final String OTHER_TABLES = "$other";

  /** Adds up the sizes with equal names, and returns the largest first. */
  public static List<TableSize> mergeSizes(Stream<TableSize> sizes) {
    return sizes
        .collect(Collectors.toMap(TableSize::name, size -> size, TableSize::addSize))
        .values()
        .stream()
        .sorted(
            Comparator.comparingLong(TableSize::sizeBytes)
                .reversed()
                .thenComparing(TableSize::name))
        .toList();
  }

  public TableSize addSize(TableSize other) {
    return new TableSize(name, recordCount + other.recordCount, sizeBytes + other.sizeBytes);
  }
}
