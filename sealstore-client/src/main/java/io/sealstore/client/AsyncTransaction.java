package io.sealstore.client;

import io.sealstore.Key;
import io.sealstore.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The asynchronous form of {@link Transaction}. */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard tag hidden.
public interface AsyncTransaction extends AsyncReadTransaction, WriteOperations {
  /** See {@link Transaction#getSnapshotView}. */
  AsyncReadTransaction getSnapshotView();

  /**
   * See {@link Transaction#deleteRange}. Later calls of this attempt, and its commit, take effect
   * after the deletion. If the deletion, or a write among them, exceeds a limit of the transaction,
   * the commit fails, unless a handler of the deletion's failure directly makes the next call or
   * completes the function.
   */
  default CompletableFuture<RangeDeletion> deleteRange(ScanQuery query) {
    return deleteRange(query, ChangeFeed.NO_BOUND);
  }

  /**
   * As {@link #deleteRange(ScanQuery)}, but a record that was committed above {@code through}
   * remains. It counts toward the limit of {@code query}.
   */
  CompletableFuture<RangeDeletion> deleteRange(ScanQuery query, Position through);

  /**
   * As {@link #deleteRange(ScanQuery)}, for a caller that throws a failure. The attempt can then
   * continue without the deletion.
   *
   * @hidden
   */
  CompletableFuture<RangeDeletion> deleteRangeForBlockingCall(ScanQuery query);

  /**
   * Makes the commit conflict like a read of {@code keys}, without a transfer of their values.
   *
   * @hidden
   */
  CompletableFuture<?> addConflictKeys(List<Key> keys);

  /** See {@link Transaction#commit}. */
  CompletableFuture<Position> commit();
}
