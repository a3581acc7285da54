package io.sealstore.tools.standby;

import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.runtime.SuspensionAwareClock;
import io.sealstore.tools.admin.IncompleteCommandException;
import io.sealstore.tools.admin.Polling;
import io.sealstore.transaction.standby.RoleChanges;
import io.sealstore.transaction.standby.RoleChanges.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One run of a command that changes roles. It reports a plain failure only if nothing that it has
 * requested can still take effect.
 */
final class RoleCommand {
  private static final Duration WITHDRAWAL_TIMEOUT =
      Duration.ofNanos(ReplicationChange.LIFETIME_NANOS);

  /** Plans from statuses that it fetches anew in each call. */
  interface Planner {
    Step planStep() throws IOException, InterruptedException;
  }

  private final PairedCluster standby;
  private final PairedCluster primary;
  private final Planner planner;
  private final Duration timeout;
  private final SuspensionAwareClock clock =
      new SuspensionAwareClock(System::nanoTime, System::currentTimeMillis);
  private final long startNanos = clock.getNanoTime();

  private Step lastStep = new RoleChanges.Wait("no step was planned");

  RoleCommand(PairedCluster standby, PairedCluster primary, Duration timeout, Planner planner) {
    this.standby = standby;
    this.primary = primary;
    this.timeout = timeout;
    this.planner = planner;
  }

  /**
   * Returns once the planner has finished.
   *
   * @throws IncompleteCommandException if the command has taken effect in part, or still can
   */
  void runSteps() throws IOException, InterruptedException {
    try {
      Polling.waitUntil(timeout, () -> runStep(planStep()));
    } catch (IOException failure) {
      settleFailure(failure);
    }
  }

  private Step planStep() throws IOException, InterruptedException {
    long planNanos = clock.getNanoTime();
    lastStep = planner.planStep();
    long nowNanos = clock.getNanoTime();
    // This process may have been suspended.
    boolean isOutdated =
        nowNanos - planNanos > ReplicationChange.LIFETIME_NANOS
            || nowNanos - startNanos > timeout.toNanos();
    if (isOutdated
        && (lastStep instanceof RoleChanges.ChangePrimary
            || lastStep instanceof RoleChanges.ChangeStandby)) {
      return new RoleChanges.Wait("the roles have not changed; see the status of both clusters");
    }
    return lastStep;
  }

  private Optional<String> runStep(Step step) throws IOException {
    return switch (step) {
      case RoleChanges.Finish _ -> Optional.empty();
      case RoleChanges.Refuse refusal -> throw new IOException(refusal.reason());
      case RoleChanges.Wait wait -> Optional.of(wait.reason());
      case RoleChanges.ChangePrimary(ReplicationChange change) -> sendChange(primary, change);
      case RoleChanges.ChangeStandby(ReplicationChange change) -> sendChange(standby, change);
    };
  }

  private Optional<String> sendChange(PairedCluster cluster, ReplicationChange change)
      throws IOException {
    Optional<Step> replacement = cluster.getTracker().admitChange(change);
    if (replacement.isPresent()) {
      lastStep = replacement.get();
      return runStep(lastStep);
    }
    cluster.sendChange(change);
    return Optional.of(describeEpoch(cluster, change));
  }

  /** Returns normally if the command has succeeded after all. */
  private void settleFailure(IOException failure) throws IOException, InterruptedException {
    List<PairedCluster> clusters = List.of(standby, primary);
    boolean hadPendingRequest =
        clusters.stream().anyMatch(cluster -> cluster.getTracker().findWithdrawal().isPresent());
    try {
      for (PairedCluster cluster : clusters) {
        Polling.waitUntil(WITHDRAWAL_TIMEOUT, () -> withdrawRequest(cluster));
      }
      if (hadPendingRequest) {
        lastStep = planner.planStep();
      }
    } catch (IOException e) {
      throw new IncompleteCommandException(
          "the outcome is unknown until 'sealstore status' shows a later epoch, and the mode in it: %s (after: %s)"
              .formatted(e.getMessage(), failure.getMessage()),
          failure);
    }
    boolean mayHaveApplied =
        clusters.stream().anyMatch(cluster -> cluster.getTracker().mayHaveApplied());
    if (lastStep instanceof RoleChanges.Finish) {
      return;
    }
    // A refusal after a request means that the roles are no longer those that it has set.
    if ((lastStep instanceof RoleChanges.Wait wait && wait.isUnderWay())
        || (mayHaveApplied && (hadPendingRequest || !(lastStep instanceof RoleChanges.Refuse)))) {
      throw new IncompleteCommandException(
          "the change has begun, and may complete without this command; see 'sealstore status', or run it again: "
              + failure.getMessage(),
          failure);
    }
    throw failure;
  }

  private static Optional<String> withdrawRequest(PairedCluster cluster) {
    Optional<ReplicationChange> withdrawal = cluster.getTracker().findWithdrawal();
    if (withdrawal.isPresent()) {
      cluster.sendChange(withdrawal.get());
      var _ = cluster.requestStatus().join();
    }
    return cluster.getTracker().findWithdrawal().map(change -> describeEpoch(cluster, change));
  }

  private static String describeEpoch(PairedCluster cluster, ReplicationChange change) {
    return "clusterId=%s has not ended epoch=%d"
        .formatted(cluster.getNodes().clusterId(), change.epoch());
  }
}
