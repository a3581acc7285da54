package io.sealstore.transaction.standby;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.ReplicationChange;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a command has seen of one cluster, and has requested there. A command changes
 * only the role that it saw first, so one that was suspended does not undo a later command.
 */
public final class ChangeTracker {
  private @Nullable Layout newestLayout;
  private boolean hasRoleChanged;
  private boolean hasMissedEpoch;
  private long requestEpoch;

  public synchronized void recordLayout(Layout layout) {
    Layout previous = newestLayout;
    if (previous != null && layout.epoch() <= previous.epoch()) {
      return;
    }
    newestLayout = layout;
    if (previous != null) {
      hasRoleChanged |= !previous.getReplication().hasSameRole(layout.getReplication());
      hasMissedEpoch |= layout.epoch() > previous.epoch() + 1;
    }
  }

  /** Returns the step that replaces {@code change}, or else records it as requested. */
  public synchronized Optional<RoleChanges.Step> admitChange(ReplicationChange change) {
    Layout layout = newestLayout;
    if (layout == null || change.epoch() != layout.epoch()) {
      return Optional.of(new RoleChanges.Wait("the layout servers that answer are behind"));
    }
    // Terms only grow, but another command can have restored the peer that this one saw.
    Replication current = layout.getReplication();
    if (!change.next().hasSameRole(current)
        && (hasRoleChanged || (hasMissedEpoch && change.next().term() == current.term()))) {
      return Optional.of(
          new RoleChanges.Refuse(
              "another command may have changed the cluster since this one started: it has mode=%s in term=%d and epoch=%d; check its status"
                  .formatted(current.mode(), current.term(), layout.epoch())));
    }
    requestEpoch = change.epoch();
    return Optional.empty();
  }

  /**
   * A request can apply until its epoch has ended. While that is so, this returns the change that
   * replaces the request, and only ends the epoch.
   */
  public synchronized Optional<ReplicationChange> findWithdrawal() {
    return Optional.ofNullable(newestLayout)
        .filter(layout -> layout.epoch() == requestEpoch && layout.isBootstrapped())
        .map(layout -> ReplicationChange.of(layout, layout.getReplication()));
  }

  /** Returns whether a request of this command may be the cause of the cluster's present role. */
  public synchronized boolean mayHaveApplied() {
    return requestEpoch > 0 && hasRoleChanged;
  }
}
