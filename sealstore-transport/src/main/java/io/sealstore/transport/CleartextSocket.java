package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A connection without TLS, whose frames need no copy. */
final class CleartextSocket extends DirectSocket {
  CleartextSocket(Channel channel, Listener listener) {
    super(channel, listener);
  }

  @Override
  int receiveInput(LoopBuffers buffers) throws IOException {
    ByteBuf input = buffers.plaintext;
    ByteBuffer bytes = input.internalNioBuffer(0, LoopBuffers.TRANSFER_BYTES);
    int sizeBytes = receiveBytes(Buffer.memoryAddress(bytes) + bytes.position());
    if (sizeBytes > 0) {
      listener.readFrames(input.setIndex(0, sizeBytes));
    }
    return sizeBytes;
  }

  @Override
  boolean sendPart(ByteBuf frames, LoopBuffers buffers) throws IOException {
    int sizeBytes = Math.min(frames.readableBytes(), LoopBuffers.TRANSFER_BYTES);
    ByteBuffer output = frames.internalNioBuffer(frames.readerIndex(), sizeBytes);
    int sentBytes = socket.send(output, output.position(), output.limit());
    keepUnsentOutput(output.position(output.position() + sentBytes));
    return !frames.skipBytes(sizeBytes).isReadable();
  }
}
