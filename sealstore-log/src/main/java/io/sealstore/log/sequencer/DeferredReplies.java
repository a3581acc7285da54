package io.sealstore.log.sequencer;

import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Holds back each {@link Bound} until it can share a packet. Without a refusal, a gateway needs it
 * only to detect a lost entry or lost verdicts.
 */
final class DeferredReplies {
  private record PendingReplies(long deadlineNanos, List<Bound> replies) {}

  private final Environment environment;
  private final SequencedMap<Peer, PendingReplies> pendingByPeer = new LinkedHashMap<>();
  private final OnDemandTimer timer;

  DeferredReplies(Environment environment) {
    this.environment = environment;
    this.timer = new OnDemandTimer(environment, this::sendOverdueReplies);
  }

  void addReply(Peer peer, Bound reply) {
    pendingByPeer
        .computeIfAbsent(
            peer,
            _ ->
                new PendingReplies(
                    environment.getNanoTime() + Timing.TICK_NANOS, new ArrayList<>()))
        .replies()
        .add(reply);
    timer.arm(Timing.TICK_NANOS);
  }

  void sendReplies(Peer peer) {
    PendingReplies pending = pendingByPeer.remove(peer);
    if (pending != null) {
      pending.replies().forEach(peer::send);
    }
  }

  private void sendOverdueReplies() {
    while (!pendingByPeer.isEmpty()) {
      var oldest = pendingByPeer.firstEntry();
      long remainingNanos = oldest.getValue().deadlineNanos() - environment.getNanoTime();
      if (remainingNanos > 0) {
        timer.arm(remainingNanos);
        return;
      }
      sendReplies(oldest.getKey());
    }
  }
}
