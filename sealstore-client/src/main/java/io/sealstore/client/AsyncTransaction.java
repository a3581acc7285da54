package io.sealstore.client;

import io.sealstore.Position;
import java.util.concurrent.CompletableFuture;

/** The asynchronous form of {@link Transaction}. */
public interface AsyncTransaction extends AsyncReadTransaction, WriteOperations {
  /** See {@link Transaction#getSnapshotView}. */
  AsyncReadTransaction getSnapshotView();

  /**
   * See {@link Transaction#deleteRange}. Later calls of this attempt, and its commit, take effect
   * after the deletion. If a write among them exceeds a limit of the transaction, the commit fails.
   */
  default CompletableFuture<RangeDeletion> deleteRange(ScanQuery query) {
    return deleteRange(query, ChangeFeed.NO_BOUND);
  }

  /**
   * As {@link #deleteRange(ScanQuery)}, but a record that was committed above {@code through}
   * remains. It counts toward the limit of {@code query}.
   */
  CompletableFuture<RangeDeletion> deleteRange(ScanQuery query, Position through);

  /** See {@link Transaction#commit}. */
  CompletableFuture<Position> commit();
}
