package io.sealstore.log.layout.placement;

import io.sealstore.log.layout.cluster.ClusterState;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.NodeState.Degradation;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Says why the members of a layout change, for the log and the status. */
final class ChangeReasons {
  private final ClusterState state;
  private final Layout layout;

  ChangeReasons(ClusterState state) {
    this.state = state;
    this.layout = state.layout();
  }

  String describeChange(Membership current, Membership next) {
    List<String> changes = new ArrayList<>();
    Set<Member> nextMembers = new HashSet<>(next.getMembers());
    if (state.hasSequencerDegradation(Degradation.SLOW_SEQUENCER)
        && !next.sequencer().equals(current.sequencer())) {
      changes.add("sequencer " + current.sequencer().nodeId() + " is slow");
      nextMembers.add(current.sequencer());
    }
    for (int index = next.stripes().size(); index < current.stripes().size(); index++) {
      changes.add("stripe " + index + " is removed");
      nextMembers.addAll(current.stripes().get(index).members());
    }
    current.getMembers().stream()
        .filter(member -> !nextMembers.contains(member))
        .forEach(member -> changes.add(describeRemoval(member)));
    if (!next.sequencer().equals(current.sequencer())) {
      changes.add(next.sequencer().nodeId() + " becomes the sequencer");
    }
    describeAdditions(
        current.layoutServers().members(),
        next.layoutServers().members(),
        "the layout servers",
        changes);
    describeAdditions(current.getReplicas(), next.getReplicas(), "a stripe", changes);
    return changes.isEmpty()
        ? "the configured roles or failure domains have changed"
        : String.join(", ", changes);
  }

  private static void describeAdditions(
      List<Member> current, List<Member> next, String groupName, List<String> changes) {
    Set<Member> currentMembers = new HashSet<>(current);
    next.stream()
        .filter(member -> !currentMembers.contains(member))
        .forEach(member -> changes.add(member.nodeId() + " joins " + groupName));
  }

  String describeRemoval(Member member) {
    if (state.unconfiguredIds().contains(member.nodeId())) {
      return member.nodeId() + " is not configured";
    }
    if (state.getNode(member.nodeId()).hasReplaced(member)) {
      return member.nodeId() + " restarted";
    }
    if (state.getNode(member.nodeId()).hasFailed()) {
      return member.nodeId() + " is down";
    }
    Health health = state.getHealth(member.nodeId());
    if (health.isStopping()) {
      return member.nodeId() + " is stopping";
    }
    if (health.isDiskStalled()) {
      return member.nodeId() + " has a disk that hangs";
    }
    if (health.storage().isDiskSlow()) {
      return member.nodeId() + " has a slow disk";
    }
    if (health.storage().isDiskFull() || health.layout().isLayoutDiskFull()) {
      return member.nodeId() + " has a full disk";
    }
    return member.nodeId()
        + (sharesDomain(member) && !state.isDrained(member)
            ? " shares its failure domain"
            : " is drained");
  }

  private boolean sharesDomain(Member member) {
    int stripeIndex = layout.findStripeIndex(member);
    return (stripeIndex >= 0 && hasSharedDomain(Role.STORAGE, layout.stripes().get(stripeIndex)))
        || (layout.layoutServers().isNamed(member)
            && hasSharedDomain(Role.LAYOUT, layout.layoutServers()));
  }

  private boolean hasSharedDomain(Role role, Group group) {
    Set<String> domains = new HashSet<>();
    return state.getEligibleNodes(role).stream()
        .anyMatch(node -> group.hasNode(node.id()) && !domains.add(node.failureDomain()));
  }
}
