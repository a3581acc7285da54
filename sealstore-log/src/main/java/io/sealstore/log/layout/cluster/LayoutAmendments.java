package io.sealstore.log.layout.cluster;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What operators and gateways have asked one layout server to state in the next layout. It is not
 * durable, so they repeat each request until a layout shows it.
 */
public final class LayoutAmendments {
  private final int bootstrapVersion;
  private final LongSupplier nanoClock;
  private int minVersion;
  private AdvanceRequest advance = new AdvanceRequest(0, /* minStartOffset= */ 0);
  private BootstrapRequest bootstrap = new BootstrapRequest(0);
  private Witness reportedWitness = Witness.NONE;
  private Witness acceptedWitness = Witness.NONE;
  private @Nullable ReplicationChange replicationChange;
  private long replicationChangeNanos;
  private @Nullable ReplicationChange roleChange;
  private SignedTerm laterTerm = SignedTerm.NONE;

  LayoutAmendments(int bootstrapVersion, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.bootstrapVersion = bootstrapVersion;
  }

  /** Makes the next epoch have at least the cluster version {@code version}. */
  public void raiseVersion(int version) {
    minVersion = version;
  }

  /** Withdraws a request for a cluster version above {@code version}. */
  public void limitVersion(int version) {
    minVersion = minVersion > version ? 0 : minVersion;
  }

  /** Makes the next epoch start at or above the requested offset, unless {@code layout} does. */
  public void advanceStartOffset(Layout layout, AdvanceRequest request) {
    boolean isCurrent =
        request.epoch() == layout.epoch() || request.epoch() == AdvanceRequest.ANY_EPOCH;
    if (isCurrent && request.minStartOffset() > findMinStartOffset(layout.epoch())) {
      advance = request;
    }
  }

  public void setBootstrap(BootstrapRequest request) {
    bootstrap = request;
  }

  public void reportLoss(Witness lostWitness) {
    reportedWitness = lostWitness;
  }

  public void acceptLoss(Witness lostWitness) {
    acceptedWitness = lostWitness;
  }

  /**
   * Ends the epoch of {@code layout}. Once {@code change} has expired, it ends without that change,
   * which voids every other copy of the request too.
   */
  public void changeReplication(Layout layout, ReplicationChange change) {
    replicationChange = change;
    replicationChangeNanos = nanoClock.getAsLong();
    if (!change.next().hasSameRole(layout.getReplication())) {
      roleChange = change;
    }
  }

  /** Returns a role that was requested in {@code layout}. Any server may have proposed it. */
  public Optional<Replication> findRequestedRole(Layout layout) {
    return Optional.ofNullable(roleChange)
        .filter(change -> change.epoch() == layout.epoch())
        .map(ReplicationChange::next);
  }

  public void reportTerm(Layout layout, SignedTerm term) {
    if (layout.getReplication().isSupersededBy(term)) {
      laterTerm = term;
    }
  }

  public boolean hasLaterTerm(Layout layout) {
    return layout.getReplication().isSupersededBy(laterTerm);
  }

  /** Returns why {@code layout} must be replaced, if a request is pending. */
  public Optional<String> findPendingReason(Layout layout) {
    if (isLossPending(layout.history())) {
      return Optional.of("a witness proves a loss of commits");
    }
    if (isAcceptancePending(layout.history())) {
      return Optional.of("an operator accepts a loss of commits");
    }
    if (hasLaterTerm(layout)) {
      return Optional.of("another cluster is the primary of term=" + laterTerm.term());
    }
    if (replicationChange != null && replicationChange.epoch() == layout.epoch()) {
      Replication next = replicationChange.next();
      return Optional.of(
          "the replication changes with mode=" + next.mode() + " and term=" + next.term());
    }
    if (layout.clusterVersion() < minVersion) {
      return Optional.of("an operator finalizes the upgrade to clusterVersion=" + minVersion);
    }
    return layout.startOffset() < findMinStartOffset(layout.epoch()) && layout.isPrimary()
        ? Optional.of("a restore advances the offsets")
        : Optional.empty();
  }

  /** Returns {@code proposal} with the pending requests, and with a witness key if it has none. */
  public Layout amendLayout(Layout proposal, RandomGenerator secretRandom) {
    LogHistory history = proposal.history();
    if (history.witnessKey() == LogHistory.NO_KEY) {
      history = history.withWitnessKey(secretRandom.nextLong(1, Long.MAX_VALUE));
    }
    if (proposal.epoch() == 1) {
      history =
          history
              .withAwaitedRestore(bootstrap.isForRestore())
              .withReplication(
                  bootstrap.isForStandby() ? Replication.UNPAIRED_STANDBY : Replication.NONE);
    } else if (isLossPending(history)) {
      history = history.withLoss(reportedWitness);
    } else if (isAcceptancePending(history)) {
      history = history.withAcceptedLoss();
    }
    int version =
        proposal.epoch() == 1 ? bootstrapVersion : Math.max(proposal.clusterVersion(), minVersion);
    Layout amended =
        amendReplication(proposal.withHistory(history).withClusterVersion(version), secretRandom);
    return proposal.isPrimary() && amended.isPrimary()
        ? amended.withMinStartOffset(findMinStartOffset(proposal.epoch() - 1))
        : amended;
  }

  /** Returns the offset that was requested for the successor of {@code epoch}, or 0. */
  private long findMinStartOffset(long epoch) {
    return advance.epoch() == epoch || advance.epoch() == AdvanceRequest.ANY_EPOCH
        ? advance.minStartOffset()
        : 0;
  }

  private Layout amendReplication(Layout proposal, RandomGenerator secretRandom) {
    boolean hasExpired =
        nanoClock.getAsLong() - replicationChangeNanos >= ReplicationChange.LIFETIME_NANOS;
    Layout amended =
        replicationChange == null || hasExpired
            ? proposal
            : replicationChange.amendLayout(proposal);
    Replication next = amended.getReplication();
    if (hasLaterTerm(proposal)) {
      return proposal.withHistory(
          proposal.history().withReplication(proposal.getReplication().toDeposed()));
    }
    if (next.isPaired() && next.history().termKey() == LogHistory.NO_KEY) {
      next = next.withHistory(next.history().withTermKey(secretRandom.nextLong(1, Long.MAX_VALUE)));
    }
    return amended.withHistory(amended.history().withReplication(next));
  }

  private boolean isLossPending(LogHistory history) {
    return !history.hasLoss()
        && history.lacksOffset(reportedWitness)
        && history.isAuthentic(reportedWitness);
  }

  private boolean isAcceptancePending(LogHistory history) {
    return history.hasLoss() && history.lostWitness().equals(acceptedWitness);
  }
}
