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

  private final long minSuspensionMillis;
  private final Map<String, ClockReply> lastRepliesByNodeId = new HashMap<>();

  SuspensionDetector(long minSuspensionMillis) {
    this.minSuspensionMillis = minSuspensionMillis;
  }

  /** Returns whether {@code reply} shows a suspension that no earlier call has reported. */
  boolean checkReply(ClockReply reply, long nowNanos) {
    ClockReply last = lastRepliesByNodeId.get(reply.nodeId());
    if (last != null && reply.request().sendNanos() <= last.request().sendNanos()) {
      return false;
    }
    boolean isSuspension = last != null && exceedsLocalTime(last, reply, nowNanos);
    if (isSuspension) {
      lastRepliesByNodeId.clear();
    }
    lastRepliesByNodeId.put(reply.nodeId(), reply);
    return isSuspension;
  }

  private boolean exceedsLocalTime(ClockReply last, ClockReply reply, long nowNanos) {
    boolean hasRestarted = reply.runTimeMillis() < last.runTimeMillis();
    long remoteMillis = reply.runTimeMillis() - (hasRestarted ? 0 : last.runTimeMillis());
    long localMillis = NANOSECONDS.toMillis(nowNanos - last.request().sendNanos());
    return remoteMillis > MAX_RATE_RATIO * localMillis + minSuspensionMillis;
  }
}
