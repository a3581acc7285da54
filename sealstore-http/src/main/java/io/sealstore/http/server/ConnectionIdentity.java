package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.PendingHandshakes;
import io.sealstore.transport.Sockets;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.PeerTrust;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Authenticates one connection by its client certificate, if the cluster uses TLS. */
final class ConnectionIdentity {
  private final @Nullable Credentials credentials;
  private final Channel channel;
  private @Nullable Identity identity;
  private @Nullable PeerTrust trust;
  private boolean isUntrusted;
  private long trustCheckNanos;

  /** Adds the TLS handler to {@code channel}, whose pipeline must be empty. */
  ConnectionIdentity(
      Channel channel, @Nullable Credentials credentials, PendingHandshakes handshakes) {
    this.channel = channel;
    this.credentials = credentials;
    if (credentials != null) {
      SslHandler handler = credentials.getServerContext().newHandler(channel.alloc());
      handshakes.addChannel(
          channel, () -> channel.eventLoop().execute(() -> Sockets.abortChannel(channel)));
      handler.handshakeFuture().addListener(_ -> handshakes.removeChannel(channel));
      channel.pipeline().addLast(handler);
    }
  }

  /** Returns whether {@link #checkAccess} has found that no request can succeed any more. */
  boolean isUntrusted() {
    return isUntrusted;
  }

  /** Throws unless the client has {@code required} access with a certificate that is valid now. */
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
      if (trust == null) {
        trust = new PeerTrust(credentials, (X509Certificate) session.getPeerCertificates()[0]);
      }
      trust.checkTrust();
      return Identity.fromSession(session);
    } catch (SSLPeerUnverifiedException e) {
      isUntrusted = true;
      throw new HttpFailure(ErrorCode.PERMISSION_DENIED, String.valueOf(e.getMessage()));
    }
  }
}
