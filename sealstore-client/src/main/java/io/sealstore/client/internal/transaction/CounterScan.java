package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.CounterPage;
import io.sealstore.client.CounterValue;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Lists counters by scanning the records that hold their values, and adds the attempt's deltas. */
final class CounterScan {
  private CounterScan() {}

  static CompletableFuture<CounterPage> scanCounters(
      AsyncReadTransaction view, WriteBuffer writes, ScanQuery query) {
    Key partition = query.getPartition().toCounterKey();
    ScanQuery storedQuery =
        ScanQuery.ofPartition(partition)
            .withRange(query.getFrom(), query.getTo())
            .withLimit(query.getLimit());
    List<CounterUpdate> ownUpdates = writes.getCounterUpdates();
    return view.scan(query.isReverse() ? storedQuery.withReverseOrder() : storedQuery)
        .thenApply(page -> createPage(query, page, ownUpdates));
  }

  static CounterValue decodeCounter(VersionedRecord record) {
    return new CounterValue(
        record.key().toCounterName(), ByteBuffer.wrap(record.value()).getLong());
  }

  private static CounterPage createPage(
      ScanQuery query, ScanPage page, List<CounterUpdate> ownUpdates) {
    Optional<ScanQuery> nextQuery =
        page.nextQuery().map(rest -> query.withRange(rest.getFrom(), rest.getTo()));
    Map<Key, Long> values =
        new TreeMap<>(
            query.isReverse() ? Comparator.<Key>reverseOrder() : Comparator.<Key>naturalOrder());
    page.records().stream()
        .map(CounterScan::decodeCounter)
        .forEach(counter -> values.put(counter.key(), counter.value()));
    for (CounterUpdate update : ownUpdates) {
      Key name = update.key().toCounterName();
      if (isSelected(query, name) && nextQuery.filter(rest -> isSelected(rest, name)).isEmpty()) {
        values.merge(name, update.delta(), Math::addExact);
      }
    }
    values.values().removeIf(value -> value == 0);
    List<CounterValue> counters =
        values.entrySet().stream()
            .map(entry -> new CounterValue(entry.getKey(), entry.getValue()))
            .toList();
    if (counters.size() <= query.getLimit()) {
      return new CounterPage(counters, nextQuery);
    }
    ScanQuery rest =
        query.isReverse()
            ? query.withRange(
                query.getFrom(), counters.get(query.getLimit() - 1).key().getSortKeyBytes())
            : query.withRange(
                counters.get(query.getLimit()).key().getSortKeyBytes(), query.getTo());
    return new CounterPage(counters.subList(0, query.getLimit()), Optional.of(rest));
  }

  private static boolean isSelected(ScanQuery query, Key name) {
    return name.withSortKey(new byte[0]).equals(query.getPartition())
        && new SortKeyRange(query.getFrom(), query.getTo())
            .contains(name.getSortKeyBytes(), 0, name.getSortKeySize());
  }
}
