package io.sealstore.transport;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_OVERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.CLOSED;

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
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Moves the bytes of an established connection between its socket, its TLS engine and its peer. The
 * channel's pipeline does the same, but touches dozens of objects per message, each of which is a
 * cache miss on a host with thousands of connections. See journal/measurements/gateway-cost.md.
 */
final class TlsSocket implements EstablishedSocket, EpollIoHandle {
  /** Receives the input of a socket, and the cause of its end. */
  interface Listener {
    /** Keeps no reference to {@code input}. */
    void readFrames(Channel source, ByteBuf input);

    void handleFailure(Channel source, Throwable cause);
  }

  /** The memory of a queued buffer apart from its content. */
  private static final int BUFFER_OVERHEAD_BYTES = 96;

  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  /** Includes a key update or session tickets, which the engine puts before a record. */
  private static final int MAX_RECORD_BYTES = 2 * MAX_RECORD_PLAINTEXT_BYTES;

  private final Listener listener;
  private final Channel channel;
  private final Socket socket;
  private final ReferenceCountedOpenSslEngine engine;
  private @Nullable IoRegistration registration;
  private boolean isInputPaused;
  private boolean isStopped;

  /** Ciphertext that the socket did not take. It precedes {@link #queuedFrames}. */
  private @Nullable ByteBuf blockedOutput;

  private final Queue<ByteBuf> queuedFrames = new ArrayDeque<>(0);
  private long queuedFrameBytes;
  private volatile long unsentBytes;

  /** {@code channel} has finished both handshakes and has no unsent output. */
  TlsSocket(Channel channel, Listener listener) {
    this.listener = listener;
    this.channel = channel;
    this.socket = (Socket) ((EpollSocketChannel) channel).fd();
    this.engine = (ReferenceCountedOpenSslEngine) channel.pipeline().get(SslHandler.class).engine();
  }

  /** BoringSSL's engine keeps partial records itself, so it leaves no input in the pipeline. */
  static boolean supportsChannel(Channel channel) {
    SslHandler sslHandler = channel.pipeline().get(SslHandler.class);
    return sslHandler != null
        && sslHandler.engine() instanceof ReferenceCountedOpenSslEngine
        && channel instanceof EpollSocketChannel;
  }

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

  void setInputPaused(boolean isPaused) {
    if (isPaused != isInputPaused) {
      isInputPaused = isPaused;
      updateEvents();
    }
  }

  /** Any thread may call this. */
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
    queuedFrames.add(frames);
    queuedFrameBytes += frames.writerIndex() + BUFFER_OVERHEAD_BYTES;
    updateUnsentBytes();
  }

  @Override
  public void flushFrames(@Nullable ByteBuf frames) {
    boolean isConsumed = true;
    try {
      sendQueuedFrames();
      if (frames != null && !sendFrames(frames)) {
        // The limits count content, which can be a small part of a recycled buffer.
        queueFrames(frames.capacity(frames.writerIndex()));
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
    stopTransfers();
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
  private boolean isUsable() {
    return !isStopped && socket.isOpen();
  }

  private void updateEvents() {
    if (registration != null) {
      EpollIoOps events = EpollIoOps.EPOLLERR;
      events = isInputPaused ? events : events.with(EpollIoOps.EPOLLIN);
      registration.submit(blockedOutput == null ? events : events.with(EpollIoOps.EPOLLOUT));
    }
  }

  private void updateUnsentBytes() {
    long sizeBytes = queuedFrameBytes + (blockedOutput == null ? 0 : blockedOutput.capacity());
    if (sizeBytes != unsentBytes) {
      unsentBytes = sizeBytes;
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
      int sizeBytes = socket.recvAddress(buffers.inputAddress, 0, LoopBuffers.TRANSFER_BYTES);
      if (sizeBytes < 0) {
        throw FrameReader.createEndOfInput();
      }
      decryptInput(buffers.input.clear().limit(sizeBytes), buffers.plaintext);
      if (sizeBytes < LoopBuffers.TRANSFER_BYTES || isInputPaused) {
        return;
      }
    }
  }

  private void decryptInput(ByteBuffer input, ByteBuf plaintext) throws IOException {
    boolean hasInput = input.hasRemaining();
    while (hasInput) {
      ByteBuffer destination = plaintext.internalNioBuffer(0, plaintext.capacity());
      SSLEngineResult result =
          engine.unwrap(new ByteBuffer[] {input}, new ByteBuffer[] {destination});
      if (result.bytesProduced() > 0) {
        listener.readFrames(channel, plaintext.setIndex(0, result.bytesProduced()));
      }
      if (result.getStatus() == CLOSED) {
        throw FrameReader.createEndOfInput();
      }
      if (result.getHandshakeStatus() == NEED_WRAP) {
        // The engine has a message of its own. After an alert, it throws the alert's cause.
        flushFrames(LoopBuffers.getInstance().allocateBuffer(0));
      }
      hasInput = isUsable() && (input.hasRemaining() || result.getStatus() == BUFFER_OVERFLOW);
      if (hasInput) {
        checkProgress(result);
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
      queuedFrameBytes -= frames.writerIndex() + BUFFER_OVERHEAD_BYTES;
      frames.release();
    }
  }

  /** Returns whether all of {@code frames} has been consumed; if not, the output is blocked. */
  private boolean sendFrames(ByteBuf frames) throws IOException {
    if (!isUsable()) {
      throw FrameReader.createEndOfInput();
    }
    LoopBuffers buffers = LoopBuffers.getInstance();
    while (blockedOutput == null) {
      boolean isComplete = encryptFrames(frames, buffers.output.clear());
      sendOutput(buffers.output.flip(), buffers.outputAddress);
      if (isComplete) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if {@code output} must be sent before the rest is encrypted. */
  private boolean encryptFrames(ByteBuf frames, ByteBuffer output) throws SSLException {
    while (output.remaining() >= MAX_RECORD_BYTES) {
      // The engine reserves space for the overhead of only one record.
      int sizeBytes = Math.min(frames.readableBytes(), MAX_RECORD_PLAINTEXT_BYTES);
      ByteBuffer source = frames.internalNioBuffer(frames.readerIndex(), sizeBytes);
      SSLEngineResult result = engine.wrap(new ByteBuffer[] {source}, 0, 1, output);
      frames.skipBytes(result.bytesConsumed());
      if (result.bytesConsumed() == 0 && result.bytesProduced() > 0) {
        return false; // If this message of the engine is an alert, the next call throws.
      }
      if (!frames.isReadable()) {
        return true;
      }
      checkProgress(result);
    }
    return false;
  }

  private void sendOutput(ByteBuffer output, long address) throws IOException {
    output.position(socket.sendAddress(address, 0, output.limit()));
    if (output.hasRemaining()) {
      blockedOutput = Sockets.ALLOCATOR.directBuffer(output.remaining()).writeBytes(output);
      updateEvents();
    }
  }

  private void reportFailure(Throwable cause) {
    if (!isStopped) {
      stopTransfers();
      listener.handleFailure(
          channel, cause instanceof SSLException ? TlsHandshake.createFailure(cause) : cause);
    }
  }

  private static void checkProgress(SSLEngineResult result) throws SSLException {
    if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
      throw new SSLException("the engine made no progress, with status=" + result.getStatus());
    }
  }
}
