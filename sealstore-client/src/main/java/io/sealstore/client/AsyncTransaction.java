package io.sealstore.client;

import io.sealstore.Position;
import java.util.concurrent.CompletableFuture;

/** The asynchronous form of {@link Transaction}. */
public interface AsyncTransaction extends AsyncReadTransaction, WriteOperations {
  /** See {@link Transaction#getSnapshotView}. */
  AsyncReadTransaction getSnapshotView();

  /** See {@link Transaction#deleteRange}. */
  CompletableFuture<RangeDeletion> deleteRange(ScanQuery query);

  /** See {@link Transaction#commit}. */
  CompletableFuture<Position> commit();
}
