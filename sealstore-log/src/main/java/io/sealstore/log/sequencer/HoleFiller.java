package io.sealstore.log.sequencer;

import static io.sealstore.log.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** Issues no-op markers for overdue offsets: one message per replica for any number of holes. */
final class HoleFiller {
  /**
   * If a stripe has completed no later offset either, its disks may be stalled, and a marker would
   * only queue behind the entry. The sequencer then waits this many timeouts, or as many times the
   * stripe's last write if that took longer.
   */
  private static final int STALLED_STRIPE_TIMEOUT_FACTOR = 3;

  private final Environment environment;
  private final Layout layout;
  private final GrantWindow window;
  private final GrantFilter filter;
  private final OnDemandTimer timer;
  private final long[] highestDurableOffsets;
  private final long[] reportedEndOffsets;
  private final long[] lastWriteLatenciesNanos;
  private final Counter holeCount;
  private boolean isStopped;

  HoleFiller(Environment environment, Layout layout, GrantWindow window, GrantFilter filter) {
    this.environment = environment;
    this.layout = layout;
    this.window = window;
    this.filter = filter;
    this.timer = new OnDemandTimer(environment, this::fillOverdueOffsets);
    this.highestDurableOffsets = new long[layout.stripes().size()];
    this.reportedEndOffsets = new long[layout.stripes().size()];
    this.lastWriteLatenciesNanos = new long[layout.stripes().size()];
    this.holeCount = environment.getMetrics().getCounter("sequencer_holes", "Offsets filled");
  }

  /** Checks the window periodically until it is empty. */
  void watchWindow() {
    timer.arm(Timing.FAST_TICK_NANOS);
  }

  void stop() {
    isStopped = true;
  }

  void recordDurableOffset(long offset) {
    int stripeIndex = getStripeIndex(offset);
    highestDurableOffsets[stripeIndex] = Math.max(highestDurableOffsets[stripeIndex], offset);
  }

  /** Records the time in which the entry or the marker of {@code offset} has become durable. */
  void recordWriteLatency(long offset, long latencyNanos) {
    lastWriteLatenciesNanos[getStripeIndex(offset)] =
        Math.min(latencyNanos, Timing.SETTLING_TIME_NANOS);
  }

  private void fillOverdueOffsets() {
    if (isStopped || window.getWatermark() == window.getNextOffset()) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    Map<Integer, LongArrayList> holesByStripe = new TreeMap<>();
    for (long offset = window.getWatermark(); offset < window.getNextOffset(); offset++) {
      GrantedOffset granted = requireNonNull(window.findGrant(offset));
      if (granted.isReleasable(layout.getQuorumSize())) {
        continue;
      }
      if (isOverdue(offset, granted, nowNanos)) {
        issueMarker(offset, granted, nowNanos);
        holesByStripe
            .computeIfAbsent(getStripeIndex(offset), _ -> new LongArrayList())
            .addLong(offset);
      } else if (!granted.hasMarker() && granted.isOlderThanTimeouts(1, nowNanos)) {
        reportStall(offset, granted);
      }
    }
    holesByStripe.forEach(this::sendMarkers);
    watchWindow();
  }

  private boolean isOverdue(long offset, GrantedOffset granted, long nowNanos) {
    if (granted.hasMarker()) {
      return nowNanos - granted.getLastMarkerNanos() > Timing.RETRY_INTERVAL_NANOS;
    }
    if (granted.isDiscarded(offset)) {
      return true;
    }
    if (isStripeProgressing(offset)) {
      return granted.isOlderThanTimeouts(1, nowNanos);
    }
    return granted.isOlderThanTimeouts(STALLED_STRIPE_TIMEOUT_FACTOR, nowNanos)
        && nowNanos - granted.getGrantNanos()
            > STALLED_STRIPE_TIMEOUT_FACTOR * lastWriteLatenciesNanos[getStripeIndex(offset)];
  }

  private boolean isStripeProgressing(long offset) {
    return highestDurableOffsets[getStripeIndex(offset)] > offset;
  }

  /** The offsets that exist after the report, which the grantee may add, cause no further one. */
  private void reportStall(long offset, GrantedOffset granted) {
    int stripeIndex = getStripeIndex(offset);
    if (offset >= reportedEndOffsets[stripeIndex]) {
      granted.getGrantee().reportStall();
      reportedEndOffsets[stripeIndex] = window.getNextOffset();
    }
  }

  private void issueMarker(long offset, GrantedOffset granted, long nowNanos) {
    checkInvariant(
        layout.isPrimary(),
        "a standby fills offset=%s, where its primary may have a commit",
        offset);
    if (!granted.hasMarker()) {
      holeCount.increment();
      filter.handleHole(offset);
      granted.getGrantee().recordHole(granted.getGrantNanos(), nowNanos);
      if (isStripeProgressing(offset) && !granted.isDiscarded(offset)) {
        granted.getGrantee().discardOffsetsAfter(offset, nowNanos);
      }
      granted.reportHole(offset);
    }
    granted.recordMarkerIssued(nowNanos);
  }

  private void sendMarkers(int stripeIndex, LongArrayList offsets) {
    var message = new WriteMarkers(layout.epoch(), offsets.toLongArray());
    environment.sendToGroup(layout.stripes().get(stripeIndex), message);
  }

  private int getStripeIndex(long offset) {
    return Layout.getStripeIndex(offset, highestDurableOffsets.length);
  }
}
