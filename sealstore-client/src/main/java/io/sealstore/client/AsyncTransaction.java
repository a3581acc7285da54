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
   * after the deletion. If a write among them exceeds a limit of the transaction, the commit fails.
   * A deletion that exceeds one deletes nothing and fails its future; if that happens before the
   * attempt ends, the caller must check it.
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
   * Makes the commit conflict like a read of {@code keys}, without a transfer of their values.
   *
   * @hidden
   */
  CompletableFuture<?> addConflictKeys(List<Key> keys);

  /** See {@link Transaction#commit}. */
  CompletableFuture<Position> commit();
}
