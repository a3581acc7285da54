package io.sealstore.transport;

import java.net.SocketAddress;

/** The other end of one accepted connection. Messages sent after it has closed are dropped. */
final class InboundPeer extends SocketPeer {
  private final SocketAddress remoteAddress;
  private String remoteNodeId = "unidentified";

  InboundPeer(NetworkHost host, SocketAddress remoteAddress) {
    super(host);
    this.remoteAddress = remoteAddress;
  }

  @Override
  boolean requestConnection() {
    return false;
  }

  @Override
  void acceptIdentity(String remoteNodeId) {
    this.remoteNodeId = remoteNodeId;
  }

  @Override
  void recordDisconnect(Throwable cause) {
    host.removeInboundPeer(this);
  }

  @Override
  public String toString() {
    return String.format("%.100s (%s)", remoteNodeId, remoteAddress);
  }
}
