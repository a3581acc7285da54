package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The specification of a {@link RecordStore}: every version of every key, in sorted maps. */
final class StoreModel {
  private final TreeMap<Key, TreeMap<Long, VersionedValue>> histories = new TreeMap<>();

  /** Applies a put, or with a null {@code value} a delete, to {@code store}. */
  static void applyWrite(RecordStore store, Key key, byte[] value, long position) {
    int keySize = key.getEncoded().length;
    if (value == null) {
      store.applyMutation(position, key, null);
      return;
    }
    byte[] source = new byte[1 + keySize + value.length];
    System.arraycopy(key.getEncoded(), 0, source, 1, keySize);
    System.arraycopy(value, 0, source, 1 + keySize, value.length);
    store.applyMutation(
        position,
        source,
        1,
        1 + key.getSortKeyOffset(),
        key.getSortKeySize(),
        1 + keySize,
        value.length,
        Mutation.NO_EXPIRY);
  }

  /** Applies a put of zeros, or the removal that a negative {@code valueSize} stands for. */
  static void applyMutation(
      RecordStore store, Key key, int valueSize, long expiryMillis, long position) {
    int keySize = key.getEncoded().length;
    byte[] bytes = Arrays.copyOf(key.getEncoded(), keySize + Math.max(0, valueSize));
    store.applyMutation(
        position,
        bytes,
        0,
        key.getSortKeyOffset(),
        key.getSortKeySize(),
        keySize,
        valueSize,
        expiryMillis);
  }

  static String formatValue(long version, byte[] value) {
    return version + ":" + value.length + ":" + Arrays.hashCode(value);
  }

  /** Returns the first {@code limit} rows of a partition, from as many pages as they take. */
  static List<Row> scanPages(RecordStore store, Key partition, long snapshot, int limit) {
    List<Row> rows = new ArrayList<>();
    SortKeyRange range = SortKeyRange.ALL;
    while (true) {
      ScanResult page =
          store.scanPartition(
              partition, range, /* isReverse= */ false, snapshot, limit - rows.size(), 1 << 30);
      rows.addAll(page.rows());
      if (!page.hasMore() || rows.size() == limit) {
        return rows;
      }
      byte[] lastSortKey = page.lastSortKey();
      range = new SortKeyRange(Arrays.copyOf(lastSortKey, lastSortKey.length + 1), new byte[0]);
    }
  }

  static String formatRow(Row row) {
    return HexFormat.of().formatHex(row.sortKey()) + "=" + formatValue(row.version(), row.value());
  }

  void addWrite(Key key, byte[] value, long position) {
    histories
        .computeIfAbsent(key, _ -> new TreeMap<>())
        .put(position, value == null ? VersionedValue.ABSENT : new VersionedValue(position, value));
  }

  VersionedValue getValue(Key key, long snapshot) {
    var entry = histories.getOrDefault(key, new TreeMap<>()).floorEntry(snapshot);
    return entry == null ? VersionedValue.ABSENT : entry.getValue();
  }

  List<Row> scanRows(Key partition, SortKeyRange range, long snapshot) {
    List<Row> rows = new ArrayList<>();
    for (Key key : histories.tailMap(partition.withSortKey(new byte[0])).keySet()) {
      if (key.getPartitionHash() != partition.getPartitionHash()) {
        break;
      }
      byte[] sortKey = key.getSortKeyBytes();
      VersionedValue value = getValue(key, snapshot);
      if (value.isPresent() && range.contains(sortKey, 0, sortKey.length)) {
        rows.add(new Row(sortKey, value.version(), value.value()));
      }
    }
    return rows;
  }

  Map<Key, String> formatRecords(long snapshot) {
    Map<Key, String> records = new TreeMap<>();
    for (Key key : histories.keySet()) {
      VersionedValue value = getValue(key, snapshot);
      if (value.isPresent()) {
        records.put(key, formatValue(value.version(), value.value()));
      }
    }
    return records;
  }
}
