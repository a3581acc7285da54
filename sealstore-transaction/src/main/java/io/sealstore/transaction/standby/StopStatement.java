package io.sealstore.transaction.standby;

import io.sealstore.log.RoleLease;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.transaction.standby.RoleChanges.Step;

/**
 * With {@code standby stop}, the operator states that the standby was not promoted. A failover
 * needs the primary stopped for a lease, so that stays true while the command sees it more often
 * (rule 19).
 */
public final class StopStatement {
  private long lastRequestNanos;
  private boolean isOutdated;

  public StopStatement(long startNanos) {
    lastRequestNanos = startNanos;
  }

  /** The command has requested {@code primary} at {@code requestNanos}. */
  public Step planStop(ClusterStatus primary, long requestNanos, long replyNanos) {
    isOutdated |= replyNanos - lastRequestNanos >= RoleLease.DURATION_NANOS;
    lastRequestNanos = requestNanos;
    Step step = RoleChanges.planStop(primary.layout());
    // An available primary has a lease.
    return isOutdated && !primary.isAvailable() && step instanceof RoleChanges.ChangePrimary
        ? new RoleChanges.Refuse(
            "this command was suspended, and the standby may have been promoted meanwhile; check that, and run it again")
        : step;
  }
}
