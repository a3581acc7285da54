package io.sealstore.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.net.SocketAddress;

/** The other end of one accepted connection. Messages sent after it has closed are dropped. */
final class InboundPeer extends SocketPeer {
  private final Channel acceptedChannel;
  private final SocketAddress remoteAddress;
  private String remoteNodeId = "unidentified";

  InboundPeer(NetworkHost host, Channel acceptedChannel) {
    super(host);
    this.acceptedChannel = acceptedChannel;
    this.remoteAddress = acceptedChannel.remoteAddress();
  }

  @Override
  boolean requestConnection() {
    return false;
  }

  @Override
  void acceptIdentity(String remoteNodeId) {
    host.inboundPeers.handshakes.removeChannel(acceptedChannel);
    if (host.getCredentials() == null) {
      this.remoteNodeId = remoteNodeId;
    }
  }

  @Override
  void checkCertificate(Identity remoteIdentity) {
    remoteNodeId = remoteIdentity.name();
  }

  @Override
  SslContext getSslContext(Credentials credentials) {
    return credentials.getServerContext();
  }

  @Override
  void recordDisconnect(Throwable cause) {
    host.inboundPeers.removePeer(this);
  }

  @Override
  void recordBufferGrowth(int sizeBytes) {
    host.inboundPeers.recordBufferGrowth(sizeBytes);
  }

  @Override
  public String toString() {
    return String.format("%.100s (%s)", remoteNodeId, remoteAddress);
  }
}
