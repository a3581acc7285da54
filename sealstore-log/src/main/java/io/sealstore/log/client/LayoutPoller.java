package io.sealstore.log.client;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Layouts are pushed to nodes only, so any other client of the log polls the layout nodes in turn.
 */
public final class LayoutPoller {
  private LayoutPoller() {}

  public static void startPolling(NodeContext context) {
    Environment environment = context.environment();
    Queue<String> nodeIds = new ArrayDeque<>(context.getTopology().getNodeIds(Role.LAYOUT));
    Runnable poll =
        () -> {
          environment
              .getPeer(nodeIds.element())
              .send(new StatusRequest(environment.createRequestId()));
          nodeIds.add(nodeIds.remove());
        };
    environment.addMessageHandler(
        StatusReply.class, (_, reply) -> context.layouts().adoptLayout(reply.status().layout()));
    environment.scheduleRepeatedly(Timing.RETRY_INTERVAL_NANOS, poll);
    poll.run();
  }
}
