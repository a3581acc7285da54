package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A commit with an idempotency key whose call has ended with an unknown outcome. */
final class UnknownCommit {
  private static final int OVERHEAD_BYTES = 400;

  final String transactionId;
  final IdempotencyKey key;
  final byte @Nullable [] storedResult;
  final long senderSessionId;
  private final long startNanos;

  /** The sessions that were told that the outcome is unknown, and have had no answer since. */
  private final List<Long> waitingSessionIds = new ArrayList<>(1);

  private boolean isAnswered;

  /** When a caller was last told that the outcome is unknown, or a running repeat's deadline. */
  private long reportNanos;

  /** The call began at {@code startNanos}, so the key expires no earlier than a lifetime later. */
  UnknownCommit(
      String transactionId,
      IdempotencyKey key,
      byte @Nullable [] storedResult,
      long senderSessionId,
      long startNanos,
      long reportNanos) {
    this.transactionId = transactionId;
    this.key = key;
    this.storedResult = storedResult;
    this.startNanos = startNanos;
    this.reportNanos = reportNanos;
    this.senderSessionId = senderSessionId;
    waitingSessionIds.add(senderSessionId);
  }

  /** Until one session has an answer, the repeats of all sessions resolve this commit. */
  boolean isOpenFor(long sessionId) {
    return !isAnswered || waitingSessionIds.contains(sessionId);
  }

  void addWaitingSession(long sessionId) {
    if (!waitingSessionIds.contains(sessionId)) {
      waitingSessionIds.add(sessionId);
    }
  }

  /** Returns whether no other session waits for an answer. */
  boolean recordAnswer(long sessionId) {
    isAnswered = true;
    waitingSessionIds.remove(Long.valueOf(sessionId));
    return waitingSessionIds.isEmpty();
  }

  void recordReport(long nowNanos) {
    reportNanos = nowNanos;
  }

  boolean isOfOtherRequest(IdempotencyKey repeatKey) {
    return key.fingerprint().isPresent()
        && repeatKey.fingerprint().isPresent()
        && !key.fingerprint().equals(repeatKey.fingerprint());
  }

  /** A call that follows the last report by more than a lifetime is a new request. */
  boolean isRepeatedBy(long callStartNanos) {
    return callStartNanos - reportNanos < key.lifetime().toNanos();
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
