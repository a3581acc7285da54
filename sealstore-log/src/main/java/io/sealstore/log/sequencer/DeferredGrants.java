package io.sealstore.log.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Holds back the grants of relayed batches until they can share a packet. Without a refusal, a
 * gateway needs such a grant only to detect a lost entry or lost verdicts.
 */
final class DeferredGrants {
  /** Below the hole timeout of a merged entry, so that a grant precedes its {@code Filled}. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private record Pending(long deadlineNanos, List<Grant> grants) {}

  private final Environment environment;
  private final SequencedMap<Peer, Pending> pendingByPeer = new LinkedHashMap<>();
  private final OnDemandTimer timer;

  DeferredGrants(Environment environment) {
    this.environment = environment;
    this.timer = new OnDemandTimer(environment, this::sendOverdueGrants);
  }

  void addGrant(Peer peer, Grant grant) {
    pendingByPeer
        .computeIfAbsent(
            peer, _ -> new Pending(environment.getNanoTime() + MAX_DELAY_NANOS, new ArrayList<>()))
        .grants()
        .add(grant);
    timer.arm(MAX_DELAY_NANOS);
  }

  void sendGrants(Peer peer) {
    Pending pending = pendingByPeer.remove(peer);
    if (pending != null) {
      pending.grants().forEach(peer::send);
    }
  }

  private void sendOverdueGrants() {
    while (!pendingByPeer.isEmpty()) {
      var oldest = pendingByPeer.firstEntry();
      long remainingNanos = oldest.getValue().deadlineNanos() - environment.getNanoTime();
      if (remainingNanos > 0) {
        timer.arm(remainingNanos);
        return;
      }
      sendGrants(oldest.getKey());
    }
  }
}
