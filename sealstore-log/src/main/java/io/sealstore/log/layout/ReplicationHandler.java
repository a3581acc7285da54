package io.sealstore.log.layout;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.ReplicationRequest;
import io.sealstore.protocol.message.AdminMessage.TermKeyReply;
import io.sealstore.protocol.message.AdminMessage.TermKeyRequest;
import io.sealstore.protocol.message.LayoutMessage.TermNotice;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;

/** Has the next layout change the cluster's role in a pair (rule 19). */
final class ReplicationHandler {
  private final ClusterView cluster;

  ReplicationHandler(Environment environment, ClusterView cluster) {
    this.cluster = cluster;
    environment.addMessageHandler(ReplicationRequest.class, this::handleRequest);
    environment.addMessageHandler(
        TermNotice.class,
        (_, notice) -> cluster.getAmendments().reportTerm(cluster.getLayout(), notice.term()));
    environment.addMessageHandler(
        TermKeyRequest.class,
        (sender, request) ->
            sender.send(
                new TermKeyReply(
                    request.requestId(),
                    cluster.getLayout().getReplication().history().termKey())));
  }

  private void handleRequest(Peer sender, ReplicationRequest request) {
    Layout layout = cluster.getLayout();
    // The sender repeats the request, and this server may be behind or ahead of it.
    if (request.change().epoch() == layout.epoch()
        && layout.clusterVersion() >= Replication.FIRST_VERSION) {
      cluster.getAmendments().changeReplication(layout, request.change());
    }
    sender.send(new AdminSuccess(request.requestId()));
  }
}
