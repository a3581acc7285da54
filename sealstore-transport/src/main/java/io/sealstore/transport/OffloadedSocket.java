package io.sealstore.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link DirectSocket} on an {@link IoThread}, so that the host's loop only encodes and
 * decodes frames. The listener's methods run on the I/O thread, and the others on the host's loop.
 */
final class OffloadedSocket implements EstablishedSocket, DirectSocket.Listener {
  /** Beyond this, input waits in the socket, so a slow host still slows its senders. */
  static final int MAX_UNDELIVERED_BYTES = 1 << 20;

  private final IoThread ioThread;
  private final FrameReader frameReader;
  private final DirectSocket socket;
  private final AtomicLong undeliveredBytes = new AtomicLong();

  /** The output on its way to {@link #socket}. */
  private final AtomicLong submittedBytes = new AtomicLong();

  /** Until it is deregistered, the channel can close the descriptor under the I/O thread. */
  private @Nullable List<Runnable> heldTasks = new ArrayList<>();

  OffloadedSocket(Channel channel, FrameReader frameReader, IoThread ioThread) {
    this.ioThread = ioThread;
    this.frameReader = frameReader;
    this.socket = DirectSocket.create(channel, this);
  }

  void takeOverChannel(Channel channel) {
    submitTask(() -> socket.registerWith(ioThread.eventLoop()));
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
    return submittedBytes.get() + socket.getUnsentBytes();
  }

  @Override
  public void queueFrames(ByteBuf frames) {
    submitOutput(frames.readableBytes(), () -> socket.queueFrames(frames));
  }

  @Override
  public void flushFrames(@Nullable ByteBuf frames) {
    submitOutput(frames == null ? 0 : frames.readableBytes(), () -> socket.flushFrames(frames));
  }

  @Override
  public void abortConnection() {
    submitTask(socket::abortConnection);
  }

  @Override
  public void readFrames(ByteBuf input) {
    ByteBuf copy = LoopBuffers.getInstance().allocateBuffer(input.readableBytes());
    copy.writeBytes(input);
    ioThread.reserveInput(copy.capacity());
    boolean isFull = undeliveredBytes.addAndGet(copy.capacity()) >= MAX_UNDELIVERED_BYTES;
    ioThread.hostExecutor().execute(() -> deliverInput(copy, isFull));
    socket.setInputPaused(isFull);
  }

  @Override
  public void handleFailure(Throwable cause) {
    ioThread.hostExecutor().execute(() -> frameReader.handleFailure(cause));
  }

  private void deliverInput(ByteBuf input, boolean hasPausedInput) {
    try {
      frameReader.readFrames(input);
    } catch (RuntimeException | Error e) {
      frameReader.handleFailure(e);
    }
    undeliveredBytes.addAndGet(-input.capacity());
    ioThread.inputBudget().release(input.capacity());
    LoopBuffers.getInstance().recycleBuffer(input);
    if (hasPausedInput) {
      submitTask(() -> socket.setInputPaused(undeliveredBytes.get() >= MAX_UNDELIVERED_BYTES));
    }
  }

  private void submitOutput(int sizeBytes, Runnable task) {
    submittedBytes.addAndGet(sizeBytes);
    submitTask(() -> {
      task.run();
      submittedBytes.addAndGet(-sizeBytes);
    });
  }

  private void submitTask(Runnable task) {
    if (heldTasks == null) {
      ioThread.ioExecutor().execute(task);
    } else {
      heldTasks.add(task);
    }
  }
}
