package io.sealstore.log.layout.placement;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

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
  private final Backoff quarantine;
  private final Map<String, Removals> removalsByNode = new HashMap<>();
  private final Map<String, Integer> lastStripeIndexes = new HashMap<>();
  private final Metrics.Counter quarantineCounter;
  private Set<Member> members = new LinkedHashSet<>();

  public MemberHistory(NodeContext context, LayoutSettings settings) {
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

  int getLastStripeIndex(String nodeId) {
    return lastStripeIndexes.getOrDefault(nodeId, Candidate.NO_STRIPE);
  }

  private void recordLayout(Layout layout) {
    Set<Member> newMembers = Membership.of(layout).getMembers();
    for (Member member : members) {
      if (!newMembers.contains(member)) {
        recordRemoval(member.nodeId(), 1);
      }
    }
    members = newMembers;
    for (int index = 0; index < layout.stripes().size(); index++) {
      for (String nodeId : layout.stripes().get(index).getNodeIds()) {
        lastStripeIndexes.put(nodeId, index);
      }
    }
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
