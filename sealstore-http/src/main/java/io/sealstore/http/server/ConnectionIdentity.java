package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Authenticates one connection by its client certificate, if the cluster uses TLS. */
final class ConnectionIdentity {
  private final @Nullable Credentials credentials;
  private final Channel channel;
  private @Nullable Identity identity;
  private @Nullable X509Certificate issuer;
  private long trustCheckNanos;

  /** Adds the TLS handler to {@code channel}, whose pipeline must be empty. */
  ConnectionIdentity(Channel channel, @Nullable Credentials credentials) {
    this.channel = channel;
    this.credentials = credentials;
    if (credentials != null) {
      channel.pipeline().addLast(credentials.getServerContext().newHandler(channel.alloc()));
    }
  }

  /** Throws unless the client has {@code required} access from an authority that is trusted now. */
  void checkAccess(Access required) {
    if (credentials == null) {
      return;
    }
    // Verifying the issuer costs as much as many requests.
    if (identity == null || System.nanoTime() - trustCheckNanos > Timing.REFRESH_INTERVAL_NANOS) {
      identity = verifyIdentity(credentials);
      trustCheckNanos = System.nanoTime();
    }
    if (!identity.access().includes(required)) {
      throw new HttpFailure(
          ErrorCode.PERMISSION_DENIED, identity + " lacks the required access=" + required);
    }
  }

  private Identity verifyIdentity(Credentials credentials) {
    SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
    try {
      if (issuer == null) {
        issuer =
            credentials.findIssuer((X509Certificate) session.getPeerCertificates()[0]).orElse(null);
      }
      if (issuer == null || !credentials.isTrusted(issuer)) {
        throw new SSLPeerUnverifiedException("the certificate's authority has been retired");
      }
      return Identity.fromSession(session);
    } catch (SSLPeerUnverifiedException e) {
      throw new HttpFailure(ErrorCode.PERMISSION_DENIED, String.valueOf(e.getMessage()));
    }
  }
}
