package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException;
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

  static @Nullable Throwable unwrapError(@Nullable Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }
}
