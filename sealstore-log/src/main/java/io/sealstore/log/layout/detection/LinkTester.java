package io.sealstore.log.layout.detection;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.protocol.message.LayoutMessage.EchoReply;
import io.sealstore.protocol.message.LayoutMessage.LinkReport;
import io.sealstore.protocol.message.LayoutMessage.LinkTest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A node's side of the {@link LinkMonitor}. The layout servers ask for different links, so each
 * report has the last result of every link, whoever asked for it.
 */
final class LinkTester {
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

  LinkTester(Environment environment, ClusterView cluster, long intervalNanos) {
    this.environment = environment;
    this.cluster = cluster;
    this.intervalNanos = intervalNanos;
    environment.addMessageHandler(LinkTest.class, (_, test) -> startTest(test));
    environment.addMessageHandler(
        Echo.class, (sender, echo) -> sender.send(new EchoReply(echo.requestId())));
    environment.addMessageHandler(EchoReply.class, (_, reply) -> handleReply(reply));
  }

  private void startTest(LinkTest test) {
    long nowNanos = environment.getNanoTime();
    echoesById.values().removeIf(echo -> nowNanos - echo.sendNanos() > Timing.SETTLING_TIME_NANOS);
    linksByNodeId
        .values()
        .removeIf(link -> nowNanos - link.testNanos > LinkMonitor.RESULT_EXPIRY_NANOS);
    List<Link> links =
        test.nodeIds().stream()
            .filter(nodeId -> cluster.findNode(nodeId) != null)
            .map(nodeId -> linksByNodeId.computeIfAbsent(nodeId, Link::new))
            .filter(link -> link.echoId == 0)
            .toList();
    if (links.isEmpty()) {
      return;
    }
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
    var report =
        new LinkReport(
            environment.getSelf().nodeId(),
            selectNodeIds(link -> link.isUnreachable),
            selectNodeIds(link -> link.isSilent));
    cluster.getLayoutNodeIds().forEach(nodeId -> environment.getPeer(nodeId).send(report));
  }

  private List<String> selectNodeIds(Predicate<Link> isSelected) {
    return linksByNodeId.values().stream().filter(isSelected).map(link -> link.nodeId).toList();
  }
}
