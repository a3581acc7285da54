package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A commit with an idempotency key whose call has ended with an unknown outcome. */
final class UnknownCommit {
  private static final int OVERHEAD_BYTES = 400;

  final String transactionId;
  final IdempotencyKey key;
  final byte @Nullable [] storedResult;
  final long senderSessionId;
  private final long startNanos;

  /**
   * The sessions that wait for an answer. Each has the time at which it was last told that the
   * outcome is unknown, or the deadline of its running repeat.
   */
  private final Map<Long, Long> reportNanosBySessionId = new TreeMap<>();

  private boolean isAnswered;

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
    this.senderSessionId = senderSessionId;
    recordReport(senderSessionId, reportNanos);
  }

  /** Until one session has an answer, the repeats of all sessions resolve this commit. */
  boolean isOpenFor(long sessionId) {
    return !isAnswered || reportNanosBySessionId.containsKey(sessionId);
  }

  /** Returns whether no other session waits for an answer. */
  boolean recordAnswer(long sessionId) {
    isAnswered = true;
    reportNanosBySessionId.remove(sessionId);
    return reportNanosBySessionId.isEmpty();
  }

  void recordReport(long sessionId, long reportNanos) {
    reportNanosBySessionId.put(sessionId, reportNanos);
  }

  boolean isOfOtherRequest(IdempotencyKey repeatKey) {
    return key.fingerprint().isPresent()
        && repeatKey.fingerprint().isPresent()
        && !key.fingerprint().equals(repeatKey.fingerprint());
  }

  /**
   * A call that follows the last report by more than a lifetime is a new request. Once one session
   * has an answer, only the reports to the caller's own session count.
   */
  boolean isRepeatedBy(long sessionId, long callStartNanos) {
    return reportNanosBySessionId.entrySet().stream()
        .filter(report -> !isAnswered || report.getKey() == sessionId)
        .anyMatch(report -> callStartNanos - report.getValue() < key.lifetime().toNanos());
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
