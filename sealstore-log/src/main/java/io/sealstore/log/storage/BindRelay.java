package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.RelayRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Knob;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

public final class BindRelay {
  private static final Knob INTERVAL = new Knob("relayint", 1500);
  private final NodeContext context;
  private final Environment environment;
  private final Map<Long, Peer> gateways = new HashMap<>();
  private final List<BindRequest> requests = new ArrayList<>();
  private final OnDemandTimer timer;
  private long nextNanos;

  public BindRelay(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.timer = new OnDemandTimer(environment, () -> {});
    environment.addMessageHandler(RelayRequest.class, (peer, relay) -> {
      gateways.put(relay.request().batch().incarnation(), peer);
      requests.add(relay.request());
    });
    environment.addMessageHandler(Bound.class, (_, reply) -> forward(reply.incarnation(), reply));
    environment.addMessageHandler(Grant.class, (_, reply) -> forward(reply.incarnation(), reply));
    environment.addMessageHandler(Filled.class, (_, reply) -> gateways.values().forEach(peer -> peer.send(reply)));
    environment.addFlushHandler(this::flush);
  }

  private void forward(long incarnation, Message reply) {
    Peer peer = gateways.get(incarnation);
    if (peer != null) {
      peer.send(reply);
    }
  }

  private void flush() {
    if (requests.isEmpty()) {
      return;
    }
    Peer sequencer = environment.getPeer(context.layouts().getLayout().sequencer().nodeId());
    long nowNanos = environment.getNanoTime();
    if (nowNanos >= nextNanos || sequencer.getQueuedBytes() > 0) {
      nextNanos = nowNanos + INTERVAL.get() * 1000;
      requests.forEach(sequencer::send);
      requests.clear();
    } else {
      timer.arm(nextNanos - nowNanos);
    }
  }
}
