package io.sealstore.simulator.workload;

import io.sealstore.client.IdempotencyKey;
import org.jspecify.annotations.Nullable;

/** One call of the client API, with all of its attempts. */
final class Operation {
  final long id;
  final String clientId;
  final boolean allowsStaleReads;

  /** The highest position that a result had before the call: any client's, or if stale its own. */
  final long minimumPosition;

  /** The highest position that a result of the same client had before the call. */
  final long ownPosition;

  final @Nullable IdempotencyKey idempotencyKey;

  /** The monotonic clock of its client before the call. */
  final long startNanos;

  /** How many calls with any idempotency key had ended with an unknown outcome before the call. */
  final int earlierAbandonedCount;

  @Nullable Attempt lastAttempt;

  /** The monotonic clock of its client after the call, or {@link Long#MAX_VALUE} until then. */
  long endNanos = Long.MAX_VALUE;

  /** The position at which the log has committed it, or 0. */
  long commitPosition;

  boolean isReportedNotApplied;

  /** A later call with its idempotency key has ended without a commit. */
  boolean isFenced;

  /** Its client remembers it for a repeat, also beyond the lifetime of its idempotency key. */
  boolean isReportedUnknown;

  Operation(
      long id,
      String clientId,
      boolean allowsStaleReads,
      long minimumPosition,
      long ownPosition,
      @Nullable IdempotencyKey idempotencyKey,
      long startNanos,
      int earlierAbandonedCount) {
    this.id = id;
    this.clientId = clientId;
    this.allowsStaleReads = allowsStaleReads;
    this.minimumPosition = minimumPosition;
    this.ownPosition = ownPosition;
    this.idempotencyKey = idempotencyKey;
    this.startNanos = startNanos;
    this.earlierAbandonedCount = earlierAbandonedCount;
  }

  boolean isRunning() {
    return endNanos == Long.MAX_VALUE;
  }

  boolean hasSameClientAndKey(Operation other) {
    return clientId.equals(other.clientId)
        && idempotencyKey != null
        && other.idempotencyKey != null
        && idempotencyKey.name().equals(other.idempotencyKey.name());
  }

  boolean hasWrites() {
    return lastAttempt != null && !lastAttempt.mutations.isEmpty();
  }

  @Override
  public String toString() {
    return "operation=" + id + " of " + clientId;
  }
}
