package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the bytes of an established connection between its socket and its peer. The channel's
 * pipeline does the same, but touches dozens of objects per message, each of which is a cache miss
 * on a host with thousands of connections. See journal/measurements/gateway-cost.md.
 */
abstract class DirectSocket implements EstablishedSocket, EpollIoHandle {
  /** Receives the input of a socket, and the cause of its end. */
  interface Listener {
    /** Keeps no reference to {@code input}. */
    void readFrames(ByteBuf input);

    void handleFailure(Throwable cause);

    boolean isClientConnection();

    /** Called after each change of {@link #getUnsentBytes}. */
    default void recordUnsentBytes(long sizeBytes) {}
  }

  private static final Logger LOG = LoggerFactory.getLogger(DirectSocket.class);

  /** The memory of a queued buffer apart from its content. */
  private static final int BUFFER_OVERHEAD_BYTES = 96;

  /** Beyond this, a queue is worth the copies that free the unused parts of its buffers. */
  private static final int MAX_UNCOMPACTED_BYTES = 1 << 20;

  /** Linux's shortest. Once it has expired, a socket acknowledges the next segments at once. */
  private static final long ACKNOWLEDGEMENT_DELAY_NANOS = MILLISECONDS.toNanos(40);

  /** More input may have filled the sender's congestion window, so it is acknowledged at once. */
  private static final int MAX_PEEKED_BYTES = 1024;

  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVLOWAT = 18;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_QUICKACK = 12;
  private static final long NO_INPUT = Long.MIN_VALUE;

  final Listener listener;
  final Socket socket;
  private final Channel channel;

  private @Nullable IoRegistration registration;
  private boolean isInputPaused;
  private boolean isStopped;

  /** Whether requests and replies alternate, so that each can acknowledge the previous one. */
  private final boolean isClientConnection;

  /** When the first input since the last output arrived. */
  private long unansweredInputNanos = NO_INPUT;

  private InputPeeker inputPeeker = InputPeeker.NONE;

  /** Whether exactly one read has followed the last output. */
  private boolean isSecondRead;

  /** The input that the listener has received, but that is still in the socket. */
  private int peekedBytes;

  /** Whether the loop's {@link SendBatch} has output of this socket, which precedes all other. */
  private boolean hasBatchedOutput;

  /** Bytes that the socket did not take. It precedes {@link #queuedFrames}. */
  private @Nullable ByteBuf blockedOutput;

  private final Queue<ByteBuf> queuedFrames = new ArrayDeque<>(0);
  private long queuedFrameBytes;
  private long unsentBytes;

  /** {@code channel} has finished both handshakes and has no unsent output. */
  DirectSocket(Channel channel, Listener listener) {
    this.listener = listener;
    this.isClientConnection = listener.isClientConnection();
    this.channel = channel;
    this.socket = (Socket) ((EpollSocketChannel) channel).fd();
  }

  /** BoringSSL's engine keeps partial records itself, so it leaves no input in the pipeline. */
  static boolean supportsChannel(Channel channel) {
    SslHandler sslHandler = channel.pipeline().get(SslHandler.class);
    return channel instanceof EpollSocketChannel
        && (sslHandler == null || sslHandler.engine() instanceof ReferenceCountedOpenSslEngine);
  }

  static DirectSocket create(Channel channel, Listener listener) {
    SslHandler sslHandler = channel.pipeline().get(SslHandler.class);
    return sslHandler == null
        ? new CleartextSocket(channel, listener)
        : new TlsSocket(channel, listener, (ReferenceCountedOpenSslEngine) sslHandler.engine());
  }

  /** Passes the input of one {@link #receiveBytes} to the listener, and returns its result. */
  abstract int receiveInput(LoopBuffers buffers) throws IOException;

  /**
   * Consumes a part of {@code frames} for one call of {@link #keepUnsentOutput}, and returns
   * whether it was the last.
   */
  abstract boolean sendPart(ByteBuf frames, LoopBuffers buffers) throws IOException;

  /** Continues on the channel's own event loop, where output may be flushed at once. */
  void takeOverChannel() {
    channel.deregister().addListener(unused -> registerWith(channel.eventLoop()));
  }

  /** Called on {@code eventLoop}, after the channel has been deregistered. */
  void registerWith(EventLoop eventLoop) {
    if (!isUsable()) {
      reportFailure(FrameReader.createEndOfInput());
      return;
    }
    var result = ((IoEventLoop) eventLoop).register(this);
    result.addListener(unused -> {
      if (result.isSuccess()) {
        registration = result.getNow();
        updateEvents();
      } else {
        reportFailure(new IOException("cannot register the socket", result.cause()));
      }
    });
  }

  /** Called before the first input. */
  void setInputPeeker(InputPeeker newInputPeeker) {
    inputPeeker = newInputPeeker;
  }

  void setInputPaused(boolean isPaused) {
    if (isPaused != isInputPaused) {
      isInputPaused = isPaused;
      updateEvents();
    }
  }

  @Override
  public long getUnsentBytes() {
    return unsentBytes;
  }

  @Override
  public void queueFrames(ByteBuf frames) {
    if (isStopped) {
      frames.release();
      return;
    }
    boolean isBacklogged = blockedOutput != null || queuedFrameBytes > MAX_UNCOMPACTED_BYTES;
    ByteBuf buffer = isBacklogged ? Sockets.compactBuffer(frames) : frames;
    queuedFrames.add(buffer);
    queuedFrameBytes += Sockets.getAllocatedBytes(buffer) + BUFFER_OVERHEAD_BYTES;
    updateUnsentBytes();
  }

  @Override
  public void flushFrames(@Nullable ByteBuf frames) {
    boolean isConsumed = true;
    try {
      sendQueuedFrames();
      if (frames != null && !sendFrames(frames)) {
        queueFrames(frames);
        isConsumed = false;
      }
      updateUnsentBytes();
    } catch (IOException | RuntimeException | Error e) {
      reportFailure(e);
    }
    if (frames != null && isConsumed) {
      LoopBuffers.getInstance().recycleBuffer(frames);
    }
  }

  @Override
  public void abortConnection() {
    if (hasBatchedOutput) {
      LoopBuffers.getInstance().sendBatch.sendOutputs();
    }
    stopTransfers();
    discardPeekedInputBeforeClose();
    // A deregistered channel does not remove its handlers, which own the engine and a buffer.
    channel.closeFuture().addListener(unused -> removeHandlers());
    Sockets.abortChannel(channel);
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    try {
      if (blockedOutput != null) {
        resumeOutput(blockedOutput);
      }
      if (!((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLOUT)) {
        readInput(LoopBuffers.getInstance());
      }
    } catch (IOException | RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** Called when the event loop stops. */
  @Override
  public void close() {
    reportFailure(new IOException("the event loop has stopped"));
    abortConnection();
  }

  /** The descriptor of a closed socket may already be another file's. */
  final boolean isUsable() {
    return !isStopped && socket.isOpen();
  }

  /**
   * Returns the size of the new input at {@code address}, or -1 at its end. Linux acknowledges two
   * small segments in a packet of its own when a read empties the socket, so the second request
   * without a reply stays there. See journal/decisions/client-packets.md.
   */
  final int receiveBytes(long address) throws IOException {
    discardPeekedInput(address);
    if (isSecondRead) {
      isSecondRead = false;
      int sizeBytes = inputPeeker.peekInput(socket.intValue(), address, MAX_PEEKED_BYTES);
      if (sizeBytes > 0 && sizeBytes < MAX_PEEKED_BYTES) {
        setPeekedBytes(sizeBytes);
        return sizeBytes;
      }
    } else if (isClientConnection && unansweredInputNanos == NO_INPUT) {
      unansweredInputNanos = System.nanoTime();
      isSecondRead = true;
    }
    return socket.recvAddress(address, 0, LoopBuffers.TRANSFER_BYTES);
  }

  private void discardPeekedInput(long address) throws IOException {
    if (peekedBytes > 0) {
      int sizeBytes = socket.recvAddress(address, 0, peekedBytes);
      if (sizeBytes != peekedBytes) {
        throw new IOException("read sizeBytes=" + sizeBytes + " of peekedBytes=" + peekedBytes);
      }
      setPeekedBytes(0);
    }
  }

  /** Closing a socket that has input resets the connection, which drops the unsent output. */
  private void discardPeekedInputBeforeClose() {
    try {
      if (socket.isOpen()) {
        discardPeekedInput(LoopBuffers.getInstance().inputAddress);
      }
    } catch (IOException e) {
      LOG.debug("The connection has already been reset", e);
    }
  }

  /** The socket is readable only once it has further input, or has ended. */
  private void setPeekedBytes(int sizeBytes) throws IOException {
    peekedBytes = sizeBytes;
    socket.setIntOpt(SOL_SOCKET, SO_RCVLOWAT, sizeBytes + 1);
  }

  private void updateEvents() {
    if (registration != null) {
      EpollIoOps events = EpollIoOps.EPOLLERR;
      events = isInputPaused ? events : events.with(EpollIoOps.EPOLLIN);
      registration.submit(blockedOutput == null ? events : events.with(EpollIoOps.EPOLLOUT));
    }
  }

  private void updateUnsentBytes() {
    long sizeBytes =
        queuedFrameBytes + (blockedOutput == null ? 0 : Sockets.getAllocatedBytes(blockedOutput));
    if (sizeBytes != unsentBytes) {
      unsentBytes = sizeBytes;
      listener.recordUnsentBytes(sizeBytes);
    }
  }

  private void stopTransfers() {
    isStopped = true;
    if (registration != null) {
      registration.cancel();
      registration = null;
    }
    if (blockedOutput != null) {
      blockedOutput.release();
      blockedOutput = null;
    }
    queuedFrames.forEach(ByteBuf::release);
    queuedFrames.clear();
    queuedFrameBytes = 0;
    updateUnsentBytes();
  }

  private void removeHandlers() {
    // The pipeline can still be on the stack, if it has just passed a message to the peer.
    channel
        .eventLoop()
        .execute(() -> {
          while (channel.pipeline().first() != null) {
            channel.pipeline().removeFirst();
          }
        });
  }

  private void readInput(LoopBuffers buffers) throws IOException {
    for (int count = 0; count < Sockets.MAX_READS_PER_ITERATION && isUsable(); count++) {
      int sizeBytes = receiveInput(buffers);
      if (sizeBytes < 0) {
        throw FrameReader.createEndOfInput();
      }

      if (sizeBytes < LoopBuffers.TRANSFER_BYTES || isInputPaused) {
        return;
      }
    }
  }

  private void resumeOutput(ByteBuf output) throws IOException {
    ByteBuffer bytes = output.internalNioBuffer(output.readerIndex(), output.readableBytes());
    output.skipBytes(socket.send(bytes, bytes.position(), bytes.limit()));
    if (!output.isReadable()) {
      blockedOutput = null;
      output.release();
      updateEvents();
      sendQueuedFrames();
      updateUnsentBytes();
    }
  }

  private void sendQueuedFrames() throws IOException {
    while (queuedFrameBytes > 0 && sendFrames(queuedFrames.element())) {
      ByteBuf frames = queuedFrames.remove();
      queuedFrameBytes -= Sockets.getAllocatedBytes(frames) + BUFFER_OVERHEAD_BYTES;
      frames.release();
    }
  }

  /** Returns whether all of {@code frames} has been consumed; if not, the output is blocked. */
  private boolean sendFrames(ByteBuf frames) throws IOException {
    LoopBuffers buffers = LoopBuffers.getInstance();
    if (hasBatchedOutput || buffers.sendBatch.isFull()) {
      buffers.sendBatch.sendOutputs();
    }
    if (!isUsable()) {
      throw FrameReader.createEndOfInput();
    }
    restoreDelayedAcknowledgements();
    while (blockedOutput == null) {
      if (sendPart(frames, buffers)) {
        return true;
      }
    }
    return false;
  }

  /**
   * After a client's pause or a gateway's slow reply, Linux would acknowledge the next input in a
   * packet of its own, which costs both machines nearly as much as a request.
   */
  private void restoreDelayedAcknowledgements() throws IOException {
    if (unansweredInputNanos != NO_INPUT) {
      if (System.nanoTime() - unansweredInputNanos >= ACKNOWLEDGEMENT_DELAY_NANOS) {
        socket.setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
      }
      unansweredInputNanos = NO_INPUT;
      isSecondRead = false;
    }
  }

  /** Returns whether {@code output}, the last part of its frames, leaves with the loop's batch. */
  final boolean tryBatchOutput(ByteBuffer output, LoopBuffers buffers) {
    hasBatchedOutput = isClientConnection && buffers.sendBatch.tryAddOutput(this, output);
    return hasBatchedOutput;
  }

  final void sendBatchedOutput(ByteBuffer output) {
    hasBatchedOutput = false;
    try {
      if (isUsable()) {
        int sentBytes = socket.send(output, output.position(), output.limit());
        keepUnsentOutput(output.position(output.position() + sentBytes));
        updateUnsentBytes();
      }
    } catch (IOException | RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** Takes what the socket has left of {@code output}, and sends it before all else. */
  final void keepUnsentOutput(ByteBuffer output) {
    if (output.hasRemaining()) {
      blockedOutput = Sockets.ALLOCATOR.directBuffer(output.remaining()).writeBytes(output);
      updateEvents();
    }
  }

  private void reportFailure(Throwable cause) {
    if (!isStopped) {
      stopTransfers();
      listener.handleFailure(
          cause instanceof SSLException ? TlsHandshake.createFailure(cause) : cause);
    }
  }
}
