package io.sealstore.transport.security;

import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/**
 * The conditions under which a peer's certificate stays acceptable. A handshake does not suffice: a
 * resumed one validates no certificate, and a connection can outlast both conditions.
 */
public final class PeerTrust {
  private final Credentials credentials;
  private final X509Certificate issuer;
  private final Instant expiry;

  /** Verifies the signature of {@code certificate}, and then calls {@link #checkTrust}. */
  public PeerTrust(Credentials credentials, X509Certificate certificate)
      throws SSLPeerUnverifiedException {
    this.credentials = credentials;
    this.issuer =
        TlsContexts.findIssuer(certificate, credentials.getAuthorities())
            .orElseThrow(() -> createRetirementFailure(certificate.getIssuerX500Principal()));
    this.expiry = certificate.getNotAfter().toInstant();
    checkTrust();
  }

  public Instant getExpiry() {
    return expiry;
  }

  /** Throws if the certificate has expired, or its authority has been retired. */
  public void checkTrust() throws SSLPeerUnverifiedException {
    if (Instant.now().isAfter(expiry)) {
      throw new SSLPeerUnverifiedException("the other end's certificate expired at " + expiry);
    }
    if (credentials.getAuthorities().stream().noneMatch(this::isIssuer)) {
      throw createRetirementFailure(issuer.getSubjectX500Principal());
    }
  }

  /** An authority's certificate may have been renewed with the same name and key. */
  private boolean isIssuer(X509Certificate authority) {
    return authority.getSubjectX500Principal().equals(issuer.getSubjectX500Principal())
        && authority.getPublicKey().equals(issuer.getPublicKey());
  }

  private static SSLPeerUnverifiedException createRetirementFailure(X500Principal issuerName) {
    return new SSLPeerUnverifiedException(
        "the other end's issuer=\"" + issuerName + "\" has been retired");
  }
}
