package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A commit with an idempotency key whose call has ended with an unknown outcome. */
final class UnknownCommit {
  /** A caller that was told at {@code reportNanos} that the outcome is unknown, or that repeats. */
  private record Caller(long sessionId, long reportNanos, boolean isRepeating) {}

  private static final int OVERHEAD_BYTES = 400;

  final String transactionId;
  final IdempotencyKey key;
  final byte @Nullable [] storedResult;
  final long senderSessionId;
  private final long startNanos;

  /** The callers that have no answer, by their last call. The oldest report is the first. */
  private final Map<Long, Caller> callersByCallId = new LinkedHashMap<>(2);

  private boolean isAnswered;

  /** As in {@link RunningCall}. */
  private @Nullable String overlappingCommitId;

  /** The call began at {@code startNanos}, so the key expires no earlier than a lifetime later. */
  UnknownCommit(
      String transactionId,
      IdempotencyKey key,
      byte @Nullable [] storedResult,
      long senderSessionId,
      long startNanos) {
    this.transactionId = transactionId;
    this.key = key;
    this.storedResult = storedResult;
    this.startNanos = startNanos;
    this.senderSessionId = senderSessionId;
  }

  @Nullable String getOverlappingCommitId() {
    return overlappingCommitId;
  }

  void setOverlappingCommitId(@Nullable String commitId) {
    overlappingCommitId = commitId;
  }

  /** Until one session has an answer, the repeats of all sessions resolve this commit. */
  boolean isOpenFor(long sessionId) {
    return !isAnswered
        || callersByCallId.values().stream().anyMatch(caller -> caller.sessionId() == sessionId);
  }

  /** Returns whether no other session waits for an answer. */
  boolean recordAnswer(long sessionId) {
    isAnswered = true;
    callersByCallId.values().removeIf(caller -> caller.sessionId() == sessionId);
    return callersByCallId.isEmpty();
  }

  /** A repeat does not show its caller, so it replaces the session's oldest report. */
  void recordRepeat(long sessionId, long callId) {
    callersByCallId.values().stream()
        .filter(caller -> caller.sessionId() == sessionId && !caller.isRepeating())
        .findFirst()
        .ifPresent(callersByCallId.values()::remove);
    callersByCallId.put(callId, new Caller(sessionId, 0, /* isRepeating= */ true));
  }

  void recordReport(long sessionId, long callId, long reportNanos) {
    callersByCallId.remove(callId);
    callersByCallId.put(callId, new Caller(sessionId, reportNanos, /* isRepeating= */ false));
  }

  boolean isOfOtherRequest(IdempotencyKey repeatKey) {
    return Fingerprints.areDifferent(key, repeatKey);
  }

  /**
   * A call that follows the last report by more than a lifetime is a new request, unless a repeat
   * is running. Once one session has an answer, only the reports to the caller's own session count.
   */
  boolean isRepeatedBy(long sessionId, long callStartNanos) {
    return callersByCallId.values().stream()
        .filter(caller -> !isAnswered || caller.sessionId() == sessionId)
        .anyMatch(caller ->
            caller.isRepeating()
                || callStartNanos - caller.reportNanos() < key.lifetime().toNanos());
  }

  boolean mayHaveExpired(long nowNanos) {
    return nowNanos - startNanos >= key.lifetime().toNanos();
  }

  long getSizeBytes() {
    return (long) OVERHEAD_BYTES
        + key.name().length()
        + (storedResult == null ? 0 : storedResult.length);
  }
}
