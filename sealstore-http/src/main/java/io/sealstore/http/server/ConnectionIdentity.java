package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.PendingHandshakes;
import io.sealstore.transport.Sockets;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.IdentityRule;
import io.sealstore.transport.security.PeerTrust;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticates one connection by its client certificate, if the cluster uses TLS, and checks its
 * access to routes. The gateway checks its access to tables.
 */
final class ConnectionIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionIdentity.class);

  private final HttpListener listener;
  private final @Nullable Credentials credentials;
  private final Channel channel;
  private @Nullable Identity identity;
  private @Nullable PeerTrust trust;
  private boolean isUntrusted;
  private long trustCheckNanos;

  /** The rule under which the current request has started, if that is a stream. */
  private @Nullable IdentityRule streamRule;

  /** Adds the TLS handler to {@code channel}, whose pipeline must be empty. */
  ConnectionIdentity(
      HttpListener listener,
      Channel channel,
      @Nullable Credentials credentials,
      PendingHandshakes handshakes) {
    this.listener = listener;
    this.channel = channel;
    this.credentials = credentials;
    if (credentials != null) {
      SslHandler handler = credentials.getServerContext().newHandler(channel.alloc());
      handshakes.addChannel(
          channel, () -> channel.eventLoop().execute(() -> Sockets.abortChannel(channel)));
      handler.handshakeFuture().addListener(_ -> handshakes.removeChannel(channel));
      channel.pipeline().addLast(handler);
      listener.settings.addListener(channel, this::applySettings);
    }
  }

  /** Returns whether {@link #checkAccess} has found that no request can succeed any more. */
  boolean isUntrusted() {
    return isUntrusted;
  }

  /** Throws unless the client may use {@code route} with a certificate that is valid now. */
  void checkAccess(Route route) {
    if (credentials == null) {
      return;
    }
    // Verifying the issuer costs as much as many requests.
    if (identity == null || System.nanoTime() - trustCheckNanos > Timing.REFRESH_INTERVAL_NANOS) {
      identity = verifyIdentity(credentials);
      trustCheckNanos = System.nanoTime();
    }
    boolean isKnown = listener.settings.isKnown();
    boolean isLoaded = listener.settings.isLoaded();
    IdentityRule rule = listener.settings.getRule(identity);
    if (rule.isRevoked()) {
      isUntrusted = true;
      throw createDenial(identity, route, "identity=" + identity.name() + " is revoked");
    }
    if (!identity.access().includes(route.access())) {
      throw createDenial(
          identity, route, identity + " lacks the required access=" + route.access());
    }
    boolean needsAllTables = route.kind() == Route.Kind.ALL_TABLES;
    if (needsAllTables
        ? !rule.hasAccessToAllTables(route.access())
        : !rule.getHighestAccess().includes(route.access())) {
      throw createDenial(
          identity,
          route,
          "identity=%s lacks access=%s to %s"
              .formatted(
                  identity.name(), route.access(), needsAllTables ? "table=*" : "any table"));
    }
    if (route.access() == Access.MONITOR ? needsAllTables && !isLoaded : !isKnown) {
      throw new HttpFailure(ErrorCode.UNAVAILABLE, "the node does not know the grants yet");
    }
    if (route.kind() == Route.Kind.STREAM && streamRule == null) {
      streamRule = rule;
    }
  }

  /** Returns the client, as which the gateway must check its request, or null without TLS. */
  @Nullable Identity findDelegator() {
    return identity == null ? null : identity.toClient();
  }

  /** A stream has pages in memory, so its client must resume it under a changed rule. */
  private void applySettings() {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler == null || !handler.handshakeFuture().isSuccess()) {
      return;
    }
    try {
      IdentityRule rule =
          listener.settings.getRule(
              identity != null ? identity : Identity.fromSession(handler.engine().getSession()));
      if (rule.isRevoked() || (streamRule != null && !streamRule.equals(rule))) {
        Sockets.abortChannel(channel);
      }
    } catch (SSLPeerUnverifiedException _) {
      Sockets.abortChannel(channel);
    }
  }

  private HttpFailure createDenial(Identity client, Route route, String detail) {
    listener.denialCount.increment();
    long suppressedCount = listener.admitDenialMessage(client);
    if (suppressedCount >= 0) {
      LOG.warn(
          "Denied identity={} request={} connection={} suppressedCount={}: {}",
          client.name(),
          route.path(),
          channel.remoteAddress(),
          suppressedCount,
          detail);
    }
    return new HttpFailure(ErrorCode.PERMISSION_DENIED, detail);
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
