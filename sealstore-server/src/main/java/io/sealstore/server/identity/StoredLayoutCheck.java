package io.sealstore.server.identity;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.runtime.Peer;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Asks the servers of a layout without a log id for their start records. If the cluster was created
 * anew since, their disks lack the named incarnations.
 */
final class StoredLayoutCheck {
  /** No layout is later, so a report to this query claims nothing but the start records. */
  private static final long QUERY_EPOCH = Long.MAX_VALUE;

  private final NodeContext context;
  private final AcceptorState state;
  private final long requestId;
  private final Set<String> confirmingNodeIds = new TreeSet<>();

  StoredLayoutCheck(NodeContext context, AcceptorState state) {
    this.context = context;
    this.state = state;
    this.requestId = context.environment().createRequestId();
  }

  void sendQueries() {
    for (String nodeId : context.getTopology().getNodeIds(Role.LAYOUT)) {
      if (state.layout().layoutServers().hasNode(nodeId)) {
        context.environment().getPeer(nodeId).send(new LayoutQuery(requestId, QUERY_EPOCH));
      }
    }
  }

  /** Answers the same check of another node, as the layout role does once it has the disk. */
  void handleQuery(Peer sender, LayoutQuery query) {
    if (query.epoch() == QUERY_EPOCH) {
      sender.send(
          new LayoutReport(
              query.requestId(), context.environment().getSelf(), state.startRecords()));
    }
  }

  void handleReport(LayoutReport report) {
    String nodeId = report.server().nodeId();
    if (LongStream.of(report.startRecords())
        .anyMatch(incarnation ->
            state.layout().layoutServers().isNamed(new Member(nodeId, incarnation)))) {
      confirmingNodeIds.add(nodeId);
    }
  }

  /**
   * Returns whether at most f servers can lack their start record, which a recovery needs too (rule
   * 4).
   */
  boolean isConfirmed() {
    Layout layout = state.layout();
    return layout.isBootstrapped()
        && layout.layoutServers().members().size() - confirmingNodeIds.size() <= layout.tolerance();
  }
}
