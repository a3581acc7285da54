package io.sealstore.server.access;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the age of a node's settings. A reply has every change that was committed before its
 * request was sent, so the lease counts from that request. It ends on either clock, because the
 * monotonic one stops while the host is suspended.
 */
public final class SettingsLease {
  /** A command waits longer than this for a node that does not confirm its change. */
  public static final long DURATION_NANOS = SECONDS.toNanos(4);

  /** A longer gap between two polls is a pause. As long again without a reply is an outage. */
  private static final long PAUSE_NANOS = Timing.LOSS_TIMEOUT_NANOS;

  private record Poll(long requestId, long nanos, long wallClockMillis) {}

  private final Environment environment;
  private final Deque<Poll> unansweredPolls = new ArrayDeque<>();
  private Poll lastPoll;
  private Poll answeredPoll;
  private long resumeNanos;
  private boolean isEndReported = true;

  SettingsLease(Environment environment) {
    this.environment = environment;
    this.lastPoll = createPoll(/* requestId= */ 0);
    this.answeredPoll = new Poll(0, lastPoll.nanos() - DURATION_NANOS, lastPoll.wallClockMillis());
    this.resumeNanos = answeredPoll.nanos();
  }

  /** Returns whether the lease has ended since the last request, or is ended after a pause. */
  boolean recordRequest(long requestId) {
    boolean hasPaused = hasElapsed(lastPoll, PAUSE_NANOS);
    lastPoll = createPoll(requestId);
    resumeNanos = hasPaused ? lastPoll.nanos() : resumeNanos;
    unansweredPolls.removeIf(poll -> hasElapsed(poll, DURATION_NANOS));
    unansweredPolls.addLast(lastPoll);
    boolean isEndNew = !isValid() && (hasPaused || !isEndReported);
    isEndReported |= isEndNew;
    return isEndNew;
  }

  void recordReply(long requestId) {
    while (!unansweredPolls.isEmpty() && unansweredPolls.getFirst().requestId() <= requestId) {
      answeredPoll = unansweredPolls.removeFirst();
    }
    isEndReported &= !isValid();
  }

  boolean isValid() {
    return !hasElapsed(answeredPoll, DURATION_NANOS);
  }

  /** Returns whether a pause, and not an outage, may be why the node has no recent reply. */
  boolean isResuming() {
    return hasElapsed(lastPoll, PAUSE_NANOS)
        || environment.getEventNanoTime() - resumeNanos < PAUSE_NANOS;
  }

  private Poll createPoll(long requestId) {
    return new Poll(
        requestId, environment.getEventNanoTime(), environment.getEventWallClockMillis());
  }

  private boolean hasElapsed(Poll poll, long durationNanos) {
    return environment.getEventNanoTime() - poll.nanos() >= durationNanos
        || environment.getEventWallClockMillis() - poll.wallClockMillis()
            >= NANOSECONDS.toMillis(durationNanos);
  }
}
