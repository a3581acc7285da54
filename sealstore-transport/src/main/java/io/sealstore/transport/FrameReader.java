package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sealstore.protocol.message.Message;
import java.io.EOFException;
import org.jspecify.annotations.Nullable;

/**
 * Passes the messages and state changes of one channel to its peer. Frames are decoded in the read
 * buffer; only a frame that spans reads is copied.
 */
final class FrameReader extends ChannelInboundHandlerAdapter implements TlsSocket.Listener {
  private final SocketPeer peer;

  /** The start of a frame. It grows with the bytes received, not with the size that they claim. */
  private @Nullable ByteBuf partialFrame;

  FrameReader(SocketPeer peer) {
    this.peer = peer;
  }

  int getBufferBytes() {
    return partialFrame == null ? 0 : partialFrame.capacity();
  }

  int getPartialFrameBytes() {
    return partialFrame == null ? 0 : partialFrame.readableBytes();
  }

  static EOFException createEndOfInput() {
    return new EOFException("connection closed by the other end");
  }

  @Override
  public void handleFailure(Channel source, Throwable cause) {
    peer.handleFailure(source, cause);
  }

  @Override
  public void readFrames(Channel source, ByteBuf input) {
    // A handler can close the channel, after which its peer may already use the next one.
    while (input.isReadable() && peer.usesChannel(source)) {
      if (partialFrame == null && Frames.getMissingBytes(input) <= 0) {
        peer.receiveMessage(Frames.readFrame(input, peer.getVersion()));
      } else {
        extendPartialFrame(input);
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf input = (ByteBuf) bytes;
    try {
      readFrames(context.channel(), input);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    peer.handleFailure(context.channel(), createEndOfInput());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    peer.handleFailure(context.channel(), cause);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releasePartialFrame();
  }

  private void extendPartialFrame(ByteBuf input) {
    int previousBytes = getBufferBytes();
    if (partialFrame == null) {
      partialFrame = Sockets.ALLOCATOR.directBuffer(2 * input.readableBytes());
    }
    partialFrame.writeBytes(
        input, Math.min(input.readableBytes(), Frames.getMissingBytes(partialFrame)));
    if (Frames.getMissingBytes(partialFrame) == 0) {
      Message message = Frames.readFrame(partialFrame, peer.getVersion());
      releasePartialFrame();
      peer.receiveMessage(message);
    } else {
      peer.recordBufferGrowth(getBufferBytes() - previousBytes);
    }
  }

  private void releasePartialFrame() {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }
}
