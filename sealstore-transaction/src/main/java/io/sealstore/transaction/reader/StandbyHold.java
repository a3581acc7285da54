package io.sealstore.transaction.reader;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.TrimLimit;
import io.sealstore.protocol.runtime.Timing;
import java.time.Duration;

/**
 * The commits that a primary's standby may lack. They are kept like those of a named feed, so that
 * they can be exported after a failover. A restarted reader keeps all that are left, until it
 * learns of the standby's lease.
 */
final class StandbyHold {
  /** The hold ends this long after the standby's last lease, or else this reader's start. */
  static final Duration RETENTION = Duration.ofHours(24);

  private final NodeContext context;
  private long leaseOffset;
  private long leaseNanos;
  private long erasedEndOffset;

  StandbyHold(NodeContext context) {
    this.context = context;
    this.leaseNanos = context.environment().getNanoTime();
    context.environment().addMessageHandler(TrimLimit.class, (_, limit) -> recordLease(limit));
  }

  /** An operator's checkpoint erases the log through {@code offset}, also without the standby. */
  void handleCheckpointRequest(long offset) {
    erasedEndOffset = offset + 1;
  }

  long getErasedEndOffset() {
    return erasedEndOffset;
  }

  /** Returns the first offset to keep, if this {@link #isActive}. */
  long getNextOffset() {
    return Math.max(leaseOffset, erasedEndOffset);
  }

  boolean isActive() {
    Layout layout = context.layouts().getLayout();
    return layout.isPrimary()
        && layout.getReplication().hasPeer()
        && getLeaseAgeNanos() < RETENTION.toNanos();
  }

  /** Returns whether the held log grows, because the standby has no lease. */
  boolean isGrowing() {
    return isActive() && getLeaseAgeNanos() >= Timing.MAX_LAG_NANOS;
  }

  private long getLeaseAgeNanos() {
    return context.environment().getNanoTime() - leaseNanos;
  }

  private void recordLease(TrimLimit limit) {
    if (limit.standbyOffset() > 0) {
      leaseOffset = limit.standbyOffset();
      leaseNanos = context.environment().getNanoTime();
    }
  }
}
