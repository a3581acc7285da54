package io.sealstore.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link DirectSocket} on an {@link IoThread}, so that the host's loop only encodes and
 * decodes frames. For a small message, neither thread writes to an object that the other one reads.
 * See journal/decisions/gateway-socket-thread.md.
 */
final class OffloadedSocket implements EstablishedSocket {
  /**
   * Up to this size, bytes change threads in a new array. Those of a batch are adjacent, whereas a
   * pooled buffer costs several cache misses.
   */
  static final int MAX_ARRAY_BYTES = 1024;

  private final IoThread ioThread;
  private final DirectSocket socket;

  /** Of all output so far, except arrays, which are small and leave with the next batch. */
  private long submittedBytes;

  // Only the I/O thread writes these.
  private volatile long receivedBytes;
  private volatile long socketUnsentBytes;

  /** Until it is deregistered, the channel can close the descriptor under the I/O thread. */
  private @Nullable List<Runnable> heldTasks = new ArrayList<>();

  OffloadedSocket(Channel channel, FrameReader frameReader, IoThread ioThread) {
    this.ioThread = ioThread;
    this.socket = new OffloadedInput(channel, frameReader, ioThread, this).socket;
  }

  void takeOverChannel(Channel channel) {
    submitTask(() -> socket.registerWith(ioThread.eventLoop));
    List<Runnable> tasks = requireNonNull(heldTasks);
    channel
        .deregister()
        .addListener(unused -> {
          heldTasks = null;
          tasks.forEach(this::submitTask);
        });
  }

  @Override
  public long getUnsentBytes() {
    return submittedBytes - receivedBytes + socketUnsentBytes;
  }

  @Override
  public void queueFrames(ByteBuf frames) {
    submitOutput(frames.readableBytes(), () -> socket.queueFrames(frames));
  }

  @Override
  public void flushFrames(@Nullable ByteBuf frames) {
    DirectSocket target = socket;
    if (frames == null) {
      submitTask(() -> target.flushFrames(null));
    } else if (frames.readableBytes() <= MAX_ARRAY_BYTES) {
      byte[] bytes = ByteBufUtil.getBytes(frames);
      LoopBuffers.getInstance().recycleBuffer(frames);
      submitTask(() -> target.flushFrames(LoopBuffers.getInstance().copyArray(bytes)));
    } else {
      submitOutput(frames.readableBytes(), () -> target.flushFrames(frames));
    }
  }

  @Override
  public void abortConnection() {
    submitTask(socket::abortConnection);
  }

  /** Called on the I/O thread. */
  void recordUnsentBytes(long sizeBytes) {
    socketUnsentBytes = sizeBytes;
  }

  private void submitOutput(int sizeBytes, Runnable task) {
    submittedBytes += sizeBytes;
    long totalBytes = submittedBytes;
    submitTask(() -> {
      task.run();
      receivedBytes = totalBytes;
    });
  }

  private void submitTask(Runnable task) {
    if (heldTasks == null) {
      ioThread.ioExecutor.execute(task);
    } else {
      heldTasks.add(task);
    }
  }
}
