package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.NodeState;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What earlier layouts say about each node: its last stripe, and how often it lost its membership.
 * A node that keeps losing it is quarantined, which limits the rate of epoch changes whatever the
 * cause is: a crash loop, a flapping link, a slow disk or controllers that disagree.
 */
public final class MemberHistory {
  private static final int REMOVALS_WITHOUT_QUARANTINE = 2;
  private static final int MAX_QUARANTINE_DOUBLINGS = 4;

  private record Removals(int count, long lastNanos) {}

  private final Environment environment;
  private final NodeMonitor monitor;
  private final Backoff quarantine;
  private final Map<String, Removals> removalsByNode = new HashMap<>();
  private final Map<String, Integer> lastStripeIndexes = new HashMap<>();
  private final Set<Member> omittedMembers = new HashSet<>();
  private final Metrics.Counter quarantineCounter;
  private @Nullable Membership membership;

  public MemberHistory(NodeContext context, NodeMonitor monitor, LayoutSettings settings) {
    this.monitor = monitor;
    environment = context.environment();
    quarantine = Backoff.ofDoublings(settings.replacementDelayNanos(), MAX_QUARANTINE_DOUBLINGS);
    quarantineCounter =
        environment
            .getMetrics()
            .getCounter(
                "layout_quarantines", "Times a node was kept out of new layouts for a while");
    context.layouts().addListener(this::recordLayout);
  }

  boolean isQuarantined(String nodeId) {
    Removals removals = removalsByNode.get(nodeId);
    if (removals == null || removals.count() <= REMOVALS_WITHOUT_QUARANTINE) {
      return false;
    }
    return environment.getNanoTime() - removals.lastNanos()
        < quarantine.getDelayNanos(removals.count() - REMOVALS_WITHOUT_QUARANTINE);
  }

  /** Quarantines a node that sends heartbeats but does not answer, so that another is tried. */
  public void quarantineNode(String nodeId) {
    recordRemoval(nodeId, REMOVALS_WITHOUT_QUARANTINE + 1);
  }

  /**
   * Returns whether the incarnation {@code member} was left out although it was up, and each epoch
   * change since has left out another.
   */
  public boolean wasOmitted(Member member) {
    return omittedMembers.contains(member);
  }

  int getLastStripeIndex(String nodeId) {
    return lastStripeIndexes.getOrDefault(nodeId, NodeState.NO_STRIPE);
  }

  private void recordLayout(Layout layout) {
    Membership next = Membership.of(layout);
    if (membership != null) {
      Set<Member> nextMembers = next.getMembers();
      membership.getMembers().stream()
          .filter(member -> !nextMembers.contains(member))
          .forEach(member -> recordRemoval(member.nodeId(), 1));
      recordOmissions(membership, next, 2 * layout.tolerance() + 1);
    }
    membership = next;
    for (int index = 0; index < layout.stripes().size(); index++) {
      for (String nodeId : layout.stripes().get(index).getNodeIds()) {
        lastStripeIndexes.put(nodeId, index);
      }
    }
  }

  private void recordOmissions(Membership current, Membership next, int fullSize) {
    List<Member> members =
        new ArrayList<>(listOmissions(current.layoutServers(), next.layoutServers(), fullSize));
    for (int index = 0;
        index < Math.min(current.stripes().size(), next.stripes().size());
        index++) {
      members.addAll(
          listOmissions(current.stripes().get(index), next.stripes().get(index), fullSize));
    }
    if (members.isEmpty()) {
      omittedMembers.clear();
    }
    omittedMembers.addAll(members);
  }

  private List<Member> listOmissions(Group group, Group next, int fullSize) {
    return next.members().size() >= fullSize
        ? List.of()
        : group.members().stream()
            .filter(member -> !next.isNamed(member) && monitor.isUp(member))
            .toList();
  }

  private void recordRemoval(String nodeId, int minimumCount) {
    long nowNanos = environment.getNanoTime();
    Removals previous = removalsByNode.get(nodeId);
    int previousCount =
        previous != null && nowNanos - previous.lastNanos() < 2 * quarantine.maximumNanos()
            ? previous.count()
            : 0;
    removalsByNode.put(nodeId, new Removals(Math.max(previousCount + 1, minimumCount), nowNanos));
    if (isQuarantined(nodeId)) {
      quarantineCounter.increment();
    }
  }
}
