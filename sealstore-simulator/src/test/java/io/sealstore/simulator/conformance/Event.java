package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.Message;

/**
 * The send or the delivery of a message.
 *
 * @param actor the incarnation that sends or receives
 * @param diskNumber how often the actor's disk has been replaced by an empty one
 * @param transmissionId equal in a send and its deliveries
 */
record Event(boolean isSend, Member actor, int diskNumber, int transmissionId, Message message) {
  String getNodeId() {
    return actor.nodeId();
  }

  Event withMessage(Message newMessage) {
    return new Event(isSend, actor, diskNumber, transmissionId, newMessage);
  }
}
