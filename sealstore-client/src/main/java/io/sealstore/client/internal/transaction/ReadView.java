package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.CounterPage;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The caller's read access to an {@link Attempt}. */
class ReadView implements AsyncReadTransaction {
  final Attempt attempt;
  private final boolean isTracked;

  ReadView(Attempt attempt, boolean isTracked) {
    this.attempt = attempt;
    this.isTracked = isTracked;
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(Key key) {
    return readKeys(List.of(key), (keys, values) -> convertValue(values[0]));
  }

  @Override
  public CompletableFuture<List<Optional<byte[]>>> getAll(List<Key> keys) {
    return readKeys(List.copyOf(keys), ReadView::convertValues);
  }

  @Override
  public CompletableFuture<List<Optional<VersionedRecord>>> getRecords(List<Key> keys) {
    return readKeys(List.copyOf(keys), ReadView::convertRecords);
  }

  @Override
  public CompletableFuture<Long> getCounter(Key key) {
    Key counterKey = key.toCounterKey();
    long ownDelta = attempt.writes.getCounterDelta(counterKey);
    return get(counterKey)
        .thenApply(value ->
            Math.addExact(ownDelta, value.isEmpty() ? 0 : ByteBuffer.wrap(value.get()).getLong()));
  }

  @Override
  public CompletableFuture<ScanPage> scan(ScanQuery query) {
    return attempt.calls.startRead(
        () -> new RangeScan(attempt, isTracked, query, getMaxReadBytes()).startRead());
  }

  @Override
  public CompletableFuture<CounterPage> scanCounters(ScanQuery query) {
    return CounterScan.scanCounters(this, attempt.writes, query);
  }

  private <T> CompletableFuture<T> readKeys(List<Key> keys, KeyRead.Converter<T> converter) {
    return attempt.calls.startRead(
        () -> new KeyRead<>(attempt, isTracked, keys, getMaxReadBytes(), converter).startRead());
  }

  private long getMaxReadBytes() {
    return attempt.transaction.getOptions().maxReadBytes();
  }

  private static Optional<byte[]> convertValue(VersionedValue value) {
    return value.version() == VersionedRecord.ABSENT_VERSION
        ? Optional.empty()
        : Optional.of(value.value());
  }

  private static List<Optional<byte[]>> convertValues(List<Key> keys, VersionedValue[] values) {
    List<Optional<byte[]>> result = new ArrayList<>(keys.size());
    for (VersionedValue value : values) {
      result.add(convertValue(value));
    }
    return result;
  }

  static List<Optional<VersionedRecord>> convertRecords(List<Key> keys, VersionedValue[] values) {
    List<Optional<VersionedRecord>> result = new ArrayList<>(keys.size());
    for (int index = 0; index < values.length; index++) {
      Key key = keys.get(index);
      VersionedValue stored = values[index];
      result.add(
          convertValue(stored)
              .map(value ->
                  new VersionedRecord(
                      key,
                      value,
                      stored.version(),
                      ExpiryEstimates.toExpiryTime(stored.expiryMillis()))));
    }
    return result;
  }
}
