package io.sealstore.log.layout.paxos;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a layout server that the layout names with another incarnation from voting, until a
 * recovery quorum and enough spares have reported no later layout (rule 3). Its disk may be old,
 * and it would otherwise help to decide an old instance a second time.
 */
public final class RestartQuery {
  private final Environment environment;
  private final ClusterView cluster;
  private final AcceptorStore store;
  private final Map<String, LayoutReport> reports = new HashMap<>();
  private final Metrics.Counter finishedCounter;
  private long requestId;
  private long finishedEpoch = -1;

  public RestartQuery(
      NodeContext context, ClusterView cluster, AcceptorStore store, LayoutSettings settings) {
    environment = context.environment();
    this.cluster = cluster;
    this.store = store;
    requestId = environment.createRequestId();
    finishedCounter =
        environment
            .getMetrics()
            .getCounter(
                "layout_restart_queries", "Queries that allowed an unnamed incarnation to vote");
    environment.addMessageHandler(LayoutQuery.class, this::handleLayoutQuery);
    environment.addMessageHandler(LayoutReport.class, (_, report) -> handleLayoutReport(report));
    environment.scheduleRepeatedly(settings.heartbeatIntervalNanos(), this::sendQueries);
    context.layouts().addListener(_ -> restartQuery());
    cluster.setUnconfirmedServerCountSource(this::countUnconfirmedServers);
  }

  boolean isPending() {
    Layout layout = cluster.getLayout();
    Member self = environment.getSelf();
    return layout.layoutServers().hasNode(self.nodeId())
        && !layout.layoutServers().isNamed(self)
        && finishedEpoch != layout.epoch();
  }

  /** Returns why the query cannot finish although the peers answer (rule 4). */
  public Optional<Problem> findRefusal() {
    Layout layout = cluster.getLayout();
    return layout.isBootstrapped()
        ? cluster
            .getRecoveryQuorum()
            .findRefusal(
                "the layout servers",
                layout,
                layout.layoutServers(),
                this::findReplier,
                this::lacksStartRecord)
        : Optional.empty();
  }

  private void restartQuery() {
    requestId = environment.createRequestId();
    reports.clear();
    sendQueries();
  }

  private void sendQueries() {
    if (!store.isLoaded() || !isPending()) {
      return;
    }
    Layout layout = cluster.getLayout();
    for (String nodeId : cluster.getTopology().getNodeIds(Role.LAYOUT)) {
      environment.getPeer(nodeId).send(new LayoutQuery(requestId, layout.epoch()));
    }
  }

  private void handleLayoutQuery(Peer sender, LayoutQuery query) {
    if (query.epoch() < cluster.getLayout().epoch()) {
      sender.send(new NewLayout(cluster.getLayout()));
    } else if (store.isLoaded()) {
      sender.send(
          new LayoutReport(
              query.requestId(), environment.getSelf(), store.getState().startRecords()));
    }
  }

  private void handleLayoutReport(LayoutReport report) {
    if (report.requestId() != requestId || !isPending()) {
      return;
    }
    reports.put(report.server().nodeId(), report);
    Layout layout = cluster.getLayout();
    if (cluster.getRecoveryQuorum().isReached(layout, layout.layoutServers(), this::findReplier)
        && cluster.listAwaitedSpareIds(this::findReplier).isEmpty()
        && findRefusal().isEmpty()) {
      finishedEpoch = layout.epoch();
      finishedCounter.increment();
    }
  }

  private int countUnconfirmedServers() {
    Group servers = cluster.getLayout().layoutServers();
    return isPending()
        ? servers
            .selectNodeIds(
                server -> !reports.containsKey(server.nodeId()) || lacksStartRecord(server))
            .size()
        : 0;
  }

  private @Nullable Member findReplier(String nodeId) {
    LayoutReport report = reports.get(nodeId);
    return report == null ? null : report.server();
  }

  private boolean lacksStartRecord(Member member) {
    LayoutReport report = reports.get(member.nodeId());
    return report != null
        && Arrays.stream(report.startRecords())
            .noneMatch(incarnation -> incarnation == member.incarnation());
  }
}
