package io.sealstore.transport;

import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_OVERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.CLOSED;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/** Encrypts with BoringSSL's engine, which the channel's handshake has set up. */
final class TlsSocket extends DirectSocket {
  private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

  /** Includes a key update or session tickets, which the engine puts before a record. */
  private static final int MAX_RECORD_BYTES = 2 * MAX_RECORD_PLAINTEXT_BYTES;

  private final ReferenceCountedOpenSslEngine engine;

  TlsSocket(Channel channel, Listener listener, ReferenceCountedOpenSslEngine engine) {
    super(channel, listener);
    this.engine = engine;
  }

  @Override
  int receiveInput(LoopBuffers buffers) throws IOException {
    int sizeBytes = receiveBytes(buffers.inputAddress);
    if (sizeBytes > 0) {
      decryptInput(buffers.input.clear().limit(sizeBytes), buffers.plaintext);
    }
    return sizeBytes;
  }

  @Override
  boolean sendPart(ByteBuf frames, LoopBuffers buffers) throws IOException {
    ByteBuffer output = buffers.output;
    boolean isComplete = encryptFrames(frames, output.clear());
    output.flip();
    if (!(isComplete && tryBatchOutput(output, buffers))) {
      int sentBytes = socket.sendAddress(buffers.outputAddress, 0, output.limit());
      keepUnsentOutput(output.position(sentBytes));
    }
    return isComplete;
  }

  private void decryptInput(ByteBuffer input, ByteBuf plaintext) throws IOException {
    boolean hasInput = input.hasRemaining();
    while (hasInput) {
      ByteBuffer destination = plaintext.internalNioBuffer(0, plaintext.capacity());
      SSLEngineResult result =
          engine.unwrap(new ByteBuffer[] {input}, new ByteBuffer[] {destination});
      if (result.bytesProduced() > 0) {
        listener.readFrames(plaintext.setIndex(0, result.bytesProduced()));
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

  private static void checkProgress(SSLEngineResult result) throws SSLException {
    if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
      throw new SSLException("the engine made no progress, with status=" + result.getStatus());
    }
  }
}
