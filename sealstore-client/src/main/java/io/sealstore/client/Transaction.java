package io.sealstore.client;

import io.sealstore.Key;
import io.sealstore.Position;
import java.time.Duration;
import java.time.Instant;

/** One attempt of a transaction that can write. It commits only if what it read is unchanged. */
public final class Transaction extends ReadTransaction implements WriteOperations {
  private final AsyncTransaction transaction;

  Transaction(AsyncTransaction transaction) {
    super(transaction);
    this.transaction = transaction;
  }

  @Override
  public void put(Key key, byte[] value) {
    transaction.put(key, value);
  }

  @Override
  public void put(Key key, byte[] value, Duration timeToLive) {
    transaction.put(key, value, timeToLive);
  }

  @Override
  public void put(Key key, byte[] value, Instant expiryTime) {
    transaction.put(key, value, expiryTime);
  }

  @Override
  public void delete(Key key) {
    transaction.delete(key);
  }

  @Override
  public void addToCounter(Key key, long delta, long minimum, long maximum) {
    transaction.addToCounter(key, delta, minimum, maximum);
  }

  @Override
  public void setStoredResult(byte[] result) {
    transaction.setStoredResult(result);
  }

  /**
   * Deletes the records that {@code query} selects. It conflicts like a {@linkplain #scan scan},
   * and each record counts as one write. {@link SealstoreClient#deleteRange} deletes any number.
   */
  public RangeDeletion deleteRange(ScanQuery query) {
    return BlockingCalls.awaitCall(() -> transaction.deleteRangeForBlockingCall(query));
  }

  /**
   * Returns a view of this attempt whose reads add no conflict. They use the same snapshot, but if
   * the transaction writes, what they return can be older than its beginning or its commit.
   */
  public ReadTransaction getSnapshotView() {
    return new ReadTransaction(transaction.getSnapshotView());
  }

  /**
   * Ends a transaction of {@link SealstoreClient#beginTransaction}.
   *
   * @return the position of the commit or, without writes, of the snapshot
   * @throws NotAppliedException if the transaction certainly had no effect, as after a conflict
   * @throws OutcomeUnknownException if it may have
   * @throws IllegalStateException if the attempt has ended or belongs to {@code runTransaction}
   */
  public Position commit() {
    return BlockingCalls.awaitCall(transaction::commit);
  }
}
