package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call with an idempotency key that has not ended. A failed repeat names its commit (rule 9). */
final class RunningCall {
  final IdempotencyKey key;
  final long sessionId;
  final long startNanos;

  private Supplier<@Nullable String> openIdSupplier = () -> null;

  /** The id with which another call of the same request and session has committed meanwhile. */
  private @Nullable String overlappingCommitId;

  RunningCall(IdempotencyKey key, long sessionId, long startNanos) {
    this.key = key;
    this.sessionId = sessionId;
    this.startNanos = startNanos;
  }

  void setOpenIdSupplier(Supplier<@Nullable String> supplier) {
    openIdSupplier = supplier;
  }

  /** Returns the id of this call's commit that has applied or may apply, or null. */
  @Nullable String retainOpenId() {
    return openIdSupplier.get();
  }

  @Nullable String getOverlappingCommitId() {
    return overlappingCommitId;
  }

  void setOverlappingCommitId(@Nullable String commitId) {
    overlappingCommitId = commitId;
  }
}
