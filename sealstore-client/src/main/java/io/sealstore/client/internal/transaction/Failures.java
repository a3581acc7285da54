package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Retry;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Prepares the failure of a call for its caller. */
final class Failures {
  private Failures() {}

  static RuntimeException addRetries(RuntimeException failure, List<Retry> retries) {
    return failure instanceof NotAppliedException notApplied && !retries.isEmpty()
        ? notApplied.withRetries(retries)
        : failure;
  }

  /**
   * Returns the failure of a call whose function has thrown {@code error}. A caller would take the
   * id or the key's outcome of a call that the function has made for that of its own.
   */
  static Throwable wrapOutcomeOfOtherCall(Throwable error) {
    boolean isOutcome =
        error instanceof OutcomeUnknownException
            || (error instanceof NotAppliedException refusal
                && (refusal.getReason() == Reason.ALREADY_REFUSED
                    || refusal.getReason() == Reason.IDEMPOTENCY_KEY_REUSED));
    if (!isOutcome) {
      return error;
    }
    String detail = "the function has thrown the failure of another call: " + error.getMessage();
    return new NotAppliedException(Reason.CANCELLED, null, detail).initCause(error);
  }

  static @Nullable Throwable unwrapError(@Nullable Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }
}
