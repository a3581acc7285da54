package io.sealstore.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transport.security.AccessPolicy;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.io.IOException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A peer on a TCP connection. The messages of one event batch share a buffer and a write. */
abstract class SocketPeer implements Peer {
  private static final Logger LOG = LoggerFactory.getLogger(SocketPeer.class);
  private static final int MIN_BUFFER_BYTES = 256;

  /** Beyond this size, starting another buffer is cheaper than copying to grow this one. */
  private static final int FULL_BUFFER_BYTES = 128 << 10;

  final NetworkHost host;
  private @Nullable Channel channel;
  private boolean isConnected;
  private @Nullable ByteBuf output;
  private int nextBufferBytes = MIN_BUFFER_BYTES;
  private boolean isFlushRequested;

  /** Avoids the cache misses of asking a channel whose socket has taken all of its output. */
  private boolean mayHaveUnsentBytes;

  private long pacerWindowEndNanos;
  private boolean isClientConnection;
  private @Nullable FrameReader frameReader;

  /** Who the other end is; null before it is known, and on a connection without TLS. */
  private @Nullable Identity identity;

  SocketPeer(NetworkHost host) {
    this.host = host;
  }

  /** Called before a message is queued without a connection. Returns whether one will follow. */
  abstract boolean requestConnection();

  /** Called with the node id in the other end's preamble. */
  abstract void acceptIdentity(String remoteNodeId) throws HandshakeException;

  /** Called with the subject of the certificate that the other end has proved to own. */
  abstract void checkCertificate(Identity remoteIdentity) throws HandshakeException;

  abstract SslContext getSslContext(Credentials credentials);

  /** Called once for each connection, or attempt at one, that has ended. */
  abstract void recordDisconnect(Throwable cause);

  /** Called after {@link #getBufferedBytes} has grown. It can close the connection. */
  void recordBufferGrowth(int sizeBytes) {}

  @Override
  public final void send(Message message) {
    if (!isConnected && !(host.isRunning() && requestConnection())) {
      return;
    }
    if (output == null) {
      output = Sockets.ALLOCATOR.directBuffer(nextBufferBytes);
    }
    int frameBytes = writeFrame(output, message);
    host.counters.sentMessages.increment();
    if (isClientConnection) {
      host.batcher.clientFlusher.recordMessage();
    }
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      closeForLimit("frameBytes", frameBytes, Limits.MAX_FRAME_BYTES);
    } else if (output.writerIndex() >= FULL_BUFFER_BYTES) {
      writeOutput();
    }
    if (!isFlushRequested) {
      isFlushRequested = true;
      host.batcher.requestPeerFlush(this);
    }
  }

  @Override
  public final long getQueuedBytes() {
    return (output == null ? 0 : output.writerIndex())
        + (mayHaveUnsentBytes ? getUnsentBytes() : 0);
  }

  /** Returns the size of the partial input frame and of the unsent output. */
  final long getBufferedBytes() {
    return getQueuedBytes() + (frameReader == null ? 0 : frameReader.getBufferBytes());
  }

  @Override
  public final void disconnect() {
    closeConnection(new IOException("connection closed by this end"));
  }

  /** Builds the pipeline of every connection, inbound and outbound. */
  final void attachChannel(Channel newChannel) {
    channel = newChannel;
    identity = null;
    Sockets.configureChannel(newChannel);
    Credentials credentials = host.getCredentials();
    if (credentials != null) {
      TlsHandshake.addHandlers(newChannel.pipeline(), getSslContext(credentials), this);
    }
    frameReader = new FrameReader(this);
    newChannel.pipeline().addLast(IoLoops.GROUP == null ? null : host.getEventLoop(), host.createHandshake(this), frameReader);
  }

  final boolean usesChannel(Channel candidate) {
    return candidate.equals(channel);
  }

  final void setClientConnection(boolean isClientConnection) {
    this.isClientConnection = isClientConnection;
  }

  final boolean isClientConnection() {
    return isClientConnection;
  }

  final boolean hasChannel() {
    return channel != null;
  }

  final void acceptCertificate(Identity remoteIdentity, X509Certificate certificate)
      throws HandshakeException {
    checkCertificate(remoteIdentity);
    requireNonNull(host.trustMonitor).addPeer(this, certificate);
    identity = remoteIdentity;
  }

  /** Every message from the network, request or reply, is authorized here. */
  final void receiveMessage(Message message) {
    if (host.getCredentials() == null
        || (identity != null && AccessPolicy.isAllowed(identity.access(), message.getClass()))) {
      host.deliverMessage(this, message);
      host.batcher.flushIfBatchIsFull();
    } else {
      denyMessage(message);
    }
  }

  final void handleConnect(Channel source) {
    if (usesChannel(source)) {
      isConnected = true;
      flushOutput();
    }
  }

  final void handleFailure(Channel source, Throwable cause) {
    if (!usesChannel(source)) {
      return;
    }
    if (cause instanceof MalformedDataException || cause instanceof HandshakeException) {
      host.recordProtocolError(this, cause);
    } else if (!(cause instanceof IOException)) {
      LOG.error("Closing the connection to {}", this, cause);
    }
    closeConnection(cause);
  }

  final void flushOutput() {
    isFlushRequested = false;
    writeOutput();
    if (isConnected && channel != null) {
      pacerWindowEndNanos = host.batcher.loopPacer.recordWrite(pacerWindowEndNanos);
      channel.flush();
      mayHaveUnsentBytes = getUnsentBytes() > 0;
    }
  }

  final void closeConnection(Throwable cause) {
    if (channel == null && output == null) {
      return;
    }
    Channel closedChannel = channel;
    channel = null;
    isConnected = false;
    if (output != null) {
      output.release();
      output = null;
    }
    if (closedChannel != null) {
      Sockets.abortChannel(closedChannel);
    }
    if (host.trustMonitor != null) {
      host.trustMonitor.removePeer(this);
    }
    recordDisconnect(cause);
    host.reportDisconnect(this);
  }

  private long getUnsentBytes() {
    return isConnected && channel != null && channel.isActive()
        ? Sockets.getUnsentBytes(channel)
        : 0;
  }

  private void denyMessage(Message message) {
    host.counters.deniedMessages.increment();
    String detail =
        "permission denied: %s needs access=%s, but the sender has %s"
            .formatted(
                message.getClass().getSimpleName(),
                AccessPolicy.getRequiredAccess(message.getClass()),
                identity);
    if (message instanceof ClientMessage request) {
      send(new Refusal(request.requestId(), Refusal.Reason.PERMISSION_DENIED, detail));
    } else if (message instanceof AdminMessage request) {
      send(new AdminFailure(request.requestId(), detail));
    } else {
      var cause = new IOException(detail);
      host.recordProtocolError(this, cause);
      closeConnection(cause);
    }
  }

  private void writeOutput() {
    if (output == null) {
      return;
    }
    long queuedBytes = getQueuedBytes();
    if (queuedBytes > Sockets.MAX_QUEUED_BYTES) {
      closeForLimit("queuedBytes", queuedBytes, Sockets.MAX_QUEUED_BYTES);
    } else if (isConnected && channel != null) {
      ByteBuf buffer = output;
      output = null;
      int sizeBytes = buffer.writerIndex();
      nextBufferBytes = MIN_BUFFER_BYTES + 2 * Math.min(sizeBytes, FULL_BUFFER_BYTES);
      host.counters.sentBytes.add(sizeBytes);
      host.counters.socketWrites.increment();
      mayHaveUnsentBytes = true;
      var unused = channel.write(buffer, channel.voidPromise());
      recordBufferGrowth(sizeBytes);
    }
  }

  private void closeForLimit(String name, long value, long limit) {
    var cause =
        new IOException("outbound " + name + "=" + value + " exceeds the limit of " + limit);
    LOG.warn("Closing the connection to {}: {}", this, cause.getMessage());
    host.counters.outputOverflows.increment();
    closeConnection(cause);
  }

  private static int writeFrame(ByteBuf buffer, Message message) {
    int headerIndex = buffer.writerIndex();
    buffer.writeIntLE(0);
    MessageCodec.writeMessage(buffer, message);
    int frameBytes = buffer.writerIndex() - headerIndex - FrameReader.HEADER_BYTES;
    buffer.setIntLE(headerIndex, frameBytes);
    return frameBytes;
  }
}
