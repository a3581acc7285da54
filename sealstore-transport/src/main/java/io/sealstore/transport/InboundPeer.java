package io.sealstore.transport;

import io.netty.handler.ssl.SslContext;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.net.SocketAddress;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/** The other end of one accepted connection. Messages sent after it has closed are dropped. */
final class InboundPeer extends SocketPeer {
  private final SocketAddress remoteAddress;
  private String remoteNodeId = "unidentified";
  private @Nullable X509Certificate certificate;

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
    if (certificate == null) {
      this.remoteNodeId = remoteNodeId;
    }
  }

  @Override
  void checkCertificate(Identity remoteIdentity, X509Certificate certificate) {
    this.remoteNodeId = remoteIdentity.name();
    this.certificate = certificate;
  }

  @Override
  SslContext getSslContext(Credentials credentials) {
    return credentials.getServerContext();
  }

  /** Also closes a handshake in progress, which uses the authorities of its start. */
  void closeIfUntrusted(Credentials credentials) {
    if (certificate == null || !credentials.isIssuerTrusted(certificate)) {
      disconnect();
    }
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
