package io.sealstore.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.MalformedRequestException;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.codec.UnsupportedVersionException;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.LayoutMessage.Delegation;
import io.sealstore.protocol.message.LayoutMessage.LogAnnouncement;
import io.sealstore.protocol.message.LayoutMessage.LogReport;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.MessageGuard;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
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

  /** Whether the handshakes have ended. Until then, the frames stay in {@link #output}. */
  private boolean isConnected;

  /** The version of the frames. Until the handshakes have ended, it is the highest of this end. */
  private int version;

  private @Nullable ByteBuf output;
  private int openFrameIndex = Frames.NO_FRAME;
  private int nextBufferBytes = MIN_BUFFER_BYTES;
  private boolean isFlushRequested;

  /** Avoids the cache misses of asking a channel whose socket has taken all of its output. */
  private boolean mayHaveUnsentBytes;

  /** Whether the {@link AcknowledgementMonitor} has this connection. */
  private boolean isMonitored;

  private long pacerWindowEndNanos;
  private boolean isClientConnection;
  private boolean isClusterKnown;
  private @Nullable FrameReader frameReader;

  /** Replaces the channel's pipeline after the handshakes, where the platform allows that. */
  private @Nullable EstablishedSocket socket;

  private boolean isTakeoverDue;

  /** Who the other end is; null before it is known, and on a connection without TLS. */
  private @Nullable Identity identity;

  /** The identity before any {@link Delegation}. */
  private @Nullable Identity certificateIdentity;

  /** A copy of the identity's, which saves a cache miss per message. */
  private @Nullable Access access;

  private boolean hasSentMessage;

  // The log ids that the two ends have last announced on this connection.
  private long localLogId = LogIds.NONE;
  private long remoteLogId = LogIds.NONE;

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
    if (isConnected
        ? MessageCodec.isOmitted(message, version)
        : !(host.isRunning() && requestConnection())) {
      return;
    }
    if (output == null) {
      version = isConnected ? version : host.getEnvironment().getVersions().highest();
      output =
          socket == null
              ? Sockets.ALLOCATOR.directBuffer(nextBufferBytes)
              : LoopBuffers.getInstance().allocateBuffer(nextBufferBytes);
      Identity delegator = hasSentMessage ? null : host.getDelegator();
      hasSentMessage = true;
      if (delegator != null) {
        addMessage(new Delegation(delegator.name(), delegator.access().toString()), version);
      }
    }
    long logId = translateLogId(host.getEnvironment().getLogId());
    if (localLogId != logId) {
      localLogId = logId;
      addMessage(new LogAnnouncement(localLogId), version);
    }
    try {
      addMessage(message, version);
    } catch (UnsupportedVersionException e) {
      host.recordProtocolError(this, e);
      closeConnection(e);
      return;
    }
    host.counters.sentMessages.increment();
    if (isClientConnection) {
      host.batcher.clientFlusher.recordMessage();
    }
    int frameBytes = Frames.getSizeBytes(output, openFrameIndex);
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      closeForLimit("frameBytes", frameBytes, Limits.MAX_FRAME_BYTES);
    } else if (output.writerIndex() >= FULL_BUFFER_BYTES) {
      queueOutput();
    }
    requestFlush();
  }

  @Override
  public final long getQueuedBytes() {
    return (output == null ? 0 : output.writerIndex())
        + (mayHaveUnsentBytes ? getUnsentBytes() : 0);
  }

  final int getPartialFrameBytes() {
    return frameReader == null ? 0 : frameReader.getPartialFrameBytes();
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
    access = null;
    Sockets.configureChannel(newChannel);
    Credentials credentials = host.getCredentials();
    if (credentials != null) {
      TlsHandshake.addHandlers(newChannel.pipeline(), getSslContext(credentials), this);
    }
    frameReader = new FrameReader(this, newChannel);
    newChannel.pipeline().addLast(host.createHandshake(this), frameReader);
  }

  @SuppressWarnings("ReferenceEquality") // A call of equals would load the channel from memory.
  final boolean usesChannel(Channel candidate) {
    return candidate == channel;
  }

  final void setClientConnection(boolean isClientConnection) {
    this.isClientConnection = isClientConnection;
  }

  final void setClusterKnown(boolean isKnown) {
    isClusterKnown = isKnown;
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
    certificateIdentity =
        host.inboundPeers.internIdentity(
            this instanceof InboundPeer
                ? host.guard.resolveIdentity(remoteIdentity)
                : remoteIdentity);
    identity = certificateIdentity;
    access = identity.access();
  }

  /** Called once the other end's preamble has been accepted. */
  final void finishHandshakes(int commonVersion) {
    if (output != null && commonVersion != version) {
      ByteBuf frames = finishOutput();
      output = Sockets.ALLOCATOR.directBuffer(frames.writerIndex());
      try {
        while (frames.isReadable()) {
          Frames.readFrame(
              frames,
              version,
              /* isLastHop= */ false,
              message -> addMessage(message, commonVersion));
        }
      } finally {
        frames.release();
      }
    }
    version = commonVersion;
    isConnected = true;
    isTakeoverDue = true;
    requestFlush();
  }

  final int getVersion() {
    return version;
  }

  /** Tests the identity of the certificate, and the one for which the connection acts. */
  final boolean matchesIdentity(Predicate<Identity> isSelected) {
    return identity != null
        && (isSelected.test(identity) || isSelected.test(requireNonNull(certificateIdentity)));
  }

  /** Every message from the network, request or reply, is authorized here. */
  final void receiveMessage(Message message) {
    if (message instanceof LogAnnouncement announcement) {
      remoteLogId = announcement.logId();
    } else if (!isClusterKnown && message instanceof LogReport report && !report.isSuccessor()) {
      var cause =
          new HandshakeException("the other end has an unknown clusterId and an unrelated log");
      host.recordProtocolError(this, cause);
      closeConnection(cause);
    } else if (message instanceof Delegation delegation && access == Access.NODE) {
      access = Access.parseAccess(delegation.access());
      identity = new Identity(delegation.identityName(), access);
    } else {
      Refusal refusal = access == Access.NODE && !isClientConnection ? null : checkMessage(message);
      if (refusal == null) {
        host.deliverMessage(this, translateLogId(remoteLogId), message);
        host.batcher.flushIfBatchIsFull();
      } else {
        refuseMessage(message, refusal);
      }
    }
  }

  final void handleFailure(Channel source, Throwable cause) {
    if (!usesChannel(source)) {
      return;
    }
    if (cause instanceof MalformedRequestException malformed && this instanceof InboundPeer) {
      // Otherwise the client would send it again until its timeout, with an unknown outcome.
      String detail = String.valueOf(malformed.getMessage());
      send(new Refusal(malformed.getRequestId(), Refusal.Reason.INVALID_REQUEST, detail));
      flushOutput();
    }
    if (cause instanceof MalformedDataException
        || cause instanceof HandshakeException
        || cause instanceof UnsupportedVersionException) {
      host.recordProtocolError(this, cause);
    } else if (!(cause instanceof IOException)) {
      LOG.error("Closing the connection to {}", this, cause);
    }
    closeConnection(cause);
  }

  final void flushOutput() {
    isFlushRequested = false;
    ByteBuf frames = takeOutput();
    if (!isConnected || channel == null) {
      return;
    }
    pacerWindowEndNanos = host.batcher.loopPacer.recordWrite(pacerWindowEndNanos);
    if (!isMonitored && channel instanceof EpollSocketChannel epollChannel) {
      isMonitored = true;
      host.acknowledgementMonitor.addConnection(this, epollChannel);
    }
    int sizeBytes = frames == null ? 0 : Sockets.getAllocatedBytes(frames);
    if (socket != null) {
      socket.flushFrames(frames);
    } else if (frames != null) {
      var unused = channel.writeAndFlush(Sockets.compactBuffer(frames), channel.voidPromise());
    } else {
      channel.flush();
    }
    mayHaveUnsentBytes = getUnsentBytes() > 0;
    if (mayHaveUnsentBytes) {
      recordBufferGrowth(sizeBytes);
    } else if (isTakeoverDue && channel != null) {
      isTakeoverDue = false;
      socket = takeOverChannel(channel, requireNonNull(frameReader));
    }
  }

  /** Called when the other end has acknowledged all output. */
  final void recordAcknowledgement() {
    isMonitored = false;
  }

  final void closeConnection(Throwable cause) {
    if (channel == null && output == null) {
      return;
    }
    Channel closedChannel = channel;
    channel = null;
    isConnected = false;
    isMonitored = false;
    hasSentMessage = false;
    localLogId = LogIds.NONE;
    remoteLogId = LogIds.NONE;
    if (output != null) {
      output.release();
      output = null;
      openFrameIndex = Frames.NO_FRAME;
    }
    isTakeoverDue = false;
    if (socket != null) {
      socket.abortConnection();
      socket = null;
    } else if (closedChannel != null) {
      Sockets.abortChannel(closedChannel);
    }
    if (host.trustMonitor != null) {
      host.trustMonitor.removePeer(this);
    }
    recordDisconnect(cause);
    host.reportDisconnect(this);
  }

  private @Nullable EstablishedSocket takeOverChannel(Channel source, FrameReader reader) {
    if (!DirectSocket.supportsChannel(source)) {
      return null;
    }
    IoThread ioThread =
        host.ioThreads.selectThread(isClientConnection, host.inboundPeers.getCount());
    if (ioThread != null) {
      var offloadedSocket = new OffloadedSocket(source, reader, ioThread);
      offloadedSocket.takeOverChannel(source);
      return offloadedSocket;
    }
    DirectSocket directSocket = DirectSocket.create(source, reader);
    directSocket.takeOverChannel();
    return directSocket;
  }

  private long translateLogId(long logId) {
    return isClientConnection ? host.getEnvironment().translateLogId(logId) : logId;
  }

  private void addMessage(Message message, int messageVersion) {
    openFrameIndex =
        Frames.addMessage(requireNonNull(output), openFrameIndex, message, messageVersion);
  }

  /** Removes and returns {@link #output}, with its last frame closed. */
  private ByteBuf finishOutput() {
    ByteBuf frames = requireNonNull(output);
    Frames.closeFrame(frames, openFrameIndex);
    output = null;
    openFrameIndex = Frames.NO_FRAME;
    return frames;
  }

  private void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      host.batcher.requestPeerFlush(this);
    }
  }

  private long getUnsentBytes() {
    if (socket != null) {
      return socket.getUnsentBytes();
    }
    return isConnected && channel != null && channel.isActive()
        ? Sockets.getUnsentBytes(channel)
        : 0;
  }

  private @Nullable Refusal checkMessage(Message message) {
    return identity == null && host.getCredentials() != null
        ? MessageGuard.toDenial(MessageGuard.DENIAL_PREFIX + "the sender has no identity")
        : host.guard.checkMessage(this, identity, message);
  }

  private void refuseMessage(Message message, Refusal refusal) {
    if (refusal.reason() == Refusal.Reason.PERMISSION_DENIED) {
      host.counters.deniedMessages.increment();
    }
    String detail = refusal.detail();
    if (message instanceof ClientMessage request) {
      send(new Refusal(request.requestId(), refusal.reason(), detail));
    } else if (message instanceof AdminMessage request) {
      send(new AdminFailure(request.requestId(), detail));
    } else {
      var cause = new IOException(detail);
      host.recordProtocolError(this, cause);
      closeConnection(cause);
    }
  }

  private void queueOutput() {
    ByteBuf frames = takeOutput();
    if (frames == null) {
      return;
    }
    int sizeBytes = Sockets.getAllocatedBytes(frames);
    mayHaveUnsentBytes = true;
    if (socket != null) {
      socket.queueFrames(frames);
    } else {
      // A pipeline counts only the content of its buffers.
      var unused =
          requireNonNull(channel).write(Sockets.compactBuffer(frames), channel.voidPromise());
    }
    recordBufferGrowth(sizeBytes);
  }

  /** Returns null if there is no output or no connection for it. It can close the connection. */
  private @Nullable ByteBuf takeOutput() {
    long queuedBytes = getQueuedBytes();
    if (output != null && queuedBytes > Sockets.MAX_QUEUED_BYTES) {
      closeForLimit("queuedBytes", queuedBytes, Sockets.MAX_QUEUED_BYTES);
    }
    if (output == null || !isConnected) {
      return null;
    }
    ByteBuf frames = finishOutput();
    int sizeBytes = frames.writerIndex();
    // Small and large writes alternate, as barriers and entries do, and growing a buffer copies it.
    nextBufferBytes =
        Math.max(
            2 * Math.min(MIN_BUFFER_BYTES / 2 + sizeBytes, FULL_BUFFER_BYTES),
            nextBufferBytes / 4 * 3);
    host.counters.sentBytes.add(sizeBytes);
    host.counters.socketWrites.increment();
    return frames;
  }

  private void closeForLimit(String name, long value, long limit) {
    var cause =
        new IOException("outbound " + name + "=" + value + " exceeds the limit of " + limit);
    LOG.warn("Closing the connection to {}: {}", this, cause.getMessage());
    host.counters.outputOverflows.increment();
    closeConnection(cause);
  }
}
