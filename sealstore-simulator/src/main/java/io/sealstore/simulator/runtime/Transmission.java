package io.sealstore.simulator.runtime;

import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.Message;

/** A message from an incarnation to a host, which may be the sender's own. */
public record Transmission(Member sender, String receiverId, Message message) {
  public String senderId() {
    return sender.nodeId();
  }

  @Override
  public String toString() {
    return senderId() + " -> " + receiverId + " " + ValueFormat.formatValue(message);
  }
}
