package io.sealstore.log;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.LayoutMessage.RoleConfirmation;
import io.sealstore.protocol.message.LayoutMessage.RoleQuery;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.SuspensionAwareClock;
import java.util.concurrent.TimeUnit;

/**
 * One node's evidence that its cluster is still the primary. A forced failover waits for the
 * duration of a lease, so none is valid afterwards if the layout servers were stopped (rule 19).
 */
public final class RoleLease {
  /** The first cluster version in which a primary needs leases. */
  public static final int FIRST_VERSION = 6;

  public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** At {@code nanos}, the standby with {@code standbyLogId} had not replaced this cluster. */
  private record Confirmation(long standbyLogId, long nanos) {
    static final Confirmation NONE = new Confirmation(LogIds.NONE, 0);
  }

  private final Environment environment;
  private final LayoutTracker layouts;
  private final SuspensionAwareClock clock;

  private long standbyLogId = LogIds.NONE;
  private Confirmation current = Confirmation.NONE;
  private Confirmation proposed = Confirmation.NONE;

  public RoleLease(NodeContext context) {
    this.environment = context.environment();
    this.layouts = context.layouts();
    this.clock = context.leaseClock();
    layouts.addListener(this::handleLayout);
  }

  /** Returns the time for queries and proposals, which includes suspensions of the machine. */
  public long getNanoTime() {
    return clock.getNanoTime();
  }

  /** Returns whether the newest layout is that of a primary with a standby. */
  public boolean isRequired() {
    return standbyLogId != LogIds.NONE;
  }

  /** Returns whether this node may act as the primary's, as far as leases are concerned. */
  public boolean isValid() {
    return !isRequired() || isValidAt(getNanoTime());
  }

  /** Returns whether this node has never held a lease for the standby of the newest layout. */
  public boolean needsFirstConfirmation() {
    return current.standbyLogId() != standbyLogId;
  }

  /** Extends a valid lease. Only a layout server may do that. */
  public void renewLease() {
    long nowNanos = getNanoTime();
    if (isRequired() && isValidAt(nowNanos)) {
      current = new Confirmation(standbyLogId, nowNanos);
    }
  }

  public RoleQuery createQuery() {
    return new RoleQuery(environment.getSelf(), standbyLogId, getNanoTime());
  }

  /** Asks the layout servers for a {@link RoleConfirmation}. */
  public void sendQuery() {
    environment.sendToGroup(layouts.getLayout().layoutServers(), createQuery());
  }

  /** Returns whether {@code query} concerns the standby of the newest layout. */
  public boolean isCurrent(RoleQuery query) {
    return isRequired() && query.standbyLogId() == standbyLogId;
  }

  /** Starts the lease at the time of {@code query}, because its answer may have been delayed. */
  public void confirmQuery(RoleQuery query) {
    if (query.sender().equals(environment.getSelf())) {
      addConfirmation(new Confirmation(query.standbyLogId(), query.sentNanos()));
    }
  }

  /**
   * A controller whose phase 1 began at {@code prepareNanos} has found no successor of {@code
   * layout}. So a first standby that only {@code proposal} has could not have been promoted by
   * then. That does not hold in a switchover, whose former primary has been a standby since its
   * handover. In a failover, the operator has stopped the peer.
   */
  public void recordProposal(Layout layout, Layout proposal, long prepareNanos) {
    long nextLogId = findStandbyLogId(proposal);
    boolean isSwitchover =
        !layout.isPrimary()
            && layout.getReplication().history().id() == proposal.getReplication().history().id();
    if (!isSwitchover && findStandbyLogId(layout) == LogIds.NONE) {
      proposed = new Confirmation(nextLogId, prepareNanos);
    }
  }

  /** Returns {@link LogIds#NONE} if {@code layout} requires no lease. */
  public static long findStandbyLogId(Layout layout) {
    return layout.clusterVersion() >= FIRST_VERSION && layout.getReplication().hasStandby()
        ? layout.getReplication().peer().logId()
        : LogIds.NONE;
  }

  private void handleLayout(Layout layout) {
    standbyLogId = findStandbyLogId(layout);
    // A lease outlasts the replacement of its standby, which starts none.
    current =
        isRequired() && current.standbyLogId() != LogIds.NONE
            ? new Confirmation(standbyLogId, current.nanos())
            : Confirmation.NONE;
    addConfirmation(proposed);
    proposed = Confirmation.NONE;
  }

  private void addConfirmation(Confirmation confirmation) {
    if (isRequired()
        && confirmation.standbyLogId() == standbyLogId
        && (current.standbyLogId() != standbyLogId || confirmation.nanos() - current.nanos() > 0)) {
      current = confirmation;
    }
  }

  private boolean isValidAt(long nowNanos) {
    return current.standbyLogId() == standbyLogId && nowNanos - current.nanos() < DURATION_NANOS;
  }
}
