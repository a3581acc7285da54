package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one client knows about a request whose key has a lifetime (rule 9). It lasts while calls
 * overlap. After an unknown outcome, it makes further calls repeats, which cannot commit once the
 * key may have expired.
 */
final class RequestHistory {
  record UnknownCommit(String transactionId, byte @Nullable [] storedResult) {}

  private static final int OVERHEAD_BYTES = 400;

  final IdempotencyKey key;
  final long sessionId;
  private final List<UnknownCommit> commits = new ArrayList<>(0);
  private long commitBytes;
  private long startNanos;
  private long reportNanos;
  private boolean hasUnknownReport;
  private boolean isAnswered;

  private int runningCount;

  /** Those running calls that are not late. Late ones could keep the request open without end. */
  private int timelyCallCount;

  /** Null until the first record is sent. */
  private @Nullable KeyId keyId;

  /** The result of the request, if it is known to have applied. */
  private @Nullable TransactionResult<?> appliedResult;

  /** The position through which this client has deleted the key, or 0. */
  private long deletedPosition;

  private boolean hasCommitAfterDeletion;

  /** The size that {@link #updateSizeBytes} has last computed. */
  private long countedBytes;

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
   * Returns whether a call that starts now belongs to this request. A running call without a result
   * can still end as unknown.
   */
  boolean isOpen(long nowNanos) {
    return isCurrent(nowNanos) || (timelyCallCount > 0 && appliedResult == null);
  }

  /**
   * A repeat does not show its caller, so the answer to one caller leaves the others a lifetime for
   * theirs.
   */
  boolean isCurrent(long nowNanos) {
    return (hasUnknownReport && !isAnswered)
        || nowNanos - (hasUnknownReport ? reportNanos : startNanos) < key.lifetime().toNanos();
  }

  void addCommit(String transactionId, byte @Nullable [] storedResult) {
    hasCommitAfterDeletion = true;
    commits.add(new UnknownCommit(transactionId, storedResult));
    commitBytes += transactionId.length() + (storedResult == null ? 0L : storedResult.length);
  }

  List<UnknownCommit> listCommits() {
    return List.copyOf(commits);
  }

  /** {@code position} is empty if {@code commit} has not applied, or is forgotten. */
  void recordLookup(UnknownCommit commit, Optional<Position> position) {
    if (position.isPresent() && commits.contains(commit)) {
      appliedResult =
          new TransactionResult<@Nullable Void>(
              Kind.DUPLICATE, null, position.get(), List.of(), commit.storedResult());
    } else {
      commits.remove(commit);
    }
  }

  /** Keeps the id with the earlier limit. */
  void limitRepeats(KeyId id) {
    if (keyId == null
        || (id.logId() == keyId.logId()
            && id.key().deadlineMillis() < keyId.key().deadlineMillis())) {
      keyId = id;
    }
  }

  @Nullable KeyId getKeyId() {
    return keyId;
  }

  @Nullable TransactionResult<?> getAppliedResult() {
    return appliedResult;
  }

  boolean isIdle() {
    return runningCount == 0;
  }

  /** A call {@code isLate} if only a running call, which has sent a record, keeps this open. */
  void recordStart(boolean isLate) {
    timelyCallCount += isLate ? 0 : 1;
    runningCount++;
  }

  /** {@code result} is null unless the call has found that the request has applied. */
  void recordEnd(@Nullable TransactionResult<?> result, boolean isLate) {
    timelyCallCount -= isLate ? 0 : 1;
    runningCount--;
    appliedResult = result == null ? appliedResult : result;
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

  void recordAnswer() {
    isAnswered = true;
  }

  /** A repeat has been told that the request has not applied. */
  void recordRefusal() {
    isAnswered |= commits.isEmpty();
    if (commits.isEmpty() && appliedResult == null && runningCount == 0) {
      hasUnknownReport = false;
    }
  }

  /** This client has deleted the key, unless that was committed above {@code through}. */
  void recordOwnDeletion(long through, long nowNanos) {
    deletedPosition = Math.max(deletedPosition, through);
    hasCommitAfterDeletion = false;
    if (appliedResult != null && isDeleted()) {
      recordDeletion(nowNanos);
    }
  }

  /** Returns whether this client's deletion has ended the request, whose commits are resolved. */
  boolean isDeleted() {
    return appliedResult == null
        ? deletedPosition != 0 && !hasCommitAfterDeletion
        : appliedResult.position().value() <= deletedPosition;
  }

  /** The key of the applied request has been deleted, so the next call is a new request. */
  void recordDeletion(long nowNanos) {
    recordSuccess();
    startNanos = nowNanos;
    hasUnknownReport = false;
    keyId = null;
    deletedPosition = 0;
    appliedResult = null;
  }

  /** Returns by how much the size has grown since the last call. A removed history has none. */
  long updateSizeBytes(boolean isRemoved) {
    long oldBytes = countedBytes;
    int resultBytes =
        appliedResult == null
            ? 0
            : appliedResult.storedResult().map(result -> result.length).orElse(0);
    countedBytes = isRemoved ? 0 : commitBytes + OVERHEAD_BYTES + key.name().length() + resultBytes;
    return countedBytes - oldBytes;
  }
}
