package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ScanQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** The caller's full access to an {@link Attempt}. */
final class ReadWriteView extends ReadView implements AsyncTransaction {
  ReadWriteView(Attempt attempt) {
    super(attempt, true);
  }

  @Override
  public void put(Key key, byte[] value) {
    attempt.writes.put(key, value);
  }

  @Override
  public void put(Key key, byte[] value, Duration timeToLive) {
    attempt.writes.put(key, value, timeToLive);
  }

  @Override
  public void put(Key key, byte[] value, Instant expiryTime) {
    attempt.writes.put(key, value, expiryTime);
  }

  @Override
  public void delete(Key key) {
    attempt.writes.delete(key);
  }

  @Override
  public void addToCounter(Key key, long delta, long minimum, long maximum) {
    attempt.writes.addToCounter(key, delta, minimum, maximum);
  }

  @Override
  public void setStoredResult(byte[] result) {
    attempt.writes.setStoredResult(result);
  }

  @Override
  public AsyncReadTransaction getSnapshotView() {
    return new ReadView(attempt, false);
  }

  @Override
  public CompletableFuture<Position> commit() {
    return attempt.transaction.commitSingleAttempt();
  }

  @Override
  public CompletableFuture<RangeDeletion> deleteRange(ScanQuery query) {
    return AttemptDeletion.deleteRange(attempt, /* isTracked= */ true, query);
  }
}
