package io.sealstore.tools.standby;

import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.log.SharedHistory.LostRange;
import io.sealstore.protocol.runtime.SuspensionAwareClock;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.IncompleteCommandException;
import io.sealstore.tools.backup.StartOffsets;
import io.sealstore.transaction.standby.FeedHandover;
import io.sealstore.transaction.standby.FeedHandover.Feeds;
import io.sealstore.transaction.standby.RoleChanges;
import io.sealstore.transaction.standby.RoleChanges.Step;
import io.sealstore.transaction.standby.StopStatement;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Carries out one command with the steps of {@link RoleChanges}. */
public final class StandbyAdmin implements AutoCloseable {
  /**
   * What a forced failover may have lost.
   *
   * @param lastCopiedPosition the former primary's commits above it are lost
   * @param lastCopiedTime the log time there, unless an earlier run has promoted the cluster
   * @param primaryPosition the last that the standby has heard of, if it has heard of any
   * @param silenceMillis for how long the standby had not heard from the primary, if it knows
   */
  public record Loss(
      long lastCopiedPosition,
      @Nullable String lastCopiedTime,
      @Nullable Long primaryPosition,
      @Nullable Long silenceMillis) {}

  /**
   * The cluster is the primary of {@code term}, which began with {@code loss} if it was forced.
   *
   * @param alreadyPrimary whether it was the primary before this command
   */
  public record Promotion(long term, boolean alreadyPrimary, @Nullable Loss loss) {}

  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(15);

  private final ClientConfig config;
  private final Duration timeout;
  private final PairedCluster standby;

  /** {@code config} is that of the standby, with the access of an administrator. */
  public StandbyAdmin(ClientConfig config, Duration timeout) throws IOException {
    this.config = config;
    this.timeout = timeout;
    this.standby = PairedCluster.connect(config);
  }

  /** Returns when the standby has caught up. It keeps copying after a timeout too. */
  public void startStandby(ClientConfig primaryConfig) throws IOException, InterruptedException {
    try (var primary = PairedCluster.connect(primaryConfig)) {
      checkCredentials(primary.getNodes());
      var isReleased = new AtomicBoolean();
      runSteps(
          primary,
          () -> {
            ClusterStatus standbyStatus = standby.fetchStatus();
            ClusterStatus primaryStatus = primary.fetchStatus();
            Step step =
                RoleChanges.planStart(
                    standbyStatus,
                    standby.getNodes(),
                    primaryStatus,
                    primary.getNodes(),
                    primary.fetchTermKey());
            Replication role = primaryStatus.layout().getReplication();
            // The last step of a replacement ends the primary's need for the previous standby.
            if (step instanceof RoleChanges.ChangePrimary(ReplicationChange change)
                && change.next().hasSameRole(role)
                && !isReleased.get()) {
              releaseStandby(role.succession().previousStandby(), primary, role);
              isReleased.set(true);
              return RoleChanges.Wait.ofChangeUnderWay(
                  "the primary still has its previous standby");
            }
            return step;
          });
    }
  }

  /** Ends the pairing of the primary that this object was created for. */
  public void stopStandby() throws IOException, InterruptedException {
    var clock = new SuspensionAwareClock(System::nanoTime, System::currentTimeMillis);
    var statement = new StopStatement(clock.getNanoTime());
    ClusterStatus first = standby.fetchStatus();
    Replication role = first.layout().getReplication();
    RoleCommand.Planner planner =
        () -> {
          long requestNanos = clock.getNanoTime();
          ClusterStatus status = standby.fetchStatus();
          return statement.planStop(status, requestNanos, clock.getNanoTime());
        };
    // A repeat finds no standby after the primary's change, so only an outage puts that first.
    boolean isReleaseFirst = first.isAvailable() && role.hasStandby();
    if (!isReleaseFirst) {
      runSteps(standby, planner);
    }
    try {
      for (RemoteCluster former : role.listStandbys()) {
        releaseStandby(former, standby, isReleaseFirst ? role : role.withPeer(RemoteCluster.NONE));
      }
      if (isReleaseFirst) {
        runSteps(standby, planner);
      }
    } catch (IOException e) {
      throw new IncompleteCommandException("the change has begun: " + e.getMessage(), e);
    }
  }

  /** Makes the standby the primary, and the primary its standby, without a loss. */
  public Promotion switchOver() throws IOException, InterruptedException {
    ClusterStatus before = standby.fetchStatus();
    try (var primary = connectPeer(/* isAnyLog= */ false)) {
      var isVerified = new AtomicBoolean();
      long firstTerm = before.layout().getReplication().term();
      runSteps(
          primary,
          () -> {
            var primaryStatus = primary.requestStatus();
            ClusterStatus status = standby.fetchStatus();
            if (!status.layout().isPrimary()
                && status.layout().getReplication().term() > firstTerm) {
              return new RoleChanges.Refuse(
                  "the standby could not copy the end of the log in time and has handed back, or another command has switched back; see its status");
            }
            Step step =
                RoleChanges.planSwitchover(
                    status, status.layout().isPrimary() ? Optional.empty() : primaryStatus.join());
            boolean isHandover = step instanceof RoleChanges.ChangePrimary;
            if ((isHandover || step instanceof RoleChanges.ChangeStandby) && !isVerified.get()) {
              Optional<Step> obstacle =
                  FeedHandover.findObstacle(
                          new Feeds(
                              primaryStatus.join().orElseThrow().trimOffset(),
                              primary.requestFeeds().join()),
                          new Feeds(status.trimOffset(), standby.requestFeeds().join()))
                      .or(() -> compareDigests(primary, status.watermark() - 1));
              isVerified.set(isHandover && obstacle.isEmpty());
              return obstacle.orElse(step);
            }
            return step;
          });
    }
    return describePromotion(before);
  }

  /** Makes the standby the primary of a new history, with the commits that it has copied. */
  public Promotion failOver() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (var primary = connectPeer(/* isAnyLog= */ true);
        var admin = new ClusterAdmin(config)) {
      ClusterStatus before = standby.fetchStatus();
      Instant now = Instant.ofEpochMilli(admin.fetchTimeMillis());
      long historyId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
      runSteps(
          primary,
          () -> {
            var primaryStatus = primary.requestStatus();
            ClusterStatus status = standby.fetchStatus();
            return RoleChanges.planFailover(
                status,
                status.layout().isPrimary() ? Optional.empty() : primaryStatus.join(),
                System.nanoTime() - startNanos,
                historyId,
                StartOffsets.chooseStartOffset(now, now, status.watermark()),
                now);
          });
      return describePromotion(before);
    }
  }

  @Override
  public void close() {
    standby.close();
  }

  private void runSteps(PairedCluster primary, RoleCommand.Planner planner)
      throws IOException, InterruptedException {
    new RoleCommand(standby, primary, timeout, planner).runSteps();
  }

  /** Does nothing if no layout server of {@code nodes} answers, since it may be gone for good. */
  private void releaseStandby(RemoteCluster nodes, PairedCluster primary, Replication plannedRole)
      throws IOException, InterruptedException {
    try (var former = new PairedCluster(nodes, config.toClusterAddresses().credentials())) {
      if (former.requestStatus().join().isEmpty()) {
        return;
      }
      RoleCommand.Planner planner =
          () ->
              RoleChanges.planRelease(
                  former.fetchStatus().layout(), primary.fetchStatus().layout(), plannedRole);
      new RoleCommand(former, former, RELEASE_TIMEOUT, planner).runSteps();
    } catch (IOException e) {
      throw new IOException(
          "clusterId=%s has not stored that it must not be promoted; check its status, and stop it: %s"
              .formatted(nodes.clusterId(), e.getMessage()),
          e);
    }
  }

  private PairedCluster connectPeer(boolean isAnyLog) throws IOException {
    RemoteCluster peer = standby.fetchStatus().layout().getReplication().peer();
    return new PairedCluster(
        isAnyLog
            ? new RemoteCluster(peer.clusterId(), LogIds.NONE, peer.tolerance(), peer.nodes())
            : peer,
        config.toClusterAddresses().credentials());
  }

  /** The nodes of each cluster reach the other with their own credentials. */
  private void checkCredentials(RemoteCluster primaryNodes) throws IOException {
    try (var primary = new PairedCluster(primaryNodes, config.toClusterAddresses().credentials())) {
      if (primary.requestStatus().join().isEmpty()) {
        throw new IOException(
            "the primary does not accept the standby's credentials; both clusters need TLS with one authority, or none. Create the standby with --authority-of");
      }
    }
  }

  private Optional<Step> compareDigests(PairedCluster primary, long offset) {
    if (offset < Layout.FIRST_OFFSET) {
      return Optional.empty();
    }
    var primaryDigests = primary.requestDigests(offset);
    return RoleChanges.compareDigests(
        offset, standby.requestDigests(offset).join(), primaryDigests.join());
  }

  private Promotion describePromotion(ClusterStatus before) throws IOException {
    boolean wasPrimary = before.layout().isPrimary();
    Replication replication = standby.fetchStatus().layout().getReplication();
    List<LostRange> ranges = replication.history().lostRanges();
    if (ranges.isEmpty() || ranges.getLast().startOffset() != replication.termStartOffset()) {
      return new Promotion(replication.term(), wasPrimary, null);
    }
    Optional<ClusterStatus> status = Optional.of(before).filter(_ -> !wasPrimary);
    Optional<MirrorHealth> mirror =
        status.flatMap(ClusterStatus::findMirror).filter(health -> health.primaryWatermark() > 0);
    long timeMillis =
        status.stream()
            .flatMap(found -> found.nodes().stream())
            .mapToLong(node -> node.health().reader().logTimeMillis())
            .max()
            .orElse(0);
    return new Promotion(
        replication.term(),
        wasPrimary,
        new Loss(
            Position.getSnapshotAt(replication.termStartOffset() - 1),
            timeMillis == 0 ? null : Instant.ofEpochMilli(timeMillis).toString(),
            mirror
                .map(health -> Position.getSnapshotAt(health.primaryWatermark() - 1))
                .orElse(null),
            mirror.map(MirrorHealth::silenceMillis).orElse(null)));
  }
}
