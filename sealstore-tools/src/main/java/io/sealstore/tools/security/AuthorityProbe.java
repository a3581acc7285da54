package io.sealstore.tools.security;

import io.sealstore.protocol.log.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Reads the names of a node's authorities and of its issuer from its TLS handshake. The local
 * credentials may be outdated, so neither end is authenticated, and the result must never add
 * trust.
 */
final class AuthorityProbe implements X509KeyManager, X509TrustManager {
  /** The authorities that a node trusts, and the one that has signed its certificate. */
  record NodeTrust(Set<Principal> authorityNames, Principal issuerName) {}

  private static final int TIMEOUT_MILLIS = 5000;

  private Set<Principal> authorityNames = Set.of();
  private @Nullable Principal issuerName;

  private AuthorityProbe() {}

  /** Returns empty if {@code node} sends no certificate request. */
  static Optional<NodeTrust> fetchTrust(NodeAddress node) {
    var probe = new AuthorityProbe();
    try (var socket = (SSLSocket) probe.createContext().getSocketFactory().createSocket()) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.connect(new InetSocketAddress(node.host(), node.port()), TIMEOUT_MILLIS);
      socket.startHandshake();
    } catch (IOException _) {
      // The node is unreachable, or has closed the connection after its request.
    }
    return Optional.ofNullable(probe.issuerName)
        .filter(_ -> !probe.authorityNames.isEmpty())
        .map(issuer -> new NodeTrust(probe.authorityNames, issuer));
  }

  @Override
  public @Nullable String chooseClientAlias(
      String[] keyTypes, Principal @Nullable [] issuers, Socket socket) {
    if (issuers != null) {
      authorityNames = Set.copyOf(List.of(issuers));
    }
    return null;
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return new X509Certificate[0];
  }

  @Override
  public @Nullable PrivateKey getPrivateKey(String alias) {
    return null;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType) {}

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType) {
    issuerName = chain[0].getIssuerX500Principal();
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private SSLContext createContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(new KeyManager[] {this}, new TrustManager[] {this}, /* random= */ null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a context for protocol=TLSv1.3", e);
    }
  }
}
