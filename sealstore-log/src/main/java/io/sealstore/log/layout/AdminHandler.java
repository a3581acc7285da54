package io.sealstore.log.layout;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.log.layout.detection.NodeClassifier;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.log.layout.reconfiguration.Controller;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AcceptLossRequest;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.DeclareLostReply;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.AdminMessage.DrainReply;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers an operator's requests, which are repeated until they are done. */
final class AdminHandler {
  private static final Logger LOG = LoggerFactory.getLogger(AdminHandler.class);

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final NodeClassifier classifier;
  private final Controller controller;

  AdminHandler(
      ClusterView cluster, NodeMonitor monitor, NodeClassifier classifier, Controller controller) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.classifier = classifier;
    this.controller = controller;
  }

  BootstrapReply handleBootstrap(BootstrapRequest request) {
    Layout layout = cluster.getLayout();
    if (layout.isBootstrapped() && request.isForRestore() && !layout.history().awaitsRestore()) {
      return new BootstrapReply(
          request.requestId(),
          BootstrapReply.State.REFUSED,
          "The cluster has a layout, epoch="
              + layout.epoch()
              + ", that awaits no restore. Unless its restore has begun, create it anew with empty data directories.");
    }
    if (layout.isBootstrapped()
        && request.isForStandby()
        && layout.getReplication().mode() != Replication.Mode.STANDBY) {
      return new BootstrapReply(
          request.requestId(),
          BootstrapReply.State.REFUSED,
          "The cluster has a layout, epoch="
              + layout.epoch()
              + ", and is no standby. Create it anew with empty data directories.");
    }
    if (layout.isBootstrapped()) {
      return new BootstrapReply(
          request.requestId(),
          BootstrapReply.State.BOOTSTRAPPED,
          "The cluster has a layout, epoch=" + layout.epoch() + ", which stays unchanged.");
    }
    Optional<String> pendingReason = findPendingBootstrapReason(layout);
    if (pendingReason.isPresent()) {
      return new BootstrapReply(
          request.requestId(), BootstrapReply.State.PENDING, pendingReason.get());
    }
    Optional<Problem> refusal = controller.findRefusal();
    if (refusal.isPresent()) {
      // The next request starts a new attempt, because the operator may have replaced the disk.
      controller.clearRefusal();
      return new BootstrapReply(
          request.requestId(),
          BootstrapReply.State.REFUSED,
          refusal.get().cause() + " " + refusal.get().remedy());
    }
    cluster.getAmendments().setBootstrap(request);
    controller.requestBootstrap();
    return new BootstrapReply(
        request.requestId(), BootstrapReply.State.PENDING, "Deciding epoch 1.");
  }

  AdminMessage handleDrain(DrainRequest request) {
    Layout layout = cluster.getLayout();
    String nodeId = request.nodeId();
    if (cluster.findNode(nodeId) == null) {
      return new AdminFailure(request.requestId(), "nodeId=" + nodeId + " is not configured");
    }
    Collection<Member> members =
        request.isSequencerOnly()
            ? List.of(layout.sequencer())
            : Membership.of(layout).getMembers();
    boolean isDrained =
        !layout.isBootstrapped()
            || members.stream().noneMatch(member -> member.nodeId().equals(nodeId));
    if (!isDrained && !canReplaceNode(request)) {
      return new AdminFailure(
          request.requestId(),
          "nodeId="
              + nodeId
              + " cannot be drained, because no other node can replace it; each of its groups needs a spare that is up, has disk space, and is in a failure domain of no other member");
    }
    if (!request.isSequencerOnly()) {
      classifier.drainMember(monitor.getNodeStatus(nodeId).member());
    } else if (!isDrained) {
      classifier.requestHandOver();
    }
    return new DrainReply(request.requestId(), isDrained, layout.epoch());
  }

  AdminMessage handleAdvance(AdvanceRequest request) {
    cluster.getAmendments().advanceStartOffset(cluster.getLayout(), request);
    return new AdminSuccess(request.requestId());
  }

  AdminMessage handleAcceptLoss(AcceptLossRequest request) {
    cluster.getAmendments().acceptLoss(request.lostWitness());
    return new AdminSuccess(request.requestId());
  }

  DeclareLostReply handleDeclareLost(DeclareLostRequest request) {
    Layout layout = cluster.getLayout();
    if (!layout.isBootstrapped() || request.epoch() != layout.epoch()) {
      return new DeclareLostReply(request.requestId(), "");
    }
    // A declared node that has returned must not use up the tolerance of its group.
    cluster.getRecoveryQuorum().withdrawDeclarations(monitor::isUp);
    Optional<String> refusal = findLossRefusal(layout, request.nodeIds());
    if (refusal.isEmpty() && !request.nodeIds().stream().allMatch(cluster::isDeclaredLost)) {
      LOG.warn("An operator declares nodes={} lost in epoch={}", request.nodeIds(), layout.epoch());
      cluster.getRecoveryQuorum().declareLost(layout, request.nodeIds());
    }
    return new DeclareLostReply(request.requestId(), refusal.orElse(""));
  }

  private Optional<String> findLossRefusal(Layout layout, List<String> nodeIds) {
    for (String nodeId : nodeIds) {
      if (cluster.findNode(nodeId) == null && !layout.hasNode(nodeId)) {
        return Optional.of("node=" + nodeId + " is not configured");
      }
      if (monitor.isUp(nodeId)) {
        return Optional.of("node=" + nodeId + " is running, so it is not lost");
      }
    }
    return Stream.concat(Stream.of(layout.layoutServers()), layout.stripes().stream())
        .map(group ->
            group.getNodeIds().stream()
                .filter(nodeId -> nodeIds.contains(nodeId) || cluster.isDeclaredLost(nodeId))
                .toList())
        .filter(lostIds -> lostIds.size() > layout.tolerance())
        .findFirst()
        .map(lostIds ->
            "the loss of nodes=%s of one group exceeds tolerance=%s. %s"
                .formatted(lostIds, layout.tolerance(), RecoveryQuorum.LOST_DISKS_REMEDY));
  }

  private boolean canReplaceNode(DrainRequest request) {
    var planner = new Planner(classifier.classifyNodes());
    return planner.canSeal()
        && planner
            .placeMembers(
                Planner.Urgency.DRAIN,
                (role, member) ->
                    member.nodeId().equals(request.nodeId())
                        ? request.isSequencerOnly() && role != Role.SEQUENCER
                        : !planner.getState().isDrained(member))
            .filter(next -> keepsGroupSizes(request.nodeId(), next))
            .isPresent();
  }

  private boolean keepsGroupSizes(String nodeId, Membership next) {
    Layout layout = cluster.getLayout();
    BiPredicate<Group, Group> keepsSize =
        (group, nextGroup) ->
            !group.hasNode(nodeId) || nextGroup.members().size() >= group.members().size();
    return keepsSize.test(layout.layoutServers(), next.layoutServers())
        && IntStream.range(0, layout.stripes().size())
            .allMatch(index -> keepsSize.test(layout.stripes().get(index), next.getOwners(index)));
  }

  private Optional<String> findPendingBootstrapReason(Layout layout) {
    var planner = new Planner(classifier.classifyNodes());
    if (!planner.hasLayoutQuorum()) {
      return Optional.of(
          "Waiting for all of the layout servers, nodes="
              + layout.layoutServers().getNodeIds()
              + ".");
    }
    List<String> unreadyIds = planner.getUnreadyStorageNodeIds();
    if (!unreadyIds.isEmpty()) {
      return Optional.of("Waiting for the storage nodes=" + unreadyIds + ".");
    }
    if (planner.placeMembers(Planner.Urgency.OUTAGE).isEmpty()) {
      return Optional.of(
          "Waiting for a sequencer, and for enough layout servers and storage nodes in distinct failure domains for tolerance="
              + layout.tolerance()
              + ".");
    }
    return Optional.empty();
  }
}
