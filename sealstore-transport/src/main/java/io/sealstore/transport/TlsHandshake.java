package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.sealstore.transport.security.Identity;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/**
 * Reports a channel as active only after its peer has accepted the other end's certificate, so
 * nothing is sent to an unverified node.
 */
final class TlsHandshake extends ChannelInboundHandlerAdapter {
  /** Includes the wait in the other end's {@link TlsAcceptor}. */
  private static final long TIMEOUT_SECONDS = 15;

  private final SslHandler sslHandler;
  private final SocketPeer peer;

  private TlsHandshake(SslHandler sslHandler, SocketPeer peer) {
    this.sslHandler = sslHandler;
    this.peer = peer;
  }

  static void addHandlers(ChannelPipeline pipeline, SslContext sslContext, SocketPeer peer) {
    SslHandler sslHandler = sslContext.newHandler(Sockets.ALLOCATOR);
    sslHandler.setHandshakeTimeout(TIMEOUT_SECONDS, SECONDS);
    if (IoLoops.GROUP == null) {
    pipeline.addLast(new PlaintextDetector(), sslHandler, new TlsHandshake(sslHandler, peer));
    } else {
    pipeline.addLast(peer.host.getEventLoop(), new TlsHandshake(sslHandler, peer));
    pipeline.addFirst(new IoLoops.Pace());
    pipeline.addFirst(sslHandler);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {}

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion
        && peer.usesChannel(context.channel())) {
      if (completion.isSuccess()) {
        authenticatePeer(context);
      } else {
        exceptionCaught(context, completion.cause());
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    Throwable cause =
        error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
    if (cause instanceof NotSslRecordException) {
      cause = new HandshakeException("the other end does not use TLS");
    } else if (cause instanceof SSLException && !(cause instanceof SslHandshakeTimeoutException)) {
      cause = new HandshakeException("TLS failed: " + describeCauses(cause));
    } else if (cause instanceof IOException && cause.getMessage() == null) {
      cause = new IOException("connection closed during the TLS handshake", cause);
    }
    context.fireExceptionCaught(cause);
  }

  private void authenticatePeer(ChannelHandlerContext context) {
    SSLSession session = sslHandler.engine().getSession();
    try {
      peer.acceptCertificate(
          Identity.fromSession(session), (X509Certificate) session.getPeerCertificates()[0]);
      context.fireChannelActive();
    } catch (IOException e) {
      exceptionCaught(context, e);
    }
  }

  /** {@link SslHandler} would take the preamble of wire versions 2 and 3 for an SSLv2 record. */
  private static final class PlaintextDetector extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var input = (ByteBuf) message;
      if (input.getByte(input.readerIndex()) == Handshake.FIRST_BYTE) {
        input.release();
        context.fireExceptionCaught(new NotSslRecordException());
      } else {
        context.pipeline().remove(this);
        context.fireChannelRead(input);
      }
    }
  }

  private static String describeCauses(Throwable error) {
    boolean isRejected = error.getCause() instanceof CertificateException;
    return (isRejected
            ? "the other end's certificate is not valid under ca.crt"
            : error.getMessage())
        + (error.getCause() == null ? "" : ": " + error.getCause().getMessage());
  }
}
