package io.sealstore.checker.workload;

import static io.sealstore.checker.workload.ListTable.LISTS_PER_PARTITION;

import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Performs the reads and writes of one attempt, and records them. */
final class Attempt {
  private final ListTable table;
  private final int id;
  private final List<ListRead> reads = new ArrayList<>();
  private int[] appendedKeys = {};
  private long counterDelta;
  private @Nullable Long counterValue;

  /** Shared with the operation, because lookups follow its completion. */
  final List<Long> lookups = new CopyOnWriteArrayList<>();

  Attempt(ListTable table, int id) {
    this.table = table;
    this.id = id;
  }

  List<ListRead> getReads() {
    return reads;
  }

  void addRecords(List<VersionedRecord> records) {
    records.forEach(record -> reads.add(table.decodeRecord(record)));
  }

  CompletableFuture<List<ListRead>> readLists(AsyncReadTransaction transaction, int[] keys) {
    return transaction
        .getRecords(Arrays.stream(keys).mapToObj(table::encodeKey).toList())
        .thenApply(records -> {
          List<ListRead> lists = new ArrayList<>();
          for (int index = 0; index < keys.length; index++) {
            lists.add(
                records
                    .get(index)
                    .map(table::decodeRecord)
                    .orElse(ListRead.ofAbsentKey(keys[index])));
          }
          reads.addAll(lists);
          return lists;
        });
  }

  /**
   * Scans from {@code startKey} to one end of its partition. Each key that the scan passed without
   * returning a record is recorded as an empty list.
   */
  CompletableFuture<Void> scanLists(
      AsyncReadTransaction transaction, int startKey, boolean isReverse, int limit) {
    int firstKey = startKey - startKey % LISTS_PER_PARTITION;
    int endKey = isReverse ? firstKey : firstKey + LISTS_PER_PARTITION - 1;
    ScanQuery query =
        isReverse
            ? table.createQuery(endKey, startKey).withReverseOrder()
            : table.createQuery(startKey, endKey);
    return transaction
        .scan(query.withLimit(limit))
        .thenAccept(page -> {
          List<ListRead> lists = page.records().stream().map(table::decodeRecord).toList();
          reads.addAll(lists);
          int matchCount = 0;
          for (int step = 0; step <= Math.abs(endKey - startKey) && matchCount < limit; step++) {
            int key = isReverse ? startKey - step : startKey + step;
            if (matchCount < lists.size() && lists.get(matchCount).key() == key) {
              matchCount++;
            } else {
              reads.add(ListRead.ofAbsentKey(key));
            }
          }
        });
  }

  CompletableFuture<Void> readCounter(AsyncReadTransaction transaction) {
    return transaction.getCounter(table.getCounterKey()).thenAccept(value -> counterValue = value);
  }

  void appendToLists(WriteOperations writes, List<ListRead> lists) {
    appendedKeys = lists.stream().mapToInt(ListRead::key).toArray();
    for (ListRead list : lists) {
      writes.put(table.encodeKey(list.key()), table.appendElement(list, id));
    }
  }

  /** The new list is the evidence of this addition in the final read. */
  void addToCounter(WriteOperations writes, long delta) {
    counterDelta = delta;
    writes.addToCounter(table.getCounterKey(), delta, 0);
    appendToLists(writes, List.of(ListRead.ofAbsentKey(table.allocateKey())));
  }

  Operation createOperation(
      int client,
      OperationType type,
      Status status,
      long invokeNanos,
      long completeNanos,
      long position) {
    return new Operation(
        id,
        client,
        type,
        status,
        invokeNanos,
        completeNanos,
        position,
        List.copyOf(reads),
        appendedKeys,
        counterDelta,
        counterValue,
        status == Status.UNKNOWN ? lookups : List.of());
  }
}
