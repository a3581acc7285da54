package io.sealstore.transaction.reader;

import io.sealstore.protocol.message.ReaderMessage.PollReader;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.transaction.format.BatchOrigin;
import io.sealstore.transaction.replay.Replayer;
import java.util.IdentityHashMap;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Sends each subscribed gateway the verdicts of its records in an entry. */
final class VerdictPublisher {
  private final Long2ObjectHashMap<Peer> peersByIncarnation = new Long2ObjectHashMap<>();

  /** Limits a connection to one subscription. */
  private final IdentityHashMap<Peer, Long> incarnationsByPeer = new IdentityHashMap<>();

  VerdictPublisher(Environment environment) {
    environment.addMessageHandler(PollReader.class, this::updateSubscription);
    environment.addDisconnectHandler(this::removeSubscription);
  }

  /** Publishes the verdicts of the batch that {@code replayer} applied last, at {@code offset}. */
  void publishVerdicts(Replayer replayer, long offset) {
    List<Outcome> outcomes = null;
    for (BatchOrigin origin : replayer.getOrigins()) {
      Peer gateway = peersByIncarnation.get(origin.gatewayIncarnation());
      if (gateway != null) {
        outcomes = outcomes != null ? outcomes : replayer.collectOutcomes();
        gateway.send(
            new Verdicts(
                origin.batchId(),
                offset,
                origin.selectRange(outcomes),
                replayer.getLogTime().millis()));
      }
    }
  }

  private void updateSubscription(Peer gateway, PollReader poll) {
    removeSubscription(gateway);
    if (poll.isSubscribed()) {
      incarnationsByPeer.put(gateway, poll.gatewayIncarnation());
      peersByIncarnation.put(poll.gatewayIncarnation(), gateway);
    }
  }

  private void removeSubscription(Peer gateway) {
    Long incarnation = incarnationsByPeer.remove(gateway);
    // The gateway may already have subscribed again on a new connection.
    if (incarnation != null && gateway.equals(peersByIncarnation.get(incarnation.longValue()))) {
      peersByIncarnation.remove(incarnation.longValue());
    }
  }
}
