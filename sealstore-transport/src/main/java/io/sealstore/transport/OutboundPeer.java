package io.sealstore.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.handler.ssl.SslContext;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/** A configured node. The first message after a disconnect opens a new connection. */
final class OutboundPeer extends SocketPeer {
  private static final Backoff RECONNECT_BACKOFF =
      new Backoff(Timing.FAST_TICK_NANOS, Timing.RETRY_INTERVAL_NANOS);
  final String nodeId;
  String remoteNodeId;
  private boolean isAttemptScheduled;
  private boolean isEstablished;

  /** Which of a host name's addresses the last attempt has used. */
  private int addressIndex;

  private long backoffNanos;
  private long nextAttemptNanos;
  private @Nullable Throwable lastFailure;

  OutboundPeer(NetworkHost host, String nodeId) {
    super(host);
    this.nodeId = nodeId;
    this.remoteNodeId = host.knowsIds() ? nodeId : "gateway";
  }

  @Nullable Throwable getLastFailure() {
    return lastFailure;
  }

  /** Returns whether both ends have accepted the current connection. */
  @Override
  boolean requestConnection() {
    if (!isAttemptScheduled && !hasChannel()) {
      isAttemptScheduled = true;
      host.schedule(Math.max(0, nextAttemptNanos - host.getNanoTime()), this::startAttempt);
    }
    return true;
  }

  @Override
  void acceptIdentity(String remoteNodeId) throws HandshakeException {
    if (host.knowsIds()) {
      Handshake.checkField("nodeId", remoteNodeId, nodeId);
    }
    this.remoteNodeId = remoteNodeId;
    backoffNanos = 0;
    lastFailure = null;
    isEstablished = true;
  }

  @Override
  void checkCertificate(Identity remoteIdentity) throws HandshakeException {
    Handshake.checkField("certificateAccess", remoteIdentity.access(), Access.NODE);
    if (host.knowsIds()) {
      Handshake.checkField("certificateName", remoteIdentity.name(), nodeId);
    }
  }

  @Override
  SslContext getSslContext(Credentials credentials) {
    return credentials.getClientContext();
  }

  @Override
  void recordDisconnect(Throwable cause) {
    lastFailure = cause;
    if (!isEstablished) {
      host.addressIndexesByNodeId.replace(nodeId, addressIndex, addressIndex + 1);
    }
    isEstablished = false;
    nextAttemptNanos = host.getNanoTime() + backoffNanos;
    backoffNanos = RECONNECT_BACKOFF.getNextDelayNanos(backoffNanos);
  }

  @Override
  public String toString() {
    InetSocketAddress address = host.findAddress(nodeId);
    return address == null
        ? nodeId
        : remoteNodeId + " (" + address.getHostString() + ":" + address.getPort() + ")";
  }

  /** Resolves on each attempt, because a node can change its address. */
  private void startAttempt() {
    InetSocketAddress address = host.findAddress(nodeId);
    if (address == null || !address.isUnresolved()) {
      openConnection(address);
      return;
    }
    if (!HostResolver.hasHostName(address)) {
      openConnection(new InetSocketAddress(address.getHostString(), address.getPort()));
      return;
    }
    int index = host.addressIndexesByNodeId.computeIfAbsent(nodeId, unused -> 0);
    addressIndex = index;
    host.resolver.resolveName(
        address.getHostString(),
        results -> {
          InetSocketAddress remoteAddress =
              results.isEmpty()
                  ? address
                  : new InetSocketAddress(
                      results.get(Math.floorMod(index, results.size())), address.getPort());
          host.execute(() -> openConnection(remoteAddress));
        });
  }

  private void openConnection(@Nullable InetSocketAddress remoteAddress) {
    isAttemptScheduled = false;
    if (getQueuedBytes() == 0) {
      return;
    }
    try {
      if (remoteAddress == null || remoteAddress.isUnresolved()) {
        throw new UnknownHostException(
            "nodeId=" + nodeId + " has the unknown address=" + remoteAddress);
      }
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
}
