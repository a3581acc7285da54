package io.sealstore.log.sequencer;

import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Answers a gateway's packet with one packet. While its batch waits for the next round of binds, so
 * does the reply to its read barrier. The replies follow the round's binds, for which commits wait.
 */
final class RoundReplies {

  private record Reply(Peer peer, Supplier<Message> factory) {}

  private final List<Reply> replies = new ArrayList<>();
  private final Set<Peer> waitingPeers = new HashSet<>();

  /** Calls {@code factory} when the reply is sent. */
  void addReply(Peer peer, Supplier<Message> factory) {
    replies.add(new Reply(peer, factory));
  }

  void holdUntilRound(Peer peer) {
    waitingPeers.add(peer);
  }

  void finishRound() {
    waitingPeers.clear();
  }

  void sendDueReplies() {
    replies.removeIf(reply -> {
      boolean isDue = !waitingPeers.contains(reply.peer);
      if (isDue) {
        reply.peer.send(reply.factory.get());
      }
      return isDue;
    });
  }
}
