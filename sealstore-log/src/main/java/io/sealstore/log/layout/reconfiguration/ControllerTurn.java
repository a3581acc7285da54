package io.sealstore.log.layout.reconfiguration;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import java.util.Comparator;
import java.util.List;

/** Decides how long a {@link Controller} waits for the other layout servers before it acts. */
final class ControllerTurn {
  private static final int MAX_BACKOFF_STEPS = 3;
  private static final long NOT_WAITING = Long.MIN_VALUE;

  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final FailureDetector detector;
  private final LayoutSettings settings;

  /**
   * Counts only this controller's attempts in this epoch, so the crashes of others add no delay.
   */
  private int backoffStepCount;

  private long waitStartNanos = NOT_WAITING;
  private boolean isWaitingInOutage;
  private double jitter;

  ControllerTurn(
      Environment environment,
      ClusterView cluster,
      NodeMonitor monitor,
      FailureDetector detector,
      LayoutSettings settings) {
    this.environment = environment;
    this.cluster = cluster;
    this.monitor = monitor;
    this.detector = detector;
    this.settings = settings;
  }

  boolean isWaiting() {
    return waitStartNanos != NOT_WAITING;
  }

  /** Starts or continues the wait for a plan of {@code urgency}, and returns whether it is over. */
  boolean pollTurn(Planner.Urgency urgency, boolean isBootstrapRequested) {
    boolean isOutage = urgency == Planner.Urgency.OUTAGE;
    if (!isWaiting() || isOutage != isWaitingInOutage) {
      // Failures of optional changes must not delay a failover.
      backoffStepCount = isOutage && !isWaitingInOutage ? 0 : backoffStepCount;
      isWaitingInOutage = isOutage;
      waitStartNanos = environment.getNanoTime();
      jitter = environment.getRandom().nextDouble();
    }
    long planDelayNanos = urgency == Planner.Urgency.REPAIR ? settings.replacementDelayNanos() : 0;
    return environment.getNanoTime() - waitStartNanos
        >= planDelayNanos + getTurnDelayNanos(isBootstrapRequested);
  }

  void cancelWait() {
    waitStartNanos = NOT_WAITING;
  }

  /** Ends the wait, and lengthens the next one and the timeouts of the attempt after it. */
  void backOff() {
    backoffStepCount = Math.min(backoffStepCount + 1, MAX_BACKOFF_STEPS);
    cancelWait();
  }

  /** Ends the wait, and forgets the failed attempts. */
  void resetBackoff() {
    backoffStepCount = 0;
    cancelWait();
  }

  long getPhaseTimeoutNanos() {
    return Backoff.ofDoublings(settings.phaseTimeoutNanos(), MAX_BACKOFF_STEPS)
        .getDelayNanos(backoffStepCount);
  }

  /**
   * The first live layout server starts at once. One that misses live nodes goes later, because it
   * would leave them out of the next layout. After a failure, a controller goes last.
   */
  private long getTurnDelayNanos(boolean isBootstrapRequested) {
    List<String> serverIds = cluster.getLayout().layoutServers().getNodeIds();
    if (backoffStepCount > 0) {
      return (long)
          (settings.takeoverDelayNanos() * serverIds.size() * (1 + jitter * backoffStepCount));
    }
    String selfId = environment.getSelf().nodeId();
    long rank =
        isBootstrapRequested
            ? 0
            : serverIds.stream()
                .sorted(Comparator.comparingLong(detector::countUnreachableNodes))
                .takeWhile(nodeId -> !nodeId.equals(selfId))
                .filter(monitor::isUp)
                .count();
    return rank == 0 ? 0 : (long) (settings.takeoverDelayNanos() * (rank + jitter / 2));
  }
}
