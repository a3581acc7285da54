package io.sealstore.log.layout.detection;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.protocol.message.LayoutMessage.EchoReply;
import io.sealstore.protocol.message.LayoutMessage.LinkReport;
import io.sealstore.protocol.message.LayoutMessage.LinkTest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's side of the {@link LinkMonitor}. It tests the links that its roles use or would use
 * after a failover, and reports the last result of each.
 */
final class LinkTester {
  /** Bounds a node's work in a large cluster, in which its links take turns. */
  private static final int MAX_LINKS_PER_TEST = 24;

  private static final class Link {
    final String nodeId;

    /** The echo of the running test, or 0. */
    long echoId;

    long testNanos;
    boolean isEchoAnswered;

    /** Whether any echo has been answered since the end of the previous test. */
    boolean hasReply;

    boolean isUnreachable;
    boolean isSilent;

    Link(String nodeId) {
      this.nodeId = nodeId;
    }
  }

  private record SentEcho(Link link, long sendNanos) {}

  private final Environment environment;
  private final ClusterView cluster;
  private final long intervalNanos;
  private final Map<String, Link> linksByNodeId = new TreeMap<>();
  private final Map<Long, SentEcho> echoesById = new HashMap<>();
  private boolean isTestRunning;
  private boolean hasReportedFailure;

  LinkTester(Environment environment, ClusterView cluster, long intervalNanos) {
    this.environment = environment;
    this.cluster = cluster;
    this.intervalNanos = intervalNanos;
    environment.addMessageHandler(LinkTest.class, (_, _) -> startTest(/* isRequested= */ true));
    environment.scheduleRepeatedly(
        Timing.REFRESH_INTERVAL_NANOS, () -> startTest(/* isRequested= */ false));
    environment.addMessageHandler(
        Echo.class, (sender, echo) -> sender.send(new EchoReply(echo.requestId())));
    environment.addMessageHandler(EchoReply.class, (_, reply) -> handleReply(reply));
  }

  private void startTest(boolean isRequested) {
    if (isTestRunning) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    echoesById.values().removeIf(echo -> nowNanos - echo.sendNanos() > Timing.SETTLING_TIME_NANOS);
    linksByNodeId
        .values()
        .removeIf(link -> nowNanos - link.testNanos > LinkMonitor.RESULT_EXPIRY_NANOS);
    List<Link> links =
        selectTargetIds(isRequested).stream()
            .map(nodeId -> linksByNodeId.computeIfAbsent(nodeId, Link::new))
            .toList();
    isTestRunning = true;
    for (Link link : links) {
      link.echoId = environment.createRequestId();
      link.testNanos = nowNanos;
      link.isEchoAnswered = false;
      echoesById.put(link.echoId, new SentEcho(link, nowNanos));
    }
    sendEchoes(links);
    // After a pause of this process, the second timer leaves time to read the replies.
    environment.schedule(
        intervalNanos,
        () -> {
          sendEchoes(links);
          environment.schedule(intervalNanos, () -> finishTest(links));
        });
  }

  /** The sequencers decide a failover, and a failed link must fail again to count as cut. */
  private Set<String> selectTargetIds(boolean isRequested) {
    List<String> nodeIds = listLinkedNodeIds();
    Collections.shuffle(nodeIds, environment.getRandom());
    Set<String> linkedIds = new HashSet<>(nodeIds);
    return Stream.of(
            cluster.getNodeIds(Role.SEQUENCER).stream().filter(_ -> isRequested),
            selectNodeIds(link -> link.isUnreachable).stream().limit(MAX_LINKS_PER_TEST / 2),
            nodeIds.stream())
        .flatMap(Function.identity())
        .filter(nodeId -> linkedIds.contains(nodeId) && cluster.findNode(nodeId) != null)
        .distinct()
        .limit(MAX_LINKS_PER_TEST)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private List<String> listLinkedNodeIds() {
    String selfId = environment.getSelf().nodeId();
    Topology.Node self = cluster.findNode(selfId);
    Layout layout = cluster.getLayout();
    List<String> nodeIds = new ArrayList<>(cluster.getNodeIds(Role.SEQUENCER));
    if (self == null || layout.layoutServers().hasNode(selfId)) {
      cluster.getTopology().nodes().forEach(node -> nodeIds.add(node.id()));
      return nodeIds;
    }
    if (self.hasRole(Role.GATEWAY)) {
      nodeIds.addAll(cluster.getNodeIds(Role.READER));
    }
    if (self.hasRole(Role.GATEWAY) || self.hasRole(Role.READER)) {
      nodeIds.addAll(cluster.getNodeIds(Role.STORAGE));
    }
    layout.stripes().stream()
        .filter(stripe -> stripe.hasNode(selfId))
        .forEach(stripe -> nodeIds.addAll(stripe.getNodeIds()));
    return nodeIds;
  }

  private void sendEchoes(List<Link> links) {
    for (Link link : links) {
      if (!link.isEchoAnswered && cluster.findNode(link.nodeId) != null) {
        environment.getPeer(link.nodeId).send(new Echo(link.echoId));
      }
    }
  }

  private void handleReply(EchoReply reply) {
    SentEcho echo = echoesById.remove(reply.requestId());
    if (echo != null) {
      echo.link().hasReply = true;
      echo.link().isEchoAnswered |= echo.link().echoId == reply.requestId();
    }
  }

  private void finishTest(List<Link> links) {
    for (Link link : links) {
      link.isUnreachable = !link.isEchoAnswered;
      link.isSilent = !link.hasReply;
      link.hasReply = false;
      link.echoId = 0;
    }
    isTestRunning = false;
    var report =
        new LinkReport(
            environment.getSelf().nodeId(),
            selectNodeIds(link -> link.isUnreachable),
            selectNodeIds(link -> link.isSilent));
    if (hasReportedFailure || !report.unreachableIds().isEmpty()) {
      cluster.getLayoutNodeIds().forEach(nodeId -> environment.getPeer(nodeId).send(report));
    }
    hasReportedFailure = !report.unreachableIds().isEmpty();
  }

  private List<String> selectNodeIds(Predicate<Link> isSelected) {
    return linksByNodeId.values().stream().filter(isSelected).map(link -> link.nodeId).toList();
  }
}
