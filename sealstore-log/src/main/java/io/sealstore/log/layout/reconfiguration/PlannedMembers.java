package io.sealstore.log.layout.reconfiguration;

import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.paxos.Proposer;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.Probe;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members that a {@link Reconfiguration} plans for the next epoch, and which have answered. */
final class PlannedMembers {
  private final Layout layout;
  private final NodeMonitor monitor;
  private final FailureDetector detector;
  private final Proposer proposer;
  private final SealRound sealRound;
  private final Probe probe;
  private final Set<Member> namedReplicas;
  private final Set<Member> probedMembers = new HashSet<>();
  private Membership planned;

  PlannedMembers(
      Layout layout,
      Membership planned,
      NodeMonitor monitor,
      FailureDetector detector,
      Proposer proposer,
      SealRound sealRound,
      long probeId) {
    this.layout = layout;
    this.planned = planned;
    this.monitor = monitor;
    this.detector = detector;
    this.proposer = proposer;
    this.sealRound = sealRound;
    probe = new Probe(probeId, layout.epoch());
    namedReplicas = new LinkedHashSet<>(Membership.of(layout).getReplicas());
  }

  void setMembership(Membership membership) {
    planned = membership;
  }

  /** Sealing an incarnation that the layout does not name stops no commit. */
  void sendProbes() {
    sealRound.sendSeal(getJoiningReplicas().map(Member::nodeId).toList());
    getUnprobedMembers().forEach(member -> monitor.sendMessage(member.nodeId(), probe));
  }

  void handleHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.probeId() == probe.requestId()) {
      probedMembers.add(heartbeat.node());
    }
  }

  /** Returns whether only the seals of joining replicas are missing, and their links work. */
  boolean isAwaitingOnlyDisks() {
    return getServersWithoutPromise().findAny().isEmpty()
        && getUnresponsiveMembers()
            .allMatch(member ->
                probedMembers.contains(member)
                    && monitor.isUp(member)
                    && monitor.getHealth(member.nodeId()).canWriteState(Role.STORAGE));
  }

  Stream<Member> getUnresponsiveMembers() {
    Stream<Member> unsealedReplicas =
        getJoiningReplicas().filter(member -> !sealRound.hasReplied(member));
    return Stream.concat(
            Stream.concat(getServersWithoutPromise(), unsealedReplicas), getUnprobedMembers())
        .distinct();
  }

  /** Only an incarnation that has shown its durable start record may join a group (rule 4). */
  boolean isConfirmed(Role role, Member member) {
    return switch (role) {
      case STORAGE -> sealRound.hasReplied(member);
      case LAYOUT -> proposer.hasPromised(member);
      case SEQUENCER, READER, GATEWAY -> true;
    };
  }

  Stream<Member> streamAwaitedMembers() {
    return Stream.concat(
            getServersWithoutPromise(),
            planned.getReplicas().stream().filter(member -> !sealRound.hasReplied(member)))
        .filter(monitor::isUp);
  }

  /** Returns whether a replica of the sealed epoch can answer the seal, and has yet to. */
  boolean isAwaitingLiveReplica() {
    return namedReplicas.stream()
        .map(Member::nodeId)
        .anyMatch(nodeId -> {
          Health health = monitor.getHealth(nodeId);
          return !sealRound.hasReplied(nodeId)
              && monitor.isUp(nodeId)
              && health.storage().isStorageReady()
              && health.canWriteState(Role.STORAGE);
        });
  }

  boolean hasBusyReplica() {
    return getStorageNodeIds().stream()
        .anyMatch(nodeId -> monitor.isUp(nodeId) && monitor.getHealth(nodeId).isDiskBusy());
  }

  /** Returns whether one of {@code serverIds} has not voted, and is still writing to its disk. */
  boolean hasBusyVoter(List<String> serverIds) {
    return serverIds.stream()
        .filter(nodeId -> !proposer.hasVoted(nodeId) && monitor.isUp(nodeId))
        .map(monitor::getHealth)
        .anyMatch(health -> health.isDiskBusy() && health.canWriteState(Role.LAYOUT));
  }

  /** Returns whether the replicas with idle disks would complete the seal, but do not answer. */
  boolean isSealAwaitingLink() {
    return !sealRound.hasRecoveryQuorums()
        && sealRound.hasRecoveryQuorumsWith(this::findIdleReplica);
  }

  List<String> getLayoutServerIds() {
    return planned.layoutServers().getNodeIds();
  }

  /** Returns the current and the planned members of the stripe of {@code offset}. */
  Stream<String> listStripeNodeIds(long offset) {
    int index = Layout.getStripeIndex(offset, layout.stripes().size());
    return Stream.of(layout.stripes().get(index), planned.getOwners(index))
        .flatMap(stripe -> stripe.getNodeIds().stream())
        .distinct();
  }

  /** Returns those of {@link #listStripeNodeIds} whose disks would not delay a copy. */
  List<String> listIdleStripeNodeIds(long offset) {
    return listStripeNodeIds(offset)
        .filter(nodeId -> {
          Health health = monitor.getHealth(nodeId);
          return findIdleReplica(nodeId) != null
              && health.storage().isStorageReady()
              && health.storage().disk().acceptsCopies();
        })
        .toList();
  }

  /** Returns the storage nodes of the current and of the planned layout. */
  List<String> getStorageNodeIds() {
    return Stream.concat(namedReplicas.stream(), planned.getReplicas().stream())
        .map(Member::nodeId)
        .distinct()
        .toList();
  }

  /** Includes a node that only this controller does not hear. */
  private @Nullable Member findIdleReplica(String nodeId) {
    Health health = monitor.getHealth(nodeId);
    return !health.isDiskBusy() && health.canWriteState(Role.STORAGE) && !detector.hasFailed(nodeId)
        ? monitor.getNodeStatus(nodeId).member()
        : null;
  }

  private Stream<Member> getServersWithoutPromise() {
    return planned.layoutServers().members().stream()
        .filter(member -> !proposer.hasPromised(member));
  }

  private Stream<Member> getJoiningReplicas() {
    return planned.getReplicas().stream().filter(member -> !namedReplicas.contains(member));
  }

  private Stream<Member> getUnprobedMembers() {
    return Stream.concat(Stream.of(planned.sequencer()), planned.getReplicas().stream())
        .filter(member -> !probedMembers.contains(member));
  }
}
