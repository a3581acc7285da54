package io.sealstore.transport;

import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.PeerTrust;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Closes a host's connections, inbound and outbound, when the certificate of the other end expires
 * or its authority is retired. Otherwise a leaked key would keep those that are open.
 */
final class TrustMonitor {
  private final NetworkHost host;
  private final Credentials credentials;
  private final Map<SocketPeer, PeerTrust> trustByPeer = new HashMap<>();

  /** Those of the last check; empty before the first connection, which starts the timer. */
  private List<X509Certificate> authorities = List.of();

  /** No certificate of a peer expires earlier. */
  private Instant nextExpiry = Instant.MAX;

  TrustMonitor(NetworkHost host, Credentials credentials) {
    this.host = host;
    this.credentials = credentials;
  }

  void addPeer(SocketPeer peer, X509Certificate certificate) throws HandshakeException {
    if (authorities.isEmpty()) {
      authorities = credentials.getAuthorities();
      host.getEnvironment()
          .scheduleRepeatedly(Timing.REFRESH_INTERVAL_NANOS, this::closeUntrustedPeers);
    }
    try {
      var trust = new PeerTrust(credentials, certificate);
      trustByPeer.put(peer, trust);
      lowerNextExpiry(trust);
    } catch (SSLPeerUnverifiedException e) {
      throw createFailure(e);
    }
  }

  void removePeer(SocketPeer peer) {
    trustByPeer.remove(peer);
  }

  private void closeUntrustedPeers() {
    List<X509Certificate> currentAuthorities = credentials.getAuthorities();
    if (currentAuthorities.equals(authorities) && Instant.now().isBefore(nextExpiry)) {
      return;
    }
    authorities = currentAuthorities;
    nextExpiry = Instant.MAX;
    Map.copyOf(trustByPeer).forEach(this::checkPeer);
  }

  private void checkPeer(SocketPeer peer, PeerTrust trust) {
    try {
      trust.checkTrust();
      lowerNextExpiry(trust);
    } catch (SSLPeerUnverifiedException e) {
      peer.closeConnection(createFailure(e));
    }
  }

  private void lowerNextExpiry(PeerTrust trust) {
    if (trust.getExpiry().isBefore(nextExpiry)) {
      nextExpiry = trust.getExpiry();
    }
  }

  private static HandshakeException createFailure(SSLPeerUnverifiedException cause) {
    return new HandshakeException(String.valueOf(cause.getMessage()));
  }
}
