package io.sealstore.server.recovery;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.Refusal.Reason;
import io.sealstore.protocol.message.ClientMessage.TraceIdRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transaction.replay.RestoreFence;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.AccessPolicy;
import java.util.Set;

/**
 * Refuses the requests of clients before they reach the gateway, while the log may lack commits.
 */
public final class RequestGate {
  /** These get no answer that depends on the log. */
  private static final Set<Class<?>> EXEMPT_TYPES =
      Set.of(Ping.class, Backlog.class, UnreserveRequest.class, TraceIdRequest.class);

  private final NodeContext context;
  private final WitnessService witnesses;
  private final StandbyGate standby;

  /** Must follow the creation of the gateway, whose handlers it guards. */
  public RequestGate(NodeContext context, WitnessService witnesses, StandbyGate standby) {
    this.standby = standby;
    this.context = context;
    this.witnesses = witnesses;
    for (Class<?> type : ClientMessage.class.getPermittedSubclasses()) {
      if (AccessPolicy.getRequiredAccess(type) != Access.NODE && !EXEMPT_TYPES.contains(type)) {
        context.environment().addMessageFilter(type, this::admitRequest);
      }
    }
  }

  private boolean admitRequest(Peer client, Message request) {
    Refusal standbyRefusal = standby.findRefusal((ClientMessage) request);
    Reason reason = Reason.UNAVAILABLE;
    String detail;
    if (witnesses.hasLoss() && (witnesses.hasDiverged(client) || !isOfBackup(request))) {
      detail = "the cluster has lost acknowledged commits; run 'sealstore status'";
    } else if (witnesses.hasDiverged(client)) {
      detail = "this client has seen commits that the cluster has lost; create a new client";
    } else if (!witnesses.hasPassedBarrier()) {
      detail = "the gateway has not reached the log since its start";
    } else if (context.layouts().getLayout().history().awaitsRestore() && !isOfRestore(request)) {
      reason = Reason.INVALID_REQUEST;
      detail = Refusal.RESTORE_DETAIL;
    } else if (standbyRefusal != null) {
      reason = standbyRefusal.reason();
      detail = standbyRefusal.detail();
    } else {
      return true;
    }
    // The weights in the reply to a ping let the client leave a gateway that is cut off.
    context.environment().deliverMessage(client, new Ping(0));
    client.send(new Refusal(((ClientMessage) request).requestId(), reason, detail));
    return false;
  }

  /** A backup needs nothing else of a gateway, so it can save what remains after a loss. */
  private static boolean isOfBackup(Message request) {
    return request instanceof ReadRequest read
        && read.keys().stream().allMatch(RestoreFence.COUNTER_KEY::equals);
  }

  /** A restore selects snapshots, and writes its fence. */
  private static boolean isOfRestore(Message request) {
    return switch (request) {
      case ReadRequest read -> read.keys().isEmpty();
      case CommitRequest commit ->
          commit.transaction().counterUpdates().stream()
              .anyMatch(update -> update.key().equals(RestoreFence.COUNTER_KEY));
      default -> false;
    };
  }
}
