package io.sealstore.client;

import io.sealstore.Key;
import java.util.List;
import java.util.Optional;

/**
 * The reads of one attempt. They all use one snapshot, which the first of them selects, and see the
 * attempt's own writes. Returned arrays belong to the caller. A read that throws {@link
 * NotAppliedException} has failed the attempt, even if the exception is caught.
 */
public sealed class ReadTransaction permits Transaction {
  private final AsyncReadTransaction transaction;

  ReadTransaction(AsyncReadTransaction transaction) {
    this.transaction = transaction;
  }

  /** Returns the value at {@code key}, or an empty optional if there is no record. */
  public Optional<byte[]> get(Key key) {
    return BlockingCalls.awaitCall(() -> transaction.get(key));
  }

  /** Returns the values of {@code keys} in their order, in one round trip unless they are large. */
  public List<Optional<byte[]>> getAll(List<Key> keys) {
    return BlockingCalls.awaitCall(() -> transaction.getAll(keys));
  }

  /** As {@link #get}, with the version that a conditional transaction can expect. */
  public Optional<VersionedRecord> getRecord(Key key) {
    return BlockingCalls.awaitCall(() -> transaction.getRecord(key));
  }

  /** As {@link #getAll}, with the versions that a conditional transaction can expect. */
  public List<Optional<VersionedRecord>> getRecords(List<Key> keys) {
    return BlockingCalls.awaitCall(() -> transaction.getRecords(keys));
  }

  /**
   * Returns the value of the {@linkplain WriteOperations#addToCounter counter} named {@code key}.
   * Like any read, it conflicts with concurrent additions unless it uses the snapshot view.
   */
  public long getCounter(Key key) {
    return BlockingCalls.awaitCall(() -> transaction.getCounter(key));
  }

  /**
   * Returns the records that {@code query} selects. The scan conflicts with any concurrent put or
   * delete in the range that it covered, which ends at the last record if the limit was reached.
   */
  public ScanPage scan(ScanQuery query) {
    return BlockingCalls.awaitCall(() -> transaction.scan(query));
  }

  /**
   * As {@link #scan}, for the counters whose names {@code query} selects and whose value is not 0.
   * It conflicts with concurrent additions to them unless it uses the snapshot view.
   */
  public CounterPage scanCounters(ScanQuery query) {
    return BlockingCalls.awaitCall(() -> transaction.scanCounters(query));
  }
}
