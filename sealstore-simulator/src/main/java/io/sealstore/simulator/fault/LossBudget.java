package io.sealstore.simulator.fault;

import io.sealstore.protocol.Role;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps data loss within the tolerance: at most f storage nodes and f layout nodes are lossy at a
 * time. Nodes move between stripes, so all stripes share one budget.
 */
final class LossBudget {
  private final SimulatedCluster cluster;

  /**
   * Nodes whose disk was changed before a start. They count until the cluster is fully replicated.
   */
  private final Set<SimulatedNode> replacedNodes = new LinkedHashSet<>();

  /** Nodes whose damage may be undetected for any time, so they count until the end of the run. */
  private final Set<SimulatedNode> damagedNodes = new LinkedHashSet<>();

  private long lastReplacementEpoch;

  LossBudget(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  boolean tryChargeReplacement(SimulatedNode node) {
    boolean isCharged = tryCharge(replacedNodes, node);
    if (isCharged) {
      lastReplacementEpoch = cluster.getLayout().epoch();
    }
    return isCharged;
  }

  boolean tryChargeDamage(SimulatedNode node) {
    return tryCharge(damagedNodes, node);
  }

  /**
   * The next layout can still name a spare's incarnation whose disk is gone, so the epoch must have
   * changed. A layout node that has not stored the newest layout is as stale as a rolled back one.
   */
  void releaseRepairedNodes() {
    long epoch = cluster.getLayout().epoch();
    if (epoch > lastReplacementEpoch
        && cluster.isFullyReplicated()
        && cluster.getNodes(Role.LAYOUT).stream()
            .allMatch(node -> node.getHealth().layout().storedEpoch() == epoch)) {
      replacedNodes.clear();
    }
  }

  private boolean tryCharge(Set<SimulatedNode> chargedNodes, SimulatedNode node) {
    Set<SimulatedNode> lossyNodes = new LinkedHashSet<>(replacedNodes);
    lossyNodes.addAll(damagedNodes);
    lossyNodes.add(node);
    for (Role role : List.of(Role.STORAGE, Role.LAYOUT)) {
      if (lossyNodes.stream().filter(lossy -> lossy.hasRole(role)).count()
          > cluster.getSpec().topology().tolerance()) {
        return false;
      }
    }
    chargedNodes.add(node);
    return true;
  }
}
