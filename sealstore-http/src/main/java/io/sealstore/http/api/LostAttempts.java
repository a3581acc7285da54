package io.sealstore.http.api;

import static java.util.concurrent.CompletableFuture.failedStage;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Retry;
import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Adds a {@code retry} to the failures after which a client should run its function again. */
final class LostAttempts {
  private LostAttempts() {}

  static <T> CompletionStage<T> handleRead(CompletionStage<T> read, @Nullable RetryState state) {
    if (state == null) {
      return read;
    }
    return read.exceptionallyCompose(error -> {
      HttpFailure failure = HttpFailure.fromThrowable(error, /* canWrite= */ false);
      return failedStage(
          failure.getCode() == ErrorCode.CONFLICT
              ? failure.withRetry(state.recordFailedRead())
              : error);
    });
  }

  /** The conditions of {@code commit} are a read set. */
  static <T> CompletionStage<T> handleCommit(
      CompletionStage<T> commit, @Nullable RetryState state, boolean hasFirstId) {
    return commit.exceptionallyCompose(error ->
        failedStage(hasFirstId && isIdTooOld(error) ? error : convertCommitFailure(error, state)));
  }

  /** Every later attempt would have the same first id. A read that is too old has a key. */
  private static boolean isIdTooOld(Throwable error) {
    return findAttemptFailure(error) instanceof NotAppliedException refusal
        && refusal.getReason() == NotAppliedException.Reason.SNAPSHOT_TOO_OLD
        && refusal.getKey().isEmpty();
  }

  /** With a deadline, the refusal of one copy is the cause of the request's unknown outcome. */
  private static Throwable findAttemptFailure(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof NotAppliedException) {
        return cause;
      }
    }
    return error;
  }

  private static boolean hasMetReservation(Throwable failure) {
    return failure instanceof NotAppliedException refusal
        && refusal.getRetries().stream().anyMatch(retry -> retry.cause() == Retry.Cause.RESERVED);
  }

  private static Throwable convertCommitFailure(Throwable error, @Nullable RetryState state) {
    Throwable cause = findAttemptFailure(error);
    HttpFailure failure = HttpFailure.fromThrowable(cause, /* canWrite= */ true);
    Key key = failure.toBody().key();
    if (failure.getCode() == ErrorCode.CONDITION_FAILED) {
      failure =
          HttpFailure.ofConflict(
              key, "a record of key=" + key + " was written or has expired after readSet.position");
    }
    boolean hasMetQueue =
        failure.getCode() == ErrorCode.OVERLOADED
            ? key != null
            : failure.getCode() == ErrorCode.CONFLICT && hasMetReservation(cause);
    if (failure.getCode() != ErrorCode.CONFLICT && !(hasMetQueue && state != null)) {
      return error;
    }
    return state == null ? failure : failure.withRetry(state.recordFailedCommit(key, hasMetQueue));
  }
}
