package io.sealstore.transaction.reader;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.LayoutMessage.TrimLimit;
import io.sealstore.protocol.runtime.Timing;
import java.time.Duration;

/**
 * The commits that a primary's standby may lack. They are kept like those of a named feed, so that
 * they can be exported after a failover. A restarted reader keeps all that are left, until it
 * learns of the standby's lease.
 */
final class StandbyHold {
  /** The hold ends this long after the standby's last lease, or else after its own start. */
  private static final Duration RETENTION = Duration.ofHours(24);

  private final NodeContext context;
  private long leaseOffset;
  private long leaseNanos;
  private long erasedEndOffset;

  /** The log id of the cluster for which the log is held, or {@link LogIds#NONE}. */
  private long standbyLogId = LogIds.NONE;

  StandbyHold(NodeContext context) {
    this.context = context;
    context.environment().addMessageHandler(TrimLimit.class, (_, limit) -> recordLease(limit));
    context.layouts().addListener(this::handleLayout);
    handleLayout(context.layouts().getLayout());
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
    return standbyLogId != LogIds.NONE && getLeaseAgeNanos() < RETENTION.toNanos();
  }

  /**
   * Returns the age in log time at which a commit is released. That time jumps after an outage, so
   * it counts only once {@code status} has reported the absent standby for half of the retention.
   */
  long getRetentionMillis() {
    return getLeaseAgeNanos() < RETENTION.toNanos() / 2 ? Long.MAX_VALUE : RETENTION.toMillis();
  }

  /** Returns whether the held log grows, because the standby has no lease. */
  boolean isGrowing() {
    return isActive() && getLeaseAgeNanos() >= Timing.MAX_LAG_NANOS;
  }

  private long getLeaseAgeNanos() {
    return context.environment().getNanoTime() - leaseNanos;
  }

  /** A promotion or a new standby starts the hold, however long this reader has run. */
  private void handleLayout(Layout layout) {
    long logId = layout.isPrimary() ? layout.getReplication().peer().logId() : LogIds.NONE;
    if (logId != standbyLogId) {
      standbyLogId = logId;
      leaseNanos = context.environment().getNanoTime();
    }
  }

  private void recordLease(TrimLimit limit) {
    if (limit.standbyOffset() > 0) {
      leaseOffset = limit.standbyOffset();
      leaseNanos = context.environment().getNanoTime();
    }
  }
}
