package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What one client knows about a request whose key has a lifetime (rule 9). It lasts while calls
 * overlap. After an unknown outcome, it makes further calls repeats, which cannot commit once the
 * key may have expired.
 */
final class RequestHistory {
  private record UnknownCommit(String transactionId, byte @Nullable [] storedResult) {}

  private static final int OVERHEAD_BYTES = 400;

  final IdempotencyKey key;
  final long sessionId;
  private final List<UnknownCommit> commits = new ArrayList<>(0);
  private long commitBytes;
  private long startNanos;
  private long reportNanos;
  private boolean hasUnknownReport;
  private boolean isAnswered;

  int runningCount;

  /** Null until the first record is sent. */
  @Nullable KeyId keyId;

  /** The result of the request, if it is known to have applied. */
  @Nullable TransactionResult<?> appliedResult;

  /** The size that {@link RequestHistories} has counted. */
  long countedBytes;

  RequestHistory(IdempotencyKey key, long sessionId, long startNanos) {
    this.key = key;
    this.sessionId = sessionId;
    this.startNanos = startNanos;
  }

  /** Returns whether a caller has been left without the outcome. */
  boolean hasUnknownReport() {
    return hasUnknownReport;
  }

  /**
   * Returns whether a call that starts now belongs to this request. A repeat does not show its
   * caller, so the answer to one caller leaves the others a lifetime for theirs.
   */
  boolean isOpen(long nowNanos) {
    return (hasUnknownReport && !isAnswered)
        || nowNanos - (hasUnknownReport ? reportNanos : startNanos) < key.lifetime().toNanos();
  }

  void addCommit(String transactionId, byte @Nullable [] storedResult) {
    commits.add(new UnknownCommit(transactionId, storedResult));
    commitBytes += transactionId.length() + (storedResult == null ? 0L : storedResult.length);
  }

  List<String> listCommitIds() {
    return commits.stream().map(UnknownCommit::transactionId).toList();
  }

  /** Cancels the unknown commits or learns their result. It fails if one can still apply. */
  CompletableFuture<?> resolveCommits(Session session, TransactionOptions options) {
    return CompletableFuture.allOf(
        List.copyOf(commits).stream()
            .map(commit -> resolveCommit(session, options, commit))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> resolveCommit(
      Session session, TransactionOptions options, UnknownCommit commit) {
    return new OutcomeLookup(session, options, commit.transactionId())
        .startLookup()
        .handle((position, failure) -> {
          if (failure instanceof OutcomeUnknownException unknown && !unknown.isForgotten()) {
            throw unknown;
          } else if (failure == null && position.isPresent() && commits.contains(commit)) {
            appliedResult =
                new TransactionResult<@Nullable Void>(
                    Kind.DUPLICATE, null, position.get(), List.of(), commit.storedResult());
          } else {
            commits.remove(commit);
          }
          return null;
        });
  }

  void recordUnknownReport(long nowNanos, boolean isForgotten) {
    hasUnknownReport = true;
    reportNanos = nowNanos;
    isAnswered = isForgotten;
  }

  /** A caller has been told that the request has applied, so its other commits never can. */
  void recordSuccess() {
    isAnswered = true;
    commits.clear();
    commitBytes = 0;
  }

  /** A repeat has been told that the request has not applied. */
  void recordRefusal() {
    isAnswered |= commits.isEmpty();
    if (commits.isEmpty() && appliedResult == null && runningCount == 0) {
      hasUnknownReport = false;
    }
  }

  /** The key of the applied request has been deleted, so the next call is a new request. */
  void recordDeletion(long nowNanos) {
    recordSuccess();
    startNanos = nowNanos;
    hasUnknownReport = false;
    keyId = null;
    appliedResult = null;
  }

  long getSizeBytes() {
    return OVERHEAD_BYTES
        + key.name().length()
        + commitBytes
        + (appliedResult == null
            ? 0
            : appliedResult.storedResult().map(result -> result.length).orElse(0));
  }
}
