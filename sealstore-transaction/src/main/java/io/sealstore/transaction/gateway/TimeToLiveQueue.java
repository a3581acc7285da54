package io.sealstore.transaction.gateway;

import io.sealstore.log.Pacer;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.time.ClusterClock;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds each commit with a time to live until a round of clock readings that started after its
 * arrival has bounded the time (rule 13). Both local clocks can have stopped since an earlier one.
 */
final class TimeToLiveQueue {
  /** The refusal arrives before the client resends, which would make the outcome unknown. */
  private static final long TIMEOUT_NANOS = Timing.LOSS_TIMEOUT_NANOS / 2;

  private record Waiter(ClientCall call, Runnable onBounded, long roundNumber, long arrivalNanos) {}

  private final Environment environment;
  private final ClusterClock clock;
  private final Pacer pacer;

  private final Counter refusalCount;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** Until a later round is bounded, commits are refused at once. */
  private long timedOutRoundNumber = -1;

  TimeToLiveQueue(Environment environment, ClusterClock clock, Pacer pacer) {
    this.environment = environment;
    this.clock = clock;
    this.pacer = pacer;
    this.refusalCount =
        environment
            .getMetrics()
            .getCounter(
                "gateway_clock_refusals",
                "Commits with a time to live refused for lack of the cluster's time");
  }

  /**
   * Runs {@code onBounded} later, or else refuses {@code call}, whose record is not yet appended.
   */
  void addCommit(ClientCall call, Runnable onBounded) {
    if (isRefusing()) {
      refuseCommit(call);
    } else {
      waiters.add(
          new Waiter(call, onBounded, clock.getNextRoundNumber(), environment.getNanoTime()));
    }
  }

  boolean isRefusing() {
    return timedOutRoundNumber == clock.getBoundedRoundNumber();
  }

  /** Ends the waits that are over, and starts the round that the remaining commits need. */
  void advanceQueue() {
    while (!waiters.isEmpty()
        && waiters.getFirst().roundNumber() <= clock.getBoundedRoundNumber()) {
      waiters.removeFirst().onBounded().run();
    }
    while (!waiters.isEmpty()
        && environment.getNanoTime() - waiters.getFirst().arrivalNanos() >= TIMEOUT_NANOS) {
      timedOutRoundNumber = clock.getBoundedRoundNumber();
      refuseCommit(waiters.removeFirst().call());
    }
    if (!waiters.isEmpty()
        && waiters.getLast().roundNumber() == clock.getNextRoundNumber()
        && clock.canStartRound()
        && pacer.tryStartBatch(waiters.size())) {
      clock.startRound();
    }
  }

  private void refuseCommit(ClientCall call) {
    refusalCount.increment();
    String detail =
        "a time to live needs the clocks of most layout servers, which the gateway cannot read";
    call.sendReply(new Refusal(0, Refusal.Reason.UNAVAILABLE, detail));
  }
}
