package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.CutLink;
import io.sealstore.protocol.message.LayoutMessage.LinkReport;
import io.sealstore.protocol.message.LayoutMessage.LinkTest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds cut links, to choose the controller and the next sequencer, and to name them in the status.
 * Each node tests its links once a second, and at once when a failover may be near. One that has
 * not been tested counts as working.
 */
public final class LinkMonitor {
  /** How long the result of a test is valid. The next test replaces it earlier. */
  static final long RESULT_EXPIRY_NANOS = 2 * Timing.REFRESH_INTERVAL_NANOS;

  /** Exceeds the validity of a result, so that a cut link has failed several tests. */
  private static final long MIN_CUT_NANOS = RESULT_EXPIRY_NANOS + Timing.REFRESH_INTERVAL_NANOS / 2;

  /**
   * {@code silenceStartsNanos} tells since when each link is silent while both its nodes are up.
   */
  private record Report(
      long receivedNanos,
      List<String> unreachableIds,
      List<String> silentIds,
      Map<String, Long> silenceStartsNanos) {}

  private final String selfId;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final PauseAwareClock clock;
  private final LayoutSettings settings;
  private final Map<String, Report> reportsByNodeId = new TreeMap<>();
  private long nextTestNanos;

  /** Null if it must be derived from the reports again. */
  private @Nullable Connectivity connectivity;

  public LinkMonitor(
      NodeContext context,
      ClusterView cluster,
      NodeMonitor monitor,
      PauseAwareClock clock,
      LayoutSettings settings) {
    Environment environment = context.environment();
    context.layouts().addListener(_ -> connectivity = null);
    this.selfId = environment.getSelf().nodeId();
    this.cluster = cluster;
    this.monitor = monitor;
    this.clock = clock;
    this.settings = settings;
    environment.addMessageHandler(LinkReport.class, (_, report) -> handleReport(report));
  }

  /**
   * Runs on every tick.
   *
   * @param isEpochStalled whether the links of the other roles are tested at once too
   */
  void requestTests(List<String> stalledGatewayIds, boolean isEpochStalled) {
    long nowNanos = clock.getNanoTime();
    if (reportsByNodeId
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > RESULT_EXPIRY_NANOS)) {
      connectivity = null;
    }
    reportsByNodeId.forEach((nodeId, report) ->
        report.silenceStartsNanos().keySet().removeIf(otherId -> !areUp(nodeId, otherId)));
    boolean testsAllNodes =
        isEpochStalled || monitor.isOverdue(cluster.getLayout().sequencer().nodeId());
    // The spares get the reports too, so only the members ask.
    if (nowNanos >= nextTestNanos
        && (testsAllNodes || !stalledGatewayIds.isEmpty())
        && cluster.getLayout().layoutServers().hasNode(selfId)) {
      nextTestNanos = nowNanos + settings.heartbeatIntervalNanos();
      List<String> nodeIds =
          (testsAllNodes
                  ? cluster.getTopology().nodes().stream().map(Topology.Node::id)
                  : stalledGatewayIds.stream())
              .filter(monitor::isUp)
              .toList();
      monitor.broadcastMessage(nodeIds, new LinkTest());
    }
  }

  private void handleReport(LinkReport report) {
    long nowNanos = clock.getNanoTime();
    Report previous = reportsByNodeId.get(report.nodeId());
    Map<String, Long> silenceStartsNanos = new TreeMap<>();
    for (String otherId : report.silentIds()) {
      silenceStartsNanos.put(
          otherId,
          previous == null
              ? nowNanos
              : previous.silenceStartsNanos().getOrDefault(otherId, nowNanos));
    }
    reportsByNodeId.put(
        report.nodeId(),
        new Report(nowNanos, report.unreachableIds(), report.silentIds(), silenceStartsNanos));
    connectivity = null;
  }

  /** Returns the links that have answered none of several tests, not even late. */
  public List<CutLink> listCutLinks() {
    Set<CutLink> links = new LinkedHashSet<>();
    reportsByNodeId.forEach((nodeId, report) ->
        report
            .silenceStartsNanos()
            .forEach((otherId, startNanos) -> {
              if (report.receivedNanos() - startNanos >= MIN_CUT_NANOS) {
                links.add(CutLink.of(nodeId, otherId));
              }
            }));
    return List.copyOf(links);
  }

  /**
   * Returns the links that have failed their last test. The hosts of silent nodes may also be down
   * or paused, so their links are optional.
   */
  public List<CutLink> listSuspectedLinks(boolean includesSilentNodes) {
    List<CutLink> links = new ArrayList<>();
    reportsByNodeId.forEach((nodeId, report) ->
        report.unreachableIds().stream()
            .filter(otherId -> areUp(nodeId, otherId))
            .forEach(otherId -> links.add(CutLink.of(nodeId, otherId))));
    for (Topology.Node node : cluster.getTopology().nodes()) {
      if (includesSilentNodes && monitor.isSilent(node.id())) {
        links.add(CutLink.of(selfId, node.id()));
      }
    }
    return links;
  }

  List<String> getUnreachableIds(String nodeId) {
    Report report = reportsByNodeId.get(nodeId);
    return report == null ? List.of() : report.unreachableIds();
  }

  long countConnectedGateways(String sequencerId) {
    return getConnectivity().countConnectedGateways(sequencerId);
  }

  /** A link whose answers are only late counts as working, because load would follow the role. */
  Connectivity getConnectivity() {
    if (connectivity == null) {
      var created = new Connectivity(cluster, monitor);
      reportsByNodeId.forEach((nodeId, report) ->
          report.silentIds().forEach(otherId -> created.addCutLink(nodeId, otherId)));
      connectivity = created;
    }
    return connectivity;
  }

  private boolean areUp(String nodeId, String otherId) {
    return monitor.isUp(nodeId) && monitor.isUp(otherId);
  }
}
