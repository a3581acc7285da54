package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ScanQuery;
import io.sealstore.protocol.transaction.Mutation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The caller's full access to an {@link Attempt}. */
final class ReadWriteView extends ReadView implements AsyncTransaction {
  ReadWriteView(Attempt attempt) {
    super(attempt, true);
  }

  @Override
  public void put(Key key, byte[] value) {
    addMutation(Mutation.ofPut(key, value.clone()));
  }

  @Override
  public void put(Key key, byte[] value, Duration timeToLive) {
    addMutation(Mutation.ofPut(key, value.clone(), timeToLive));
  }

  @Override
  public void put(Key key, byte[] value, Instant expiryTime) {
    addMutation(attempt.writes.createExpiringPut(key, value, expiryTime));
  }

  @Override
  public void delete(Key key) {
    addMutation(Mutation.ofDelete(key));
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
  public CompletableFuture<RangeDeletion> deleteRange(ScanQuery query, Position through) {
    return startDeletion(query, through.value(), /* isAwaited= */ false);
  }

  @Override
  public CompletableFuture<RangeDeletion> deleteRangeForBlockingCall(ScanQuery query) {
    return startDeletion(query, Long.MAX_VALUE, /* isAwaited= */ true);
  }

  private CompletableFuture<RangeDeletion> startDeletion(
      ScanQuery query, long maxVersion, boolean isAwaited) {
    return attempt.calls.startDeletion(
        () ->
            new AttemptDeletion(attempt, /* isRangeTracked= */ true, maxVersion).deleteRange(query),
        isAwaited);
  }

  @Override
  public CompletableFuture<?> addConflictKeys(List<Key> keys) {
    return new ConflictRead(attempt, List.copyOf(keys)).startRead();
  }

  private void addMutation(Mutation mutation) {
    attempt.calls.applyWrite(() -> attempt.writes.addMutation(mutation));
  }
}
