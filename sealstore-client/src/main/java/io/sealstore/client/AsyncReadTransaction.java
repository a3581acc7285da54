package io.sealstore.client;

import io.sealstore.Key;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The asynchronous form of {@link ReadTransaction}. Any thread may call it and reads may overlap:
 * they all use one snapshot, and each sees the writes that the transaction made before the call. A
 * read that is still outstanding at the end of the attempt fails.
 */
public interface AsyncReadTransaction {
  /** See {@link ReadTransaction#get}. */
  CompletableFuture<Optional<byte[]>> get(Key key);

  /** See {@link ReadTransaction#getAll}. */
  CompletableFuture<List<Optional<byte[]>>> getAll(List<Key> keys);

  /** See {@link ReadTransaction#getRecord}. */
  default CompletableFuture<Optional<VersionedRecord>> getRecord(Key key) {
    return getRecords(List.of(key)).thenApply(records -> records.get(0));
  }

  /** See {@link ReadTransaction#getRecords}. */
  CompletableFuture<List<Optional<VersionedRecord>>> getRecords(List<Key> keys);

  /** See {@link ReadTransaction#getCounter}. */
  CompletableFuture<Long> getCounter(Key key);

  /** See {@link ReadTransaction#scan}. */
  CompletableFuture<ScanPage> scan(ScanQuery query);

  /** See {@link ReadTransaction#scanCounters}. */
  CompletableFuture<CounterPage> scanCounters(ScanQuery query);
}
