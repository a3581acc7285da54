package io.sealstore.log.layout;

import static java.util.stream.Collectors.groupingBy;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.RoleLease;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.paxos.AcceptorStore;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.message.LayoutMessage.RoleConfirmation;
import io.sealstore.protocol.message.LayoutMessage.RoleQuery;
import io.sealstore.protocol.message.LayoutMessage.TermQuery;
import io.sealstore.protocol.message.LayoutMessage.TermReport;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the {@link RoleLease} of a primary's layout server valid while it runs, and passes it on.
 * After a restart or a pause it needs another layout server, or a quorum of the standby's (rule
 * 19).
 */
final class RoleConfirmer {
  private record ReportSource(long logId, String serverId) {}

  private final Environment environment;
  private final ClusterView cluster;
  private final AcceptorStore store;
  private final RoleLease lease;
  private final OnDemandTimer timer;
  private final Map<Peer, RoleQuery> pendingQueries = new LinkedHashMap<>();
  private final Map<ReportSource, TermReport> reportsBySource = new LinkedHashMap<>();

  private long lastTermQueryNanos;

  RoleConfirmer(NodeContext context, ClusterView cluster, AcceptorStore store) {
    this.environment = context.environment();
    this.cluster = cluster;
    this.store = store;
    this.lease = cluster.getRoleLease();
    this.timer = new OnDemandTimer(environment, this::refreshLease);
    this.lastTermQueryNanos = lease.getNanoTime();
    context.layouts().addListener(_ -> refreshLease());
    environment.addMessageHandler(RoleQuery.class, this::handleRoleQuery);
    environment.addMessageHandler(
        RoleConfirmation.class, (_, confirmation) -> confirmQuery(confirmation.query()));
    environment.addMessageHandler(TermQuery.class, this::handleTermQuery);
    environment.addMessageHandler(TermReport.class, (_, report) -> handleTermReport(report));
    environment.addDisconnectHandler(pendingQueries::remove);
  }

  /** A spare holds its lease as a gateway does, so that it has one when it becomes a member. */
  private void refreshLease() {
    if (!lease.isRequired()) {
      return;
    }
    if (isMember()) {
      lease.renewLease();
    }
    if (!isMember() || !lease.isValid()) {
      lease.sendQuery();
    }
    // A new primary that has got another standby no longer announces its term to this cluster.
    long nowNanos = lease.getNanoTime();
    if (isMember()
        && (!lease.isValid() || nowNanos - lastTermQueryNanos >= Timing.REFRESH_INTERVAL_NANOS)) {
      lastTermQueryNanos = nowNanos;
      for (RemoteCluster standby : cluster.getLayout().getReplication().listStandbys()) {
        var query = new RoleQuery(environment.getSelf(), standby.logId(), nowNanos);
        environment
            .getPeer(cluster.getLayout().sequencer().nodeId())
            .send(new TermQuery(query, selectAnnouncedTerm()));
      }
    }
    answerQueries();
    timer.arm(isMember() ? Timing.RETRY_INTERVAL_NANOS : Timing.REFRESH_INTERVAL_NANOS);
  }

  /** A primary without a lease must not depose a peer that was promoted after it. */
  private SignedTerm selectAnnouncedTerm() {
    Replication replication = cluster.getLayout().getReplication();
    return lease.isValid() && !replication.history().lostRanges().isEmpty()
        ? replication.signTerm()
        : SignedTerm.NONE;
  }

  private boolean isMember() {
    return cluster.getLayout().layoutServers().hasNode(environment.getSelf().nodeId());
  }

  private void handleRoleQuery(Peer sender, RoleQuery query) {
    pendingQueries.put(sender, query);
    answerQueries();
  }

  private void confirmQuery(RoleQuery query) {
    lease.confirmQuery(query);
    answerQueries();
  }

  private void answerQueries() {
    if (!lease.isRequired()
        || !isMember()
        || !lease.isValid()
        || cluster.getAmendments().hasLaterTerm(cluster.getLayout())) {
      return;
    }
    pendingQueries.forEach((sender, query) -> {
      if (lease.isCurrent(query)) {
        sender.send(new RoleConfirmation(query));
      }
    });
    pendingQueries.clear();
  }

  /**
   * In the standby. The votes of f+1 members decide a failover, so f+1 others show that none was
   * decided. Another incarnation than the named one may have forgotten its vote. A deposed cluster
   * may have been promoted after the one that asks, and have committed. A primary without a lease
   * may have been replaced by it.
   */
  private void handleTermQuery(Peer sender, TermQuery request) {
    Layout layout = cluster.getLayout();
    if (request.query().standbyLogId() == layout.logId()) {
      cluster.getAmendments().reportTerm(layout, request.term());
    }
    if (request.query().standbyLogId() == layout.logId()
        && layout.getReplication().mode() != Replication.Mode.DEPOSED
        && lease.isValid()
        && store.isLoaded()
        && layout.layoutServers().isNamed(environment.getSelf())
        && !store.getState().acceptedLayout().isBootstrapped()
        && cluster.getAmendments().findRequestedRole(layout).isEmpty()) {
      sender.send(
          new TermReport(
              request.query(),
              environment.getSelf().nodeId(),
              layout.epoch(),
              layout.getReplication().term(),
              layout.getReplication().signTerm()));
    }
  }

  private void handleTermReport(TermReport report) {
    cluster.getAmendments().reportTerm(cluster.getLayout(), report.signedTerm());
    Replication replication = cluster.getLayout().getReplication();
    if (!report.query().sender().equals(environment.getSelf())
        || !lease.isRequired()
        || !report.signedTerm().equals(SignedTerm.NONE)
        || report.term() > replication.term()) {
      return;
    }
    reportsBySource.put(new ReportSource(report.query().standbyLogId(), report.serverId()), report);
    long sentNanos = lease.getNanoTime();
    for (RemoteCluster standby : replication.listStandbys()) {
      Optional<Long> quorumNanos = findQuorumNanos(standby);
      if (quorumNanos.isEmpty()) {
        return;
      }
      sentNanos = Math.min(sentNanos, quorumNanos.get());
    }
    confirmQuery(new RoleQuery(environment.getSelf(), replication.peer().logId(), sentNanos));
  }

  /** Returns the last time of which f+1 servers of one epoch of {@code standby} have reported. */
  private Optional<Long> findQuorumNanos(RemoteCluster standby) {
    return reportsBySource.values().stream()
        .filter(report -> report.query().standbyLogId() == standby.logId())
        .collect(groupingBy(TermReport::epoch))
        .values()
        .stream()
        .flatMap(reports ->
            reports.stream()
                .map(report -> report.query().sentNanos())
                .sorted(Comparator.reverseOrder())
                .skip(standby.tolerance()))
        .max(Comparator.naturalOrder());
  }
}
