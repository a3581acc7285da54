package io.sealstore.server.recovery;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.RoleLease;
import io.sealstore.protocol.message.LayoutMessage.RoleConfirmation;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.gateway.Gateway;

/** Renews the {@link RoleLease} of a gateway, and sends its clients away without one (rule 19). */
final class GatewayLease {
  /** A new lease takes a round trip, for which the clients need not try the other cluster. */
  private static final int MAX_UNANSWERED_QUERY_COUNT = 10;

  private final NodeHealth health;
  private final Gateway gateway;
  private final RoleLease lease;
  private final OnDemandTimer renewalTimer;
  private final OnDemandTimer retryTimer;

  private boolean isHeld;
  private int unansweredQueryCount;

  GatewayLease(NodeContext context, Gateway gateway) {
    Environment environment = context.environment();
    this.health = context.health();
    this.gateway = gateway;
    this.lease = new RoleLease(context);
    this.renewalTimer = new OnDemandTimer(environment, this::renewLease);
    this.retryTimer = new OnDemandTimer(environment, this::retryQuery);
    health.hasRoleLease = lease::isValid;
    context.layouts().addListener(_ -> handleLayout());
    environment.addMessageHandler(
        RoleConfirmation.class, (_, confirmation) -> handleConfirmation(confirmation));
    environment.addFlushHandler(FlushStage.AVAILABILITY, this::checkExpiry);
  }

  private void handleLayout() {
    // The layout of another standby needs a new lease, but ends no call.
    isHeld &= lease.isRequired() && !lease.needsFirstConfirmation();
    renewLease();
    retryQuery();
  }

  private void handleConfirmation(RoleConfirmation confirmation) {
    checkExpiry();
    lease.confirmQuery(confirmation.query());
    if (lease.isRequired() && lease.isValid()) {
      isHeld = true;
      setUnansweredQueryCount(0);
    }
  }

  /** After a pause, this drops the replies to earlier calls before the host transmits them. */
  private void checkExpiry() {
    if (isHeld && !lease.isValid()) {
      isHeld = false;
      gateway.disconnectClients();
      retryQuery();
    }
  }

  private void renewLease() {
    if (lease.isRequired()) {
      lease.sendQuery();
      renewalTimer.arm(Timing.REFRESH_INTERVAL_NANOS / 2);
    }
  }

  private void retryQuery() {
    if (lease.isValid()) {
      setUnansweredQueryCount(0);
      return;
    }
    lease.sendQuery();
    setUnansweredQueryCount(Math.min(unansweredQueryCount + 1, MAX_UNANSWERED_QUERY_COUNT));
    retryTimer.arm(Timing.RETRY_INTERVAL_NANOS);
  }

  private void setUnansweredQueryCount(int count) {
    unansweredQueryCount = count;
    boolean isUnconfirmed = count == MAX_UNANSWERED_QUERY_COUNT;
    if (health.isUnconfirmed != isUnconfirmed) {
      health.isUnconfirmed = isUnconfirmed;
      gateway.publishRole();
    }
  }
}
