package io.sealstore.client;

import io.sealstore.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One turn on contended keys, for a caller that reads and then commits conditionally, and has lost
 * several attempts. {@code runTransaction} takes such turns by itself. A reservation affects no
 * verdict. It has no state in the client, so each call can use another client.
 */
public interface AsyncReservation {
  /** What the caller does next. */
  enum Status {
    /** Repeat the call of {@link #pollTurn} at once. */
    WAITING,
    /** Read, and then call {@link #commitConditionally} or {@link #releaseTurn}. */
    GRANTED,
    /** Read and commit without a reservation, because another transaction wrote nothing. */
    DISMISSED
  }

  /**
   * Queues for the turn, or continues to wait, for at most a second. Fails with {@link
   * NotAppliedException.Reason#OVERLOADED} if the turn would come too late.
   *
   * @param options with the idempotency key of the commit, if any, which is reserved too
   * @param preconditions those of the last attempt. Their keys and ranges are reserved.
   * @param writtenKeys the records that the last attempt wrote
   * @param counters the counters to which it added
   * @param attemptDuration the time from its first read to its commit request
   * @param remainingTime the time until the caller gives up the transaction
   */
  CompletableFuture<Status> pollTurn(
      TransactionOptions options,
      List<Precondition> preconditions,
      List<Key> writtenKeys,
      List<Key> counters,
      Duration attemptDuration,
      Duration remainingTime);

  /**
   * Ends the turn with a commit, under {@code transactionId} unless that is null. See {@link
   * AsyncSealstoreClient#commitConditionally(TransactionOptions, String, List, Consumer)}.
   */
  CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      @Nullable String transactionId,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer);

  /** Ends the turn of an attempt that writes nothing. If the message is lost, the lease ends it. */
  CompletableFuture<?> releaseTurn();
}
