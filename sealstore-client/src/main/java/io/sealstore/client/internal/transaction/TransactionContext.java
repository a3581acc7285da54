package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.TransactionOptions;
import java.util.concurrent.CompletableFuture;

/** A transaction as its attempts see it. */
interface TransactionContext {
  Session getSession();

  TransactionOptions getOptions();

  long getDeadlineNanos();

  SnapshotPolicy getSnapshotPolicy();

  /** Returns whether the current attempt may read from the session's {@link LastCommit}. */
  boolean mayReuseWrites();

  /**
   * Fails the transaction at its deadline if the function's stage is still incomplete then. While a
   * read is outstanding, its timeout does that, so most attempts need no timer of their own.
   */
  void limitStageWait();

  /** Loads the transaction into the cache. The result has no meaning. */
  long prefetchState();

  /** Commits the attempt of a transaction that has no function. */
  CompletableFuture<Position> commitSingleAttempt();
}
