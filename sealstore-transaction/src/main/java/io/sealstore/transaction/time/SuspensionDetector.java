package io.sealstore.transaction.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.message.ReaderMessage.ClockReply;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects that the local monotonic clock has stopped: between two of its replies, another node has
 * run for longer than that clock allows. A jump of that node's clocks adds no {@linkplain
 * RunTimeClock run time}, so one node's reply suffices, whatever the others say.
 */
final class SuspensionDetector {
  /**
   * One monotonic clock may run this many times as fast as another. A false detection only delays
   * expiry.
   */
  private static final double MAX_RATE_RATIO = 1.1;

  /**
   * @param baseline the reply since which the run time has gained most, so that short suspensions
   *     add up
   */
  private record Replies(ClockReply baseline, ClockReply last) {}

  private final long minSuspensionMillis;
  private final Map<String, Replies> repliesByNodeId = new HashMap<>();

  /** The last reply of each node whose wall clock has suggested a suspension, until it jumps. */
  private final Map<String, ClockReply> reportedRepliesByNodeId = new HashMap<>();

  SuspensionDetector(long minSuspensionMillis) {
    this.minSuspensionMillis = minSuspensionMillis;
  }

  /**
   * Returns whether {@code reply} shows a suspension that no earlier call has reported.
   *
   * @param isClockAhead whether the reply's wall clock suggests a suspension. That counts only if
   *     the run time since the node's last reply differs from the local time, and so cannot refute
   *     it.
   */
  boolean checkReply(ClockReply reply, long nowNanos, boolean isClockAhead) {
    Replies earlier = repliesByNodeId.get(reply.nodeId());
    if (earlier != null && reply.request().sendNanos() <= earlier.last().request().sendNanos()) {
      return false;
    }
    boolean isSuspect =
        isClockAhead && (earlier == null || wasInterrupted(earlier.last(), reply, nowNanos));
    boolean isSuspension =
        tryReportClock(reply, isSuspect)
            || (earlier != null
                && computeExcessMillis(earlier.baseline(), reply, nowNanos) > minSuspensionMillis);
    ClockReply baseline = reply;
    if (isSuspension) {
      repliesByNodeId.clear();
    } else if (earlier != null
        && !hasRestarted(earlier.last(), reply)
        && computeExcessMillis(earlier.baseline(), reply, reply.request().sendNanos()) > 0) {
      baseline = earlier.baseline();
    }
    repliesByNodeId.put(reply.nodeId(), new Replies(baseline, reply));
    return isSuspension;
  }

  /**
   * Returns {@code isSuspect}, unless the node's wall clock was reported and has advanced with its
   * run time since. Each reply with a long round trip looks like the end of a pause.
   */
  private boolean tryReportClock(ClockReply reply, boolean isSuspect) {
    ClockReply last = reportedRepliesByNodeId.remove(reply.nodeId());
    boolean isReported = last != null && isWallClockContinuous(last, reply);
    if (isReported || isSuspect) {
      reportedRepliesByNodeId.put(reply.nodeId(), reply);
    }
    return isSuspect && !isReported;
  }

  private boolean isWallClockContinuous(ClockReply last, ClockReply reply) {
    long wallClockMillis = reply.wallClockMillis() - last.wallClockMillis();
    long runTimeMillis = reply.runTimeMillis() - last.runTimeMillis();
    return !hasRestarted(last, reply)
        && Math.abs(wallClockMillis - runTimeMillis) <= minSuspensionMillis;
  }

  /**
   * Returns the run time since {@code earlier} that the local time until the end cannot explain.
   */
  private static double computeExcessMillis(ClockReply earlier, ClockReply reply, long endNanos) {
    long remoteMillis =
        reply.runTimeMillis() - (hasRestarted(earlier, reply) ? 0 : earlier.runTimeMillis());
    long localMillis = NANOSECONDS.toMillis(endNanos - earlier.request().sendNanos());
    return remoteMillis - MAX_RATE_RATIO * localMillis;
  }

  /**
   * Returns whether that node or this one may have stopped between the two replies. It allows for
   * no drift, which after a long silence would hide a suspension.
   */
  private boolean wasInterrupted(ClockReply last, ClockReply reply, long nowNanos) {
    long remoteMillis = reply.runTimeMillis() - last.runTimeMillis();
    long localMillis = NANOSECONDS.toMillis(nowNanos - last.request().sendNanos());
    return hasRestarted(last, reply) || Math.abs(localMillis - remoteMillis) > minSuspensionMillis;
  }

  private static boolean hasRestarted(ClockReply earlier, ClockReply reply) {
    return reply.runTimeMillis() < earlier.runTimeMillis();
  }
}
