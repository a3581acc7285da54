package io.sealstore.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The accepted connections of one listener whose other end is still unknown. At the connection
 * limit one of them makes room for a new one, so that they cannot lock anyone out. Thread-safe.
 */
public final class PendingHandshakes {
  /** A host with more than this share of the handshakes displaces only its own. */
  private static final double MAX_HOST_SHARE = 0.25;

  private record Handshake(InetAddress host, Runnable onEviction) {}

  private final Map<Channel, Handshake> handshakesByChannel = new LinkedHashMap<>();
  private final Map<InetAddress, Set<Channel>> channelsByHost = new HashMap<>();

  /** Keeps {@code channel} until it is removed or closed. {@code onEviction} must close it. */
  public void addChannel(Channel channel, Runnable onEviction) {
    InetAddress host = getHost(channel);
    synchronized (this) {
      handshakesByChannel.put(channel, new Handshake(host, onEviction));
      channelsByHost.computeIfAbsent(host, unused -> new LinkedHashSet<>()).add(channel);
    }
    channel.closeFuture().addListener(unused -> removeChannel(channel));
  }

  /** Called once the other end of {@code channel} is known. */
  public synchronized void removeChannel(Channel channel) {
    Handshake handshake = handshakesByChannel.remove(channel);
    if (handshake != null) {
      channelsByHost.computeIfPresent(
          handshake.host(),
          (host, channels) -> channels.remove(channel) && channels.isEmpty() ? null : channels);
    }
  }

  /**
   * Evicts the oldest handshake in favor of {@code newChannel}, or returns false if none exists.
   */
  public boolean tryEvictFor(Channel newChannel) {
    Handshake evicted;
    synchronized (this) {
      if (handshakesByChannel.isEmpty()) {
        return false;
      }
      Set<Channel> sameHostChannels = channelsByHost.getOrDefault(getHost(newChannel), Set.of());
      Set<Channel> candidates =
          sameHostChannels.size() > MAX_HOST_SHARE * handshakesByChannel.size()
              ? sameHostChannels
              : handshakesByChannel.keySet();
      Channel oldest = candidates.iterator().next();
      evicted = requireNonNull(handshakesByChannel.get(oldest));
      removeChannel(oldest);
    }
    evicted.onEviction().run();
    return true;
  }

  private static InetAddress getHost(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }
}
