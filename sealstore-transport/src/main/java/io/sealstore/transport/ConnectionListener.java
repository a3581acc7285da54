package io.sealstore.transport;

import io.netty.channel.Channel;
import io.sealstore.transport.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Accepts a host's inbound connections, up to a limit. */
final class ConnectionListener {
  private final NetworkHost host;
  private volatile @Nullable Channel listenerChannel;
  private @Nullable TlsAcceptor tlsAcceptor;

  ConnectionListener(NetworkHost host) {
    this.host = host;
  }

  /** Blocks, so this is the only method that does not run on the event loop. */
  InetSocketAddress bindAddress(InetSocketAddress address, long maxConnectionCount)
      throws IOException {
    Credentials credentials = host.getCredentials();
    if (credentials != null) {
      host.execute(() -> tlsAcceptor = new TlsAcceptor(host, credentials));
    }
    Channel boundChannel =
        Sockets.openListener(
            host.getEventLoop(), address, channel -> acceptChannel(channel, maxConnectionCount));
    listenerChannel = boundChannel;
    return (InetSocketAddress) boundChannel.localAddress();
  }

  /** Stops accepting. Accepted connections stay open. */
  void close() {
    Channel boundChannel = listenerChannel;
    if (boundChannel != null) {
      var unused = boundChannel.close();
    }
  }

  private void acceptChannel(Channel channel, long maxConnectionCount) {
    PendingHandshakes handshakes = host.inboundPeers.handshakes;
    if (!host.isRunning()
        || (host.inboundPeers.getCount() >= maxConnectionCount
            && !handshakes.tryEvictFor(channel))) {
      host.counters.refusedConnections.increment();
      var unused = channel.close();
      return;
    }
    var peer = new InboundPeer(host, channel);
    host.inboundPeers.addPeer(peer);
    // The peer learns of the end in a task, which can follow that of the next accepted channel.
    channel.closeFuture().addListener(unused -> host.inboundPeers.removePeer(peer));
    handshakes.addChannel(channel, () -> evictPeer(peer, channel));
    if (tlsAcceptor == null) {
      peer.attachChannel(channel);
    } else {
      tlsAcceptor.addConnection(peer, channel);
    }
  }

  /** The peer has no channel yet while it waits in the {@link TlsAcceptor}. */
  private void evictPeer(InboundPeer peer, Channel channel) {
    host.counters.refusedConnections.increment();
    if (tlsAcceptor != null) {
      tlsAcceptor.removeConnection(peer);
    }
    peer.disconnect();
    Sockets.abortChannel(channel);
    host.inboundPeers.removePeer(peer);
  }
}
