package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sealstore.protocol.message.ClientMessage.UploadProgress;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Timing;
import java.io.EOFException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the messages and state changes of one channel to its peer. Frames are decoded in the read
 * buffer; only a frame that spans reads is copied.
 */
final class FrameReader extends ChannelInboundHandlerAdapter
    implements DirectSocket.Listener, Consumer<Message> {
  private final SocketPeer peer;
  private final Channel channel;
  private final boolean isLastHop;

  /** The start of a frame. It grows with the bytes received, not with the size that they claim. */
  private @Nullable ByteBuf partialFrame;

  /** When the partial frame began, or its progress was last reported. */
  private long progressNanos;

  FrameReader(SocketPeer peer, Channel channel) {
    this.peer = peer;
    this.channel = channel;
    this.isLastHop =
        peer.host.getEnvironment().getSelf().nodeId().equals(NetworkHost.CLIENT_NODE_ID);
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
  public void handleFailure(Throwable cause) {
    peer.handleFailure(channel, cause);
  }

  @Override
  public boolean isClientConnection() {
    return peer.isClientConnection();
  }

  @Override
  public void readFrames(ByteBuf input) {
    peer.host.clearEventTime();
    while (input.isReadable() && peer.usesChannel(channel)) {
      if (partialFrame == null && Frames.getMissingBytes(input) <= 0) {
        readFrame(input);
      } else {
        extendPartialFrame(input);
      }
    }
  }

  /** A handler can close the channel, after which its peer may already use the next one. */
  @Override
  public void accept(Message message) {
    if (peer.usesChannel(channel)) {
      peer.receiveMessage(message);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf input = (ByteBuf) bytes;
    try {
      readFrames(input);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    handleFailure(createEndOfInput());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    handleFailure(cause);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }

  private void readFrame(ByteBuf input) {
    Consumer<List<Message>> prefetcher = peer.host.getEnvironment().getPrefetcher();
    if (prefetcher == null) {
      Frames.readFrame(input, peer.getVersion(), isLastHop, this);
      return;
    }
    List<Message> messages = new ArrayList<>();
    Frames.readFrame(input, peer.getVersion(), isLastHop, messages::add);
    if (messages.size() > 1) {
      prefetcher.accept(messages);
    }
    messages.forEach(this);
  }

  private void extendPartialFrame(ByteBuf input) {
    int previousBytes = getBufferBytes();
    if (partialFrame == null) {
      partialFrame = Sockets.ALLOCATOR.directBuffer(2 * input.readableBytes());
      progressNanos = System.nanoTime();
    }
    partialFrame.writeBytes(
        input, Math.min(input.readableBytes(), Frames.getMissingBytes(partialFrame)));
    if (Frames.getMissingBytes(partialFrame) == 0) {
      ByteBuf frame = partialFrame;
      partialFrame = null;
      try {
        readFrame(frame);
      } finally {
        frame.release();
      }
    } else {
      reportProgress();
      peer.recordBufferGrowth(getBufferBytes() - previousBytes);
    }
  }

  private void reportProgress() {
    if (peer instanceof InboundPeer
        && peer.isClientConnection()
        && System.nanoTime() - progressNanos >= Timing.RETRY_INTERVAL_NANOS) {
      progressNanos = System.nanoTime();
      peer.send(new UploadProgress(0));
    }
  }
}
