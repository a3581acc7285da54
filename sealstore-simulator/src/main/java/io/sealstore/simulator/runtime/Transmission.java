package io.sealstore.simulator.runtime;

import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;

/** A message from an incarnation with {@code logId} to a host, which may be the sender's own. */
public record Transmission(
    Member sender, long logId, VersionRange versions, String receiverId, Message message) {
  Transmission(Environment sender, String receiverId, Message message) {
    this(sender.getSelf(), sender.getLogId(), sender.getVersions(), receiverId, message);
  }

  public String senderId() {
    return sender.nodeId();
  }

  @Override
  public String toString() {
    return senderId() + " -> " + receiverId + " " + ValueFormat.formatValue(message);
  }
}
