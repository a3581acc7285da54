package io.sealstore.client.internal;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncTransaction;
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
  public void delete(Key key) {
    attempt.writes.delete(key);
  }

  @Override
  public void addToCounter(Key key, long delta, long minimum) {
    attempt.writes.addToCounter(key, delta, minimum);
  }

  @Override
  public AsyncReadTransaction getSnapshotView() {
    return new ReadView(attempt, false);
  }

  @Override
  public CompletableFuture<Position> commit() {
    return attempt.runner.commitSingleAttempt();
  }
}
