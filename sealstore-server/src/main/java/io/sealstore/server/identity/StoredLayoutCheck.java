package io.sealstore.server.identity;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.StorageState;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.StartRecordQuery;
import io.sealstore.protocol.runtime.Peer;
import java.util.Collections;
import java.util.List;

/**
 * Asks the servers of a layout without a log id for their start records. If the cluster was created
 * anew since, their disks lack the named incarnations.
 */
final class StoredLayoutCheck {
  /** No layout is later, so a report to this query claims nothing but the start records. */
  private static final long QUERY_EPOCH = Long.MAX_VALUE;

  private final NodeContext context;
  private final AcceptorState state;
  private final StorageState storageState;
  private final long requestId;
  private final long replicaRequestId;
  private final StartRecordReports reports = new StartRecordReports();
  private final StartRecordReports replicaReports = new StartRecordReports();

  StoredLayoutCheck(NodeContext context, UnownedContents contents) {
    this.context = context;
    this.state = contents.acceptor();
    this.storageState = contents.storage().getState();
    this.requestId = context.environment().createRequestId();
    this.replicaRequestId = context.environment().createRequestId();
  }

  /** A node that knows a layout answers the first query with it, and so before its report. */
  void sendQueries() {
    for (String nodeId : context.getTopology().getNodeIds(Role.LAYOUT)) {
      Peer peer = context.environment().getPeer(nodeId);
      peer.send(new LayoutQuery(requestId, context.layouts().getLayout().epoch()));
      peer.send(new LayoutQuery(requestId, QUERY_EPOCH));
    }
    var query = new StartRecordQuery(replicaRequestId, state.layout().epoch());
    state.layout().stripes().forEach(stripe -> context.environment().sendToGroup(stripe, query));
  }

  /** Answers the same check of another node, as the layout role does once it has the disk. */
  void handleQuery(Peer sender, LayoutQuery query) {
    if (query.epoch() == QUERY_EPOCH) {
      sender.send(
          new LayoutReport(
              query.requestId(), context.environment().getSelf(), state.startRecords()));
    }
  }

  /** Like {@link #handleQuery}, for the storage role. */
  void handleReplicaQuery(Peer sender, StartRecordQuery query) {
    long[] startRecords = storageState.getStartIncarnations(query.epoch());
    sender.send(new LayoutReport(query.requestId(), context.environment().getSelf(), startRecords));
  }

  void handleReport(LayoutReport report) {
    (report.requestId() == replicaRequestId ? replicaReports : reports).addReport(report);
  }

  /**
   * Returns whether all but f servers have their start record, and all but f spares have answered,
   * as a recovery needs too (rules 3 and 4). The servers of a former log confirm each other, so a
   * layout that other nodes use must share a server's disk with the stored one. Up to f servers can
   * all be former disks, so the replicas must then confirm them.
   */
  boolean isConfirmed() {
    Layout layout = state.layout();
    Layout knownLayout = context.layouts().getLayout();
    List<String> confirmingIds = reports.listConfirmingNodeIds(layout.layoutServers());
    long silentSpareCount =
        context.getTopology().getNodeIds(Role.LAYOUT).stream()
            .filter(nodeId -> !layout.layoutServers().hasNode(nodeId) && !reports.hasReport(nodeId))
            .count();
    return layout.isBootstrapped()
        && reports.confirmsGroups(List.of(layout.layoutServers()), layout.tolerance())
        && (confirmingIds.size() > layout.tolerance()
            || replicaReports.confirmsGroups(layout.stripes(), layout.tolerance()))
        && silentSpareCount <= layout.tolerance()
        && (!knownLayout.isBootstrapped()
            || mayBeStale(knownLayout)
            || !Collections.disjoint(
                confirmingIds, reports.listConfirmingNodeIds(knownLayout.layoutServers())));
  }

  /**
   * Up to f servers confirm a shrunken group, as a former member does with its last layout. Unless
   * its log has run since the upgrade, such a layout has no better claim than a later one. Nor has
   * one of the same log. The recovery of an upgrade leaves the end of an epoch, which earlier
   * versions never stored.
   */
  private boolean mayBeStale(Layout knownLayout) {
    return knownLayout.epoch() < state.layout().epoch()
        && (knownLayout.layoutServers().members().size() <= 2 * knownLayout.tolerance()
            || sharesReplica(knownLayout))
        && knownLayout.sealedSegments().stream().noneMatch(Segment::isEmpty);
  }

  /** An incarnation is a replica of only one log, whereas a sequencer's can outlive its log. */
  private boolean sharesReplica(Layout knownLayout) {
    return !Collections.disjoint(
        Membership.of(knownLayout).getReplicas(), Membership.of(state.layout()).getReplicas());
  }
}
