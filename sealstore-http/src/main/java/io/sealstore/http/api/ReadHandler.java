package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.http.api.Bodies.CounterScanResponse;
import io.sealstore.http.api.Bodies.CounterValue;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.PositionRequest;
import io.sealstore.http.api.Bodies.PositionResponse;
import io.sealstore.http.api.Bodies.ReadRequest;
import io.sealstore.http.api.Bodies.ReadResponse;
import io.sealstore.http.api.Bodies.ScanRequest;
import io.sealstore.http.api.Bodies.ScanResponse;
import io.sealstore.http.api.Bodies.StoredRecord;
import io.sealstore.http.api.Bodies.TableScanRequest;
import io.sealstore.http.api.Bodies.TableScanResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers each read and scan with one read-only transaction. */
final class ReadHandler {
  private static final int MAX_RECORD_COUNT = 1000;
  private static final int DEFAULT_SCAN_LIMIT = 100;

  private record Values(List<StoredRecord> records, List<CounterValue> counters) {}

  private final Supplier<AsyncSealstoreClient> client;

  ReadHandler(Supplier<AsyncSealstoreClient> client) {
    this.client = client;
  }

  CompletionStage<ReadResponse> readKeys(ReadRequest request) {
    List<Key> keys = requireNonNullElse(request.keys(), List.of());
    List<Key> counters = requireNonNullElse(request.counters(), List.of());
    ScanRequests.checkCount("keyCount", keys.size() + counters.size(), MAX_RECORD_COUNT);
    var read = new SnapshotRead(client.get(), request.options());
    return read.runFunction(tx ->
            readCounters(tx, counters)
                .thenCompose(counterValues ->
                    tx.getRecords(keys)
                        .thenApply(records -> new Values(toRecords(keys, records), counterValues))))
        .thenApply(result ->
            new ReadResponse(
                result.snapshot().position().value(),
                result.value().records(),
                result.value().counters(),
                read.createRetryToken(result.snapshot(), result.value().records()),
                read.createTransactionId(result.snapshot())));
  }

  CompletionStage<ScanResponse> scanPartition(ScanRequest request) {
    ScanQuery query = createQuery(request);
    var read = new SnapshotRead(client.get(), request.options());
    return read.runFunction(tx -> tx.scan(query))
        .thenApply(result -> {
          List<StoredRecord> records =
              result.value().records().stream().map(ReadHandler::toRecord).toList();
          return new ScanResponse(
              result.snapshot().position().value(),
              records,
              ScanRequests.createNextRequest(request, result.value().nextQuery()),
              read.createRetryToken(result.snapshot(), records),
              read.createTransactionId(result.snapshot()));
        });
  }

  CompletionStage<CounterScanResponse> scanCounters(ScanRequest request) {
    ScanQuery query = createQuery(request);
    var read = new SnapshotRead(client.get(), request.options());
    return read.runFunction(tx -> tx.scanCounters(query))
        .thenApply(result ->
            new CounterScanResponse(
                result.snapshot().position().value(),
                result.value().counters().stream()
                    .map(counter -> new CounterValue(counter.key(), counter.value()))
                    .toList(),
                ScanRequests.createNextRequest(request, result.value().nextQuery()),
                read.createRetryToken(result.snapshot(), List.of())));
  }

  CompletionStage<TableScanResponse> scanTable(TableScanRequest request) {
    String table = request.table();
    return new SnapshotRead(client.get(), request.options())
        .readTablePage(table, request.cursor())
        .thenApply(result ->
            new TableScanResponse(
                result.snapshot().position().value(),
                result.snapshot().logId(),
                result.value().records().stream().map(ReadHandler::toRecord).toList(),
                result
                    .value()
                    .next()
                    .map(cursor -> new TableScanToken(result.snapshot(), cursor).formatText(table))
                    .map(cursor -> new TableScanRequest(table, cursor, request.options()))
                    .orElse(null)));
  }

  CompletionStage<PositionResponse> fetchPosition(PositionRequest request) {
    AsyncSealstoreClient current = client.get();
    return current
        .fetchDeletionBound(Options.toTransactionOptions(request.options()))
        .thenApply(position -> new PositionResponse(position.value(), current.getLogId()));
  }

  private static void rejectDeletionField(String name, @Nullable Object value) {
    if (value != null) {
      throw new IllegalArgumentException(name + " is valid only for a deletion");
    }
  }

  private static ScanQuery createQuery(ScanRequest request) {
    rejectDeletionField("throughPosition", request.throughPosition());
    rejectDeletionField("logId", request.logId());
    rejectDeletionField("idempotencyKey", request.idempotencyKey());
    return ScanRequests.createQuery(request, MAX_RECORD_COUNT, DEFAULT_SCAN_LIMIT);
  }

  private static CompletableFuture<List<CounterValue>> readCounters(
      AsyncReadTransaction tx, List<Key> keys) {
    List<CompletableFuture<CounterValue>> reads = new ArrayList<>(keys.size());
    for (Key key : keys) {
      reads.add(tx.getCounter(key).thenApply(value -> new CounterValue(key, value)));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> reads.stream().map(CompletableFuture::join).toList());
  }

  private static List<StoredRecord> toRecords(
      List<Key> keys, List<Optional<VersionedRecord>> records) {
    List<StoredRecord> result = new ArrayList<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      Optional<VersionedRecord> record = records.get(index);
      result.add(
          record.isPresent()
              ? toRecord(record.get())
              : new StoredRecord(keys.get(index), null, VersionedRecord.ABSENT_VERSION, null));
    }
    return result;
  }

  private static StoredRecord toRecord(VersionedRecord record) {
    return new StoredRecord(
        record.key(),
        record.value(),
        record.version(),
        record.expiryTime().map(Instant::toEpochMilli).orElse(null));
  }
}
