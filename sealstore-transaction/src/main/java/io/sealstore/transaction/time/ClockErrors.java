package io.sealstore.transaction.time;

import java.util.HashMap;
import java.util.Map;

/** By how much each node's wall clock was ahead of the cluster's time when that was last known. */
final class ClockErrors {
  private final long minJumpMillis;
  private final Map<String, Long> errorsMillisByNodeId = new HashMap<>();

  /**
   * An error changes only by over {@code minJumpMillis}, so the local clock's drift is never one.
   */
  ClockErrors(long minJumpMillis) {
    this.minJumpMillis = minJumpMillis;
  }

  long getErrorMillis(String nodeId) {
    return errorsMillisByNodeId.getOrDefault(nodeId, 0L);
  }

  /**
   * Compares a reading of the round that began at {@code startNanos} with recent {@code bounds}.
   */
  void recordReading(
      String nodeId, long wallClockMillis, long startNanos, long nowNanos, TimeBounds bounds) {
    long measuredMillis = bounds.computeErrorMillis(wallClockMillis, startNanos, nowNanos);
    long knownMillis = getErrorMillis(nodeId);
    // After a suspension, every clock seems further ahead of an earlier round's continuation.
    boolean isOwnRound = bounds.startNanos() == startNanos;
    boolean isProven = measuredMillis < knownMillis || isOwnRound;
    if (Math.abs(measuredMillis) <= minJumpMillis) {
      errorsMillisByNodeId.remove(nodeId);
    } else if (isProven && Math.abs(measuredMillis - knownMillis) > minJumpMillis) {
      errorsMillisByNodeId.put(nodeId, isOwnRound ? measuredMillis : Math.min(measuredMillis, 0));
    }
  }
}
