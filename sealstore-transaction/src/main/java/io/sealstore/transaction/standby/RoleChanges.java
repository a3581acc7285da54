package io.sealstore.transaction.standby;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.RoleLease;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.log.ReaderHealth;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.Replication.Mode;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.log.SharedHistory;
import io.sealstore.protocol.runtime.Timing;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The next step of each command that changes the roles of a pair, as a function of the two
 * statuses. So a command can be interrupted and repeated. A {@link ChangeTracker} checks each
 * change.
 */
public final class RoleChanges {
  /** A lease of the primary, on a clock that may be slower. */
  public static final long FAILOVER_WAIT_NANOS = RoleLease.DURATION_NANOS * 11 / 10;

  /** That state is not in the log, so a standby would serve the empty database. */
  private static final String AWAITED_RESTORE_DETAIL =
      "the primary was bootstrapped for a restore; run 'sealstore restore' first";

  /** What a command does next. */
  public sealed interface Step {}

  /** The command has succeeded. */
  public record Finish() implements Step {}

  /** The command fails. */
  public record Refuse(String reason) implements Step {}

  /**
   * The command fetches the statuses again.
   *
   * @param isUnderWay whether the change completes without the command, which cannot report failure
   */
  public record Wait(String reason, boolean isUnderWay) implements Step {
    public Wait(String reason) {
      this(reason, /* isUnderWay= */ false);
    }

    public static Wait ofChangeUnderWay(String reason) {
      return new Wait(reason, /* isUnderWay= */ true);
    }
  }

  /** The command sends {@code change} to the layout servers of the primary. */
  public record ChangePrimary(ReplicationChange change) implements Step {}

  /** The command sends {@code change} to the layout servers of the standby. */
  public record ChangeStandby(ReplicationChange change) implements Step {}

  private RoleChanges() {}

  /**
   * Plans {@code standby start}.
   *
   * @param termKey that of the primary, or 0 while it has none
   */
  public static Step planStart(
      ClusterStatus standby,
      RemoteCluster standbyNodes,
      ClusterStatus primary,
      RemoteCluster primaryNodes,
      long termKey) {
    Optional<String> refusal = findStartRefusal(standby.layout(), primary.layout());
    if (refusal.isPresent()) {
      return new Refuse(refusal.get());
    }
    Replication own = standby.layout().getReplication();
    Replication other = primary.layout().getReplication();
    if (other.succession().hasPreviousStandby()
        && other.listStandbys().stream()
            .noneMatch(known -> known.logId() == standbyNodes.logId())) {
      return new Refuse(
          "the primary has two standbys during an unfinished replacement; run 'sealstore standby start' for one of them, or 'sealstore standby stop'");
    }
    if (!other.peer().equals(standbyNodes)) {
      SharedHistory history =
          other.isPaired() ? other.history() : other.history().withId(primary.layout().logId());
      RemoteCluster previous =
          primary.layout().clusterVersion() < RoleLease.FIRST_VERSION
              ? RemoteCluster.NONE
              : other.selectPreviousStandby(standbyNodes);
      return new ChangePrimary(
          ReplicationChange.of(
              primary.layout(),
              other.withHistory(history).withPeer(standbyNodes).withPreviousStandby(previous)));
    }
    if (own.isPaired()) {
      return own.peer().equals(primaryNodes) && !own.succession().isReleased()
          ? findDeficit(standby)
              .<Step>map(Wait::ofChangeUnderWay)
              .orElseGet(() -> planEndOfReplacement(primary))
          : new ChangeStandby(
              ReplicationChange.of(
                  standby.layout(), own.withPeer(primaryNodes).withRelease(false)));
    }
    if (termKey == LogHistory.NO_KEY) {
      return new Wait("no layout server of the primary knows the key of its terms");
    }
    Replication next =
        other.createStandby(primaryNodes).withHistory(other.history().withTermKey(termKey));
    return new ChangeStandby(ReplicationChange.of(standby.layout(), next));
  }

  /** A primary without a lease may have been replaced by its previous standby. */
  private static Step planEndOfReplacement(ClusterStatus primary) {
    Replication replication = primary.layout().getReplication();
    if (!replication.succession().hasPreviousStandby()) {
      return new Finish();
    }
    return primary.isAvailable()
        ? new ChangePrimary(
            ReplicationChange.of(
                primary.layout(), replication.withPreviousStandby(RemoteCluster.NONE)))
        : Wait.ofChangeUnderWay(
            "the primary keeps its previous standby while it is not available: "
                + primary.problems());
  }

  /**
   * Makes {@code standby} refuse a failover. Only a command does that, because a standby cannot
   * tell an old layout of its primary from a release.
   *
   * @param plannedRole the primary's when the command decided to give up that standby
   */
  public static Step planRelease(Layout standby, Layout primary, Replication plannedRole) {
    Replication own = standby.getReplication();
    if (!primary.getReplication().hasSameRole(plannedRole)) {
      return new Refuse("another command has changed the primary");
    }
    if (standby.isPrimary()) {
      return new Refuse("it has been promoted");
    }
    return own.peer().logId() != primary.logId()
            || own.succession().isReleased()
            || standby.clusterVersion() < RoleLease.FIRST_VERSION
        ? new Finish()
        : new ChangeStandby(ReplicationChange.of(standby, own.withRelease(true)));
  }

  /** Plans {@code standby stop}. */
  public static Step planStop(Layout primary) {
    Replication replication = primary.getReplication();
    if (!primary.isPrimary()) {
      return new Refuse(
          "the cluster has mode=" + replication.mode() + "; --config must name the primary");
    }
    return replication.hasPeer()
        ? new ChangePrimary(
            ReplicationChange.of(
                primary,
                replication.withPeer(RemoteCluster.NONE).withPreviousStandby(RemoteCluster.NONE)))
        : new Finish();
  }

  /** Plans {@code standby promote}. After the primary's handover, the standby needs no command. */
  public static Step planSwitchover(ClusterStatus standby, Optional<ClusterStatus> primaryStatus) {
    Layout layout = standby.layout();
    Replication own = layout.getReplication();
    if (own.mode() != Mode.STANDBY || !own.isPaired()) {
      return planEnd(standby);
    }
    if (primaryStatus.isEmpty()) {
      return new Wait("no layout server of the primary answers; if it is lost, use --force");
    }
    Layout primary = primaryStatus.get().layout();
    Replication other = primary.getReplication();
    if (own.isSuccessorOf(other, layout.logId())) {
      return Wait.ofChangeUnderWay(
          "the primary has handed over, and the standby promotes itself once it has copied the log"
              + findDeficit(standby).map(deficit -> "; " + deficit).orElse(""));
    }
    if (other.isSuccessorOf(own, primary.logId())) {
      return new Wait(
          "the switchover to the other cluster is incomplete; if that is lost, use --force");
    }
    if (!own.mayFollow(other, layout.logId())) {
      return new Refuse(
          "the other cluster has mode=%s in term=%d, so it is not the primary of this standby in term=%d"
              .formatted(other.mode(), other.term(), own.term()));
    }
    if (other.peer().logId() != layout.logId()) {
      return refuseReplacedStandby(other);
    }
    if (primary.history().awaitsRestore()) {
      return new Refuse(AWAITED_RESTORE_DETAIL);
    }
    if (other.succession().hasPreviousStandby()) {
      return new Refuse(
          "the primary still has its previous standby; run 'sealstore standby start' again");
    }
    if (primary.clusterVersion() < layout.clusterVersion()) {
      return new Refuse(
          "the primary has clusterVersion=%d, so it could not follow this cluster with clusterVersion=%d; run 'sealstore upgrade finalize' there"
              .formatted(primary.clusterVersion(), layout.clusterVersion()));
    }
    if (primaryStatus.get().trimOffset() < own.skipOffset()) {
      return new Wait(
          "the primary keeps its log from offset=%d on, for a feed, a backup or a recent checkpoint, but the standby's starts at offset=%d"
              .formatted(primaryStatus.get().trimOffset(), own.skipOffset()));
    }
    if (primaryStatus.get().trimOffset() > standby.watermark()) {
      return new Wait("the primary has trimmed offsets that the standby lacks");
    }
    return findDeficit(standby).<Step>map(Wait::new).orElseGet(() -> planHandover(layout, primary));
  }

  /** A standby first records that its peer may become a standby, which can be promoted by force. */
  private static Step planHandover(Layout standby, Layout primary) {
    Replication own = standby.getReplication();
    return own.succession().expectsHandover() || standby.clusterVersion() < RoleLease.FIRST_VERSION
        ? new ChangePrimary(ReplicationChange.of(primary, primary.getReplication().toNextTerm()))
        : new ChangeStandby(ReplicationChange.of(standby, own.withExpectedHandover()));
  }

  /** Returns the step that replaces a handover, unless both clusters have the same digests. */
  public static <D> Optional<Step> compareDigests(
      long offset, Optional<D> standbyDigests, Optional<D> primaryDigests) {
    if (standbyDigests.isEmpty() || primaryDigests.isEmpty()) {
      return Optional.of(
          new Wait(
              "the data cannot be compared: a shard of the %s has no reader with digests for offset=%d"
                  .formatted(standbyDigests.isEmpty() ? "standby" : "primary", offset)));
    }
    return standbyDigests.equals(primaryDigests)
        ? Optional.empty()
        : Optional.of(
            new Refuse(
                "the standby has %s, but the primary has %s; nothing was changed"
                    .formatted(standbyDigests.get(), primaryDigests.get())));
  }

  /**
   * Plans {@code standby promote --force}.
   *
   * @param primaryStatus of any log at the primary's addresses, since clients may reach a restored
   *     one
   * @param stoppedNanos the time since the operator has confirmed that the primary is stopped
   * @param historyId a new random id
   * @param startOffset above every offset that the primary may have granted
   * @param time that of the standby's clocks
   */
  public static Step planFailover(
      ClusterStatus standby,
      Optional<ClusterStatus> primaryStatus,
      long stoppedNanos,
      long historyId,
      long startOffset,
      Instant time) {
    Layout layout = standby.layout();
    Replication own = layout.getReplication();
    if (own.mode() != Mode.STANDBY || !own.isPaired()) {
      return planEnd(standby);
    }
    Optional<Replication> replacement =
        primaryStatus
            .filter(status -> status.layout().logId() == own.peer().logId())
            .map(status -> status.layout().getReplication())
            .filter(other -> other.peer().logId() != layout.logId());
    if (replacement.isPresent()) {
      return refuseReplacedStandby(replacement.get());
    }
    if (own.succession().isReleased()) {
      return new Refuse(
          "the primary has given up this standby, so it would commit again if it returned; promote its new standby, or restore a backup");
    }
    if (primaryStatus
        .filter(status -> status.isAvailable() && status.layout().isPrimary())
        .isPresent()) {
      return new Refuse(
          "the primary is available, so it can still commit; promote without --force, or stop the primary first");
    }
    if (!hasAllBuckets(standby)) {
      return new Wait(
          "a shard has no serving reader. A standby that was copying a checkpoint cannot be promoted; restore a backup instead");
    }
    if (stoppedNanos < FAILOVER_WAIT_NANOS) {
      return new Wait(
          "a failover first waits %d ms, until the leases of the primary have expired"
              .formatted(NANOSECONDS.toMillis(FAILOVER_WAIT_NANOS)));
    }
    return new ChangeStandby(
        new ReplicationChange(
            layout.epoch(),
            own.toFailoverTerm(historyId, standby.watermark() - 1, time),
            startOffset));
  }

  private static Step refuseReplacedStandby(Replication primary) {
    return new Refuse(
        "the primary has " + primary.describeStandby() + "; run 'sealstore standby start' first");
  }

  private static Step planEnd(ClusterStatus status) {
    Replication own = status.layout().getReplication();
    if (!own.isPaired() || own.mode() == Mode.DEPOSED) {
      return new Refuse(
          own.isPaired()
              ? "the cluster is deposed, and cannot be promoted"
              : "the cluster has no primary; --config must name a standby that has been started");
    }
    return status.isAvailable()
        ? new Finish()
        : Wait.ofChangeUnderWay(
            "the cluster is the primary, but not available: " + status.problems());
  }

  private static Optional<String> findStartRefusal(Layout layout, Layout primary) {
    Replication own = layout.getReplication();
    if (layout.logId() == primary.logId()) {
      return Optional.of("--config and --primary name the same cluster");
    }
    if (primary.clusterVersion() < Replication.FIRST_VERSION
        || layout.clusterVersion() < primary.clusterVersion()) {
      return Optional.of(
          "a standby needs clusterVersion=%d in both clusters; run 'sealstore upgrade finalize'"
              .formatted(Math.max(Replication.FIRST_VERSION, primary.clusterVersion())));
    }
    if (!primary.isPrimary()) {
      return Optional.of("the cluster of --primary has mode=" + primary.getReplication().mode());
    }
    if (primary.history().awaitsRestore()) {
      return Optional.of(AWAITED_RESTORE_DETAIL);
    }
    if (own.isPaired()
        && !(own.peer().logId() == primary.logId()
            && own.mayFollow(primary.getReplication(), layout.logId()))) {
      return Optional.of(
          "the cluster of --config has mode=%s, and is no standby of this primary; create it anew"
              .formatted(own.mode()));
    }
    if (own.isStandalone()) {
      return Optional.of(
          "the cluster of --config is no standby; create it with 'bootstrap --for-standby' or 'local start --for-standby'");
    }
    return Optional.empty();
  }

  /** Returns why {@code standby} could not take over at once. */
  private static Optional<String> findDeficit(ClusterStatus standby) {
    MirrorHealth mirror = standby.findMirror().orElse(null);
    if (mirror == null || mirror.equals(MirrorHealth.NONE)) {
      return Optional.of(
          "the standby's sequencer has not reported in epoch=" + standby.layout().epoch());
    }
    if (!mirror.problems().isEmpty() || !standby.isAvailable()) {
      var problem =
          Stream.concat(mirror.problems().stream(), standby.problems().stream())
              .findFirst()
              .orElseThrow();
      return Optional.of(problem.cause() + " " + problem.remedy());
    }
    return mirror.lagMillis() < NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS) && hasAllBuckets(standby)
        ? Optional.empty()
        : Optional.of(
            "the standby or its readers are catching up, with lagMillis=" + mirror.lagMillis());
  }

  /** A heartbeat from before a skip describes a state that its reader has discarded since. */
  private static boolean hasAllBuckets(ClusterStatus status) {
    return BucketRange.ALL.isCoveredBy(
        status.nodes().stream()
            .filter(ClusterStatus.NodeStatus::isUp)
            .map(node -> node.health().reader())
            .filter(reader ->
                reader.isReaderServing()
                    && reader.appliedOffset() + 1 >= status.layout().trimOffset())
            .map(ReaderHealth::readerBuckets)
            .toList());
  }
}
