package io.sealstore.log.layout.placement;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import java.util.HashMap;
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
  private final Map<String, Member> omittedMembersByNode = new HashMap<>();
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

  /** Returns whether a group has lost the incarnation {@code member} although it was up. */
  public boolean wasOmitted(Member member) {
    return member.equals(omittedMembersByNode.get(member.nodeId()));
  }

  int getLastStripeIndex(String nodeId) {
    return lastStripeIndexes.getOrDefault(nodeId, Candidate.NO_STRIPE);
  }

  private void recordLayout(Layout layout) {
    Membership next = Membership.of(layout);
    if (membership != null) {
      Set<Member> nextMembers = next.getMembers();
      membership.getMembers().stream()
          .filter(member -> !nextMembers.contains(member))
          .forEach(member -> recordRemoval(member.nodeId(), 1));
      recordOmissions(membership.getReplicas(), next.getReplicas());
      recordOmissions(membership.layoutServers().members(), next.layoutServers().members());
    }
    membership = next;
    for (int index = 0; index < layout.stripes().size(); index++) {
      for (String nodeId : layout.stripes().get(index).getNodeIds()) {
        lastStripeIndexes.put(nodeId, index);
      }
    }
  }

  private void recordOmissions(List<Member> members, List<Member> nextMembers) {
    members.stream()
        .filter(member -> !nextMembers.contains(member) && monitor.isUp(member))
        .forEach(member -> omittedMembersByNode.put(member.nodeId(), member));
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
