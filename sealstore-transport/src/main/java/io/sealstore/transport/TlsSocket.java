package io.sealstore.transport;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_OVERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.CLOSED;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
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
 * cache miss on a host with thousands of connections. See journal/socket-io.md.
 */
final class TlsSocket implements EpollIoHandle {
  /** The memory of a queued buffer apart from its content. */
  private static final int BUFFER_OVERHEAD_BYTES = 96;

  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  /** Includes a key update or session tickets, which the engine puts before a record. */
  private static final int MAX_RECORD_BYTES = 2 * MAX_RECORD_PLAINTEXT_BYTES;

  private static final EpollIoOps READ_EVENTS = EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLERR);
  private static final EpollIoOps READ_AND_WRITE_EVENTS = READ_EVENTS.with(EpollIoOps.EPOLLOUT);

  private final LoopBuffers buffers = LoopBuffers.getInstance();
  private final SocketPeer peer;
  private final FrameReader frameReader;
  private final EpollSocketChannel channel;
  private final Socket socket;
  private final ReferenceCountedOpenSslEngine engine;
  private @Nullable IoRegistration registration;

  /** Ciphertext that the socket did not take. It precedes {@link #queuedFrames}. */
  private @Nullable ByteBuf blockedOutput;

  private final Queue<ByteBuf> queuedFrames = new ArrayDeque<>(0);
  private long queuedFrameBytes;

  private TlsSocket(
      SocketPeer peer,
      FrameReader frameReader,
      EpollSocketChannel channel,
      ReferenceCountedOpenSslEngine engine) {
    this.peer = peer;
    this.frameReader = frameReader;
    this.channel = channel;
    this.socket = (Socket) channel.fd();
    this.engine = engine;
  }

  /**
   * Takes over the I/O of {@code channel}, which has finished both handshakes and has no unsent
   * output. Returns null unless it uses epoll and BoringSSL, whose engine keeps partial records
   * itself and so leaves no input in the pipeline.
   */
  static @Nullable TlsSocket takeOverChannel(
      Channel channel, SocketPeer peer, FrameReader frameReader) {
    SslHandler sslHandler = channel.pipeline().get(SslHandler.class);
    if (sslHandler != null
        && sslHandler.engine() instanceof ReferenceCountedOpenSslEngine engine
        && channel instanceof EpollSocketChannel epollChannel) {
      var tlsSocket = new TlsSocket(peer, frameReader, epollChannel, engine);
      channel.deregister().addListener(unused -> tlsSocket.registerSocket());
      return tlsSocket;
    }
    return null;
  }

  long getUnsentBytes() {
    return queuedFrameBytes + (blockedOutput == null ? 0 : blockedOutput.capacity());
  }

  /** Takes ownership of {@code frames}, and sends nothing before the next flush. */
  void queueFrames(ByteBuf frames) {
    queuedFrames.add(frames);
    queuedFrameBytes += frames.writerIndex() + BUFFER_OVERHEAD_BYTES;
  }

  /** Takes ownership of {@code frames}, and sends them after the queued ones. */
  void flushFrames(@Nullable ByteBuf frames) {
    try {
      sendQueuedFrames();
      if (frames != null && sendFrames(frames)) {
        buffers.recycleBuffer(frames);
        return;
      }
    } catch (IOException | RuntimeException | Error e) {
      if (frames != null) {
        frames.release();
      }
      reportFailure(e);
      return;
    }
    if (frames != null) {
      // The limits count content, which can be a small part of a recycled buffer.
      queueFrames(frames.capacity(frames.writerIndex()));
    }
  }

  /** Drops the unsent output. The caller then closes the channel. */
  void releaseResources() {
    if (registration != null) {
      registration.cancel();
    }
    if (blockedOutput != null) {
      blockedOutput.release();
      blockedOutput = null;
    }
    queuedFrames.forEach(ByteBuf::release);
    queuedFrames.clear();
    queuedFrameBytes = 0;
    // A deregistered channel does not remove its handlers, which own the engine and a buffer.
    channel.closeFuture().addListener(unused -> removeHandlers());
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
        readInput();
      }
    } catch (IOException | RuntimeException | Error e) {
      reportFailure(e);
    }
  }

  /** Called when the event loop stops. */
  @Override
  public void close() {
    reportFailure(new IOException("the event loop has stopped"));
  }

  private void registerSocket() {
    if (!socket.isOpen()) {
      reportFailure(FrameReader.createEndOfInput());
      return;
    }
    var result = ((IoEventLoop) channel.eventLoop()).register(this);
    result.addListener(unused -> {
      if (result.isSuccess()) {
        registration = result.getNow();
        updateEvents();
      } else {
        reportFailure(new IOException("cannot register the socket", result.cause()));
      }
    });
  }

  private void updateEvents() {
    if (registration != null) {
      registration.submit(blockedOutput == null ? READ_EVENTS : READ_AND_WRITE_EVENTS);
    }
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

  private void readInput() throws IOException {
    // A message handler can close the socket, after which its descriptor may be another one's.
    for (int count = 0; count < Sockets.MAX_READS_PER_ITERATION && socket.isOpen(); count++) {
      int sizeBytes = socket.recvAddress(buffers.inputAddress, 0, LoopBuffers.TRANSFER_BYTES);
      if (sizeBytes < 0) {
        throw FrameReader.createEndOfInput();
      }
      decryptInput(buffers.input.clear().limit(sizeBytes));
      if (sizeBytes < LoopBuffers.TRANSFER_BYTES) {
        return;
      }
    }
  }

  private void decryptInput(ByteBuffer input) throws IOException {
    ByteBuf plaintext = buffers.plaintext;
    boolean hasInput = input.hasRemaining();
    while (hasInput) {
      ByteBuffer destination = plaintext.internalNioBuffer(0, plaintext.capacity());
      SSLEngineResult result =
          engine.unwrap(new ByteBuffer[] {input}, new ByteBuffer[] {destination});
      frameReader.readFrames(channel, plaintext.setIndex(0, result.bytesProduced()));
      if (!socket.isOpen()) {
        return;
      }
      if (result.getStatus() == CLOSED) {
        throw FrameReader.createEndOfInput();
      }
      if (result.getHandshakeStatus() == NEED_WRAP) {
        // The engine has a message of its own. After an alert, it throws the alert's cause.
        flushFrames(buffers.allocateBuffer(0));
      }
      hasInput = socket.isOpen() && (input.hasRemaining() || result.getStatus() == BUFFER_OVERFLOW);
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
    while (blockedOutput == null) {
      boolean isComplete = encryptFrames(frames, buffers.output.clear());
      sendOutput(buffers.output.flip());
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

  private void sendOutput(ByteBuffer output) throws IOException {
    if (!socket.isOpen()) {
      throw FrameReader.createEndOfInput();
    }
    output.position(socket.sendAddress(buffers.outputAddress, 0, output.limit()));
    if (output.hasRemaining()) {
      blockedOutput = Sockets.ALLOCATOR.directBuffer(output.remaining()).writeBytes(output);
      updateEvents();
    }
  }

  private void reportFailure(Throwable cause) {
    peer.handleFailure(
        channel, cause instanceof SSLException ? TlsHandshake.createFailure(cause) : cause);
  }

  private static void checkProgress(SSLEngineResult result) throws SSLException {
    if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
      throw new SSLException("the engine made no progress, with status=" + result.getStatus());
    }
  }
}
