package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.DrainNotice;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.runtime.Peer;
import java.util.HashMap;
import java.util.Map;

/**
 * The drained incarnation of each node. The node and the layout servers tell each other, so a drain
 * is known for as long as any of them keeps running.
 */
final class DrainedNodes {
  private final Map<String, Member> membersByNodeId = new HashMap<>();

  DrainedNodes(NodeContext context, ClusterView cluster) {
    context.environment().addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    context
        .topologies()
        .addListener(
            () -> membersByNodeId.keySet().removeIf(nodeId -> cluster.findNode(nodeId) == null));
  }

  void addMember(Member member) {
    membersByNodeId.put(member.nodeId(), member);
  }

  /** Returns 0 if no incarnation of {@code nodeId} was drained. */
  long getDrainedIncarnation(String nodeId) {
    Member member = membersByNodeId.get(nodeId);
    return member == null ? 0 : member.incarnation();
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Member node = heartbeat.node();
    var reported = new Member(node.nodeId(), heartbeat.health().drainedIncarnation());
    Member known = membersByNodeId.get(node.nodeId());
    if (reported.incarnation() != 0 && (known == null || reported.equals(node))) {
      addMember(reported);
    } else if (known != null
        && !known.equals(reported)
        && (reported.incarnation() == 0 || known.equals(node))) {
      sender.send(new DrainNotice(known.incarnation()));
    }
  }
}
