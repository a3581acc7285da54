package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.handler.ssl.SslContext;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/** A configured node. The first message after a disconnect opens a new connection. */
final class OutboundPeer extends SocketPeer {
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(100);

  private final String nodeId;
  private final @Nullable InetSocketAddress address;
  private boolean isAttemptScheduled;
  private boolean isEstablished;
  private long backoffNanos;
  private long nextAttemptNanos;
  private @Nullable Throwable lastFailure;

  OutboundPeer(NetworkHost host, String nodeId, @Nullable InetSocketAddress address) {
    super(host);
    this.nodeId = nodeId;
    this.address = address;
  }

  @Nullable Throwable getLastFailure() {
    return lastFailure;
  }

  /** Returns whether both ends have accepted the current connection. */
  boolean isEstablished() {
    return isEstablished;
  }

  @Override
  boolean requestConnection() {
    if (!isAttemptScheduled && !hasChannel()) {
      isAttemptScheduled = true;
      host.schedule(Math.max(0, nextAttemptNanos - host.getNanoTime()), this::openConnection);
    }
    return true;
  }

  @Override
  void acceptIdentity(String remoteNodeId) throws HandshakeException {
    Handshake.checkField("nodeId", remoteNodeId, nodeId);
    backoffNanos = 0;
    lastFailure = null;
    isEstablished = true;
  }

  @Override
  void checkCertificate(Identity remoteIdentity, X509Certificate certificate)
      throws HandshakeException {
    Handshake.checkField("certificateAccess", remoteIdentity.access(), Access.NODE);
    Handshake.checkField("certificateName", remoteIdentity.name(), nodeId);
  }

  @Override
  SslContext getSslContext(Credentials credentials) {
    return credentials.getClientContext();
  }

  @Override
  void recordDisconnect(Throwable cause) {
    lastFailure = cause;
    isEstablished = false;
    nextAttemptNanos = host.getNanoTime() + backoffNanos;
    backoffNanos = Math.min(MAX_BACKOFF_NANOS, Math.max(MIN_BACKOFF_NANOS, 2 * backoffNanos));
  }

  @Override
  public String toString() {
    return address == null
        ? nodeId
        : nodeId + " (" + address.getHostString() + ":" + address.getPort() + ")";
  }

  private void openConnection() {
    isAttemptScheduled = false;
    if (getQueuedBytes() == 0) {
      return;
    }
    try {
      InetSocketAddress remoteAddress = resolveAddress();
      Channel channel = Sockets.createChannel();
      var unused = host.getEventLoop().register(channel);
      attachChannel(channel);
      channel
          .connect(remoteAddress)
          .addListener(result -> {
            if (!result.isSuccess()) {
              handleFailure(channel, result.cause());
            }
          });
    } catch (IOException | ChannelException e) {
      closeConnection(e);
    }
  }

  /** Resolves on each attempt, through the JDK's cache, because a node can change its address. */
  private InetSocketAddress resolveAddress() throws UnknownHostException {
    if (address == null) {
      throw new UnknownHostException("nodeId=" + nodeId + " has no configured address");
    }
    return address.isUnresolved()
        ? new InetSocketAddress(InetAddress.getByName(address.getHostString()), address.getPort())
        : address;
  }
}
