package io.sealstore.transport;

import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.Credentials;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.security.auth.x500.X500Principal;

/**
 * Closes a host's connections, inbound and outbound, when the authority of the other end is
 * retired. Otherwise a leaked key would keep those that are open.
 */
final class TrustMonitor {
  private final NetworkHost host;
  private final Credentials credentials;
  private final Map<SocketPeer, X509Certificate> issuersByPeer = new HashMap<>();

  /** Those of the last check; empty before the first connection, which starts the timer. */
  private List<X509Certificate> authorities = List.of();

  TrustMonitor(NetworkHost host, Credentials credentials) {
    this.host = host;
    this.credentials = credentials;
  }

  /** Checks the issuer again, because a handshake uses the authorities of its start. */
  void addPeer(SocketPeer peer, X509Certificate certificate) throws HandshakeException {
    if (authorities.isEmpty()) {
      authorities = credentials.getAuthorities();
      host.getEnvironment()
          .scheduleRepeatedly(Timing.REFRESH_INTERVAL_NANOS, this::closeUntrustedPeers);
    }
    issuersByPeer.put(
        peer,
        credentials
            .findIssuer(certificate)
            .orElseThrow(() -> createFailure(certificate.getIssuerX500Principal())));
  }

  void removePeer(SocketPeer peer) {
    issuersByPeer.remove(peer);
  }

  private void closeUntrustedPeers() {
    List<X509Certificate> currentAuthorities = credentials.getAuthorities();
    if (currentAuthorities.equals(authorities)) {
      return;
    }
    authorities = currentAuthorities;
    Map.copyOf(issuersByPeer)
        .forEach((peer, issuer) -> {
          if (!credentials.isTrusted(issuer)) {
            peer.closeConnection(createFailure(issuer.getSubjectX500Principal()));
          }
        });
  }

  private static HandshakeException createFailure(X500Principal issuerName) {
    return new HandshakeException("the other end's issuer=\"" + issuerName + "\" has been retired");
  }
}
