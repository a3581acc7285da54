package io.sealstore.log.layout.status;

import io.sealstore.log.client.ClockReadings;
import io.sealstore.log.client.ReferenceClocks;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Derives from the heartbeats which bounds of time the read barriers can get (rule 13). A clock
 * that others outvote counts too, because a gateway may not reach those.
 */
final class ClockReport {
  /** Exceeds the delay of a live node's heartbeat. The alerts use the same value. */
  private static final long MAX_ERROR_MILLIS = 3000;

  private final Map<String, Long> clockMillisByNodeId = new HashMap<>();
  private final Map<String, Instant> usedClocksByNodeId = new TreeMap<>();
  private final LongSummaryStatistics boundsMillis = new LongSummaryStatistics();
  private long logTimeMillis;

  ClockReport(Topology topology, Layout layout, List<NodeStatus> nodes) {
    for (NodeStatus node : nodes) {
      if (node.isUp() && node.health().wallClockMillis() != 0) {
        clockMillisByNodeId.put(
            node.member().nodeId(), node.health().wallClockMillis() + node.silenceMillis());
      }
      if (node.isUp() && node.health().reader().isReaderServing()) {
        logTimeMillis = Math.max(logTimeMillis, node.health().reader().logTimeMillis());
      }
    }
    layout.stripes().forEach(stripe -> addBounds(topology, layout.tolerance(), stripe));
  }

  /** Returns the distance between the lowest and the highest clock that a barrier can read. */
  long getUncertaintyMillis() {
    LongSummaryStatistics clocksMillis =
        usedClocksByNodeId.values().stream().mapToLong(Instant::toEpochMilli).summaryStatistics();
    return clocksMillis.getCount() == 0 ? 0 : clocksMillis.getMax() - clocksMillis.getMin();
  }

  /** Returns by how much log time exceeds the highest bound, or 0. */
  long getLogTimeLeadMillis() {
    return boundsMillis.getCount() == 0 ? 0 : Math.max(0, logTimeMillis - boundsMillis.getMax());
  }

  List<Problem> listProblems() {
    List<Problem> problems = new ArrayList<>();
    if (getLogTimeLeadMillis() > MAX_ERROR_MILLIS) {
      problems.add(
          new Problem(
              "The logTime=%s is ahead of the storage nodes' clocks by seconds=%d, so nothing expires and keys with a deadline fail."
                  .formatted(Instant.ofEpochMilli(logTimeMillis), getLogTimeLeadMillis() / 1000),
              "If their clocks are behind, correct them. If they were ahead and are correct now, run 'sealstore reset-time'."));
    }
    if (getUncertaintyMillis() > MAX_ERROR_MILLIS) {
      problems.add(
          new Problem(
              "The clocks=%s disagree, so expiry can be late by up to seconds=%d."
                  .formatted(usedClocksByNodeId, getUncertaintyMillis() / 1000),
              "Correct the wrong clocks and keep them synchronized, and start the storage nodes that are down."));
    }
    return problems;
  }

  private void addBounds(Topology topology, int tolerance, Group stripe) {
    long[] replicaMillis = readClocks(stripe.getNodeIds());
    var readings = new ClockReadings(tolerance, replicaMillis.length);
    for (int index = 0; index < replicaMillis.length; index++) {
      readings.addReading(index, replicaMillis[index]);
    }
    if (!readings.hasQuorum()) {
      return;
    }
    boundsMillis.accept(readings.getPassedMillis());
    boundsMillis.accept(readings.getUpperMillis());
    if (tolerance == 0) {
      List<String> nodeIds =
          ReferenceClocks.selectNodeIds(topology, stripe.getNodeIds().getFirst());
      boundsMillis.accept(
          ReferenceClocks.computeMedianMillis(replicaMillis[0], readClocks(nodeIds)));
    }
  }

  /** Omits the nodes that are down. */
  private long[] readClocks(List<String> nodeIds) {
    List<String> liveIds = nodeIds.stream().filter(clockMillisByNodeId::containsKey).toList();
    long[] readingsMillis = new long[liveIds.size()];
    for (int index = 0; index < readingsMillis.length; index++) {
      readingsMillis[index] = Objects.requireNonNull(clockMillisByNodeId.get(liveIds.get(index)));
      usedClocksByNodeId.put(liveIds.get(index), Instant.ofEpochMilli(readingsMillis[index]));
    }
    return readingsMillis;
  }
}
