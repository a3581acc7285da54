package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.TableSize;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** The count and size of the stored records of each table. */
final class TableTotals {
  /** Bounds the heap. Further tables count as one, whose name no table has. */
  static final int MAX_TABLE_COUNT = 10_000;

  private static final String IDEMPOTENCY_TABLE = IdempotencyRecord.createKey("").getTable();

  private static final class Total {
    final String name;
    long recordCount;
    long sizeBytes;

    Total(String name) {
      this.name = name;
    }
  }

  private final Long2ObjectHashMap<Total> totalsByTableId = new Long2ObjectHashMap<>();
  private final long[] expiringCounts = new long[Long.SIZE];
  private final Total otherTables = new Total(TableSize.OTHER_TABLES);

  /** {@code sign} is 1 for a record that is stored, and -1 for one that is removed. */
  void addRecord(KeySlice key, long sign, long bytesDelta) {
    long tableId = Key.computeTableId(key.bytes, key.prefixOffset);
    Total total = totalsByTableId.get(tableId);
    if (total == null) {
      total = addTable(tableId, key.copyKey());
    }
    total.recordCount += sign;
    total.sizeBytes += bytesDelta;
  }

  /** As {@link #addRecord}, in addition for a record with an expiry time. */
  void addExpiringRecord(KeySlice key, long sign) {
    if (!Key.isInSystemTable(key.bytes, key.prefixOffset)) {
      expiringCounts[Key.computeTableGroup(key.bytes, key.prefixOffset)] += sign;
    }
  }

  /** Has a bit for each {@linkplain Key#computeTableGroup group} that may have expiring records. */
  long computeExpiringGroups() {
    long groups = 0;
    for (int group = 0; group < Long.SIZE; group++) {
      groups |= expiringCounts[group] > 0 ? 1L << group : 0;
    }
    return groups;
  }

  void removeRecords(long tableId, long recordCount, long sizeBytes) {
    Total total = totalsByTableId.getOrDefault(tableId, otherTables);
    total.recordCount -= recordCount;
    total.sizeBytes -= sizeBytes;
  }

  /** Counters count toward their table. Of the reserved tables, only the keys can be large. */
  List<TableSize> listSizes() {
    return TableSize.mergeSizes(
        Stream.concat(
                totalsByTableId.values().stream().filter(TableTotals::isListed),
                Stream.of(otherTables))
            .filter(total -> total.recordCount > 0)
            .map(total -> new TableSize(total.name, total.recordCount, total.sizeBytes)));
  }

  private static boolean isListed(Total total) {
    return !total.name.startsWith("$") || total.name.equals(IDEMPOTENCY_TABLE);
  }

  /** A table with records in {@link #otherTables} must not get a total of its own. */
  private Total addTable(long tableId, Key key) {
    if (otherTables.recordCount > 0) {
      return otherTables;
    }
    if (totalsByTableId.size() == MAX_TABLE_COUNT) {
      totalsByTableId.values().removeIf(total -> total.recordCount == 0);
      if (totalsByTableId.size() > MAX_TABLE_COUNT / 10 * 9) {
        return otherTables;
      }
    }
    var total = new Total(key.getTable().substring(key.isCounter() ? 1 : 0));
    totalsByTableId.put(tableId, total);
    return total;
  }
}
