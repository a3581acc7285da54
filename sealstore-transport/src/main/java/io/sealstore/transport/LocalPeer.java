package io.sealstore.transport;

import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;

/** A node's connection to itself, which passes messages by reference and never loses one. */
final class LocalPeer implements Peer {
  private final NetworkHost host;

  LocalPeer(NetworkHost host) {
    this.host = host;
  }

  @Override
  public void send(Message message) {
    host.batcher.deferEvent(
        () -> host.deliverMessage(this, host.getEnvironment().getLogId(), message));
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void disconnect() {
    host.reportDisconnect(this);
  }

  @Override
  public String toString() {
    return "this node";
  }
}
