package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;

/** Passes the input of a socket from its {@link IoThread} to the host's loop. */
final class OffloadedInput implements DirectSocket.Listener {
  /** Beyond this, input waits in the socket, so a slow host still slows its senders. */
  private static final int MAX_UNDELIVERED_BYTES = 1 << 20;

  /** The memory of a task and an array, apart from the content. */
  private static final int TASK_OVERHEAD_BYTES = 64;

  final DirectSocket socket;

  private final IoThread ioThread;
  private final FrameReader frameReader;
  private final OffloadedSocket output;

  // Of the I/O thread.
  private int undeliveredBytes;
  private int unaccountedBytes;

  OffloadedInput(
      Channel channel, FrameReader frameReader, IoThread ioThread, OffloadedSocket output) {
    this.ioThread = ioThread;
    this.frameReader = frameReader;
    this.output = output;
    this.socket = DirectSocket.create(channel, this);
    socket.setInputPeeker(ioThread.inputPeeker);
  }

  @Override
  public void readFrames(ByteBuf input) {
    // The tasks do not refer to this object, whose cache line stays with the I/O thread.
    FrameReader reader = frameReader;
    int sizeBytes = input.readableBytes();
    if (sizeBytes <= OffloadedSocket.MAX_ARRAY_BYTES) {
      byte[] bytes = ByteBufUtil.getBytes(input);
      ioThread.hostExecutor.execute(
          () -> deliverInput(reader, LoopBuffers.getInstance().copyArray(bytes)));
    } else {
      ByteBuf copy = LoopBuffers.getInstance().allocateBuffer(sizeBytes).writeBytes(input);
      sizeBytes = copy.capacity();
      ioThread.hostExecutor.execute(() -> deliverInput(reader, copy));
    }
    recordInput(sizeBytes + TASK_OVERHEAD_BYTES);
  }

  @Override
  public void handleFailure(Throwable cause) {
    ioThread.hostExecutor.execute(() -> frameReader.handleFailure(cause));
  }

  @Override
  public boolean isClientConnection() {
    return frameReader.isClientConnection();
  }

  @Override
  public void recordUnsentBytes(long sizeBytes) {
    output.recordUnsentBytes(sizeBytes);
  }

  private static void deliverInput(FrameReader reader, ByteBuf input) {
    try {
      reader.readFrames(input);
    } catch (RuntimeException | Error e) {
      reader.handleFailure(e);
    }
    LoopBuffers.getInstance().recycleBuffer(input);
  }

  private void recordInput(int sizeBytes) {
    ioThread.recordInput(sizeBytes);
    unaccountedBytes += sizeBytes;
    if (unaccountedBytes >= IoThread.ACCOUNTING_UNIT_BYTES) {
      int unitBytes = unaccountedBytes;
      unaccountedBytes = 0;
      addUndeliveredBytes(unitBytes);
      ioThread.hostExecutor.execute(
          () -> ioThread.ioExecutor.execute(() -> addUndeliveredBytes(-unitBytes)));
    }
  }

  private void addUndeliveredBytes(int sizeBytes) {
    undeliveredBytes += sizeBytes;
    socket.setInputPaused(undeliveredBytes >= MAX_UNDELIVERED_BYTES);
  }
}
