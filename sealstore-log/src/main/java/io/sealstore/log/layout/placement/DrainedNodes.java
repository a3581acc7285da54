package io.sealstore.log.layout.placement;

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
public final class DrainedNodes {
  private final Map<String, Member> membersByNodeId = new HashMap<>();

  public DrainedNodes(NodeContext context, ClusterView cluster) {
    context.environment().addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    context
        .topologies()
        .addListener(
            () -> membersByNodeId.keySet().removeIf(nodeId -> cluster.findNode(nodeId) == null));
  }

  void addMember(Member member) {
    membersByNodeId.put(member.nodeId(), member);
  }

  boolean isDrained(Member member) {
    return member.equals(membersByNodeId.get(member.nodeId()));
  }

  /** Returns whether any incarnation of {@code nodeId} was drained. */
  boolean wasDrained(String nodeId) {
    return membersByNodeId.containsKey(nodeId);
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
