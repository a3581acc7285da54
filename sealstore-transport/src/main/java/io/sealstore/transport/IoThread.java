package io.sealstore.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** A further event loop of a host, and the queues to and from it. */
final class IoThread {
  /**
   * The thread waits while the host has this much of its input left, because a limit for each
   * socket would be multiplied by thousands of clients. The host never waits for the thread.
   */
  static final int MAX_UNDELIVERED_BYTES = 32 << 20;

  /** Input is accounted in units of at least this size, so the threads rarely share a counter. */
  static final int ACCOUNTING_UNIT_BYTES = 64 << 10;

  final EventLoop eventLoop;
  final TaskHandoff ioExecutor;
  final TaskHandoff hostExecutor;
  final InputPeeker inputPeeker;

  private final Semaphore inputBudget = new Semaphore(MAX_UNDELIVERED_BYTES);
  private int unaccountedBytes;

  // The host starts a probe, and this thread ends it.
  private long probeStartNanos;
  private volatile boolean isProbeQueued;
  private volatile long lastQueueNanos;

  IoThread(
      EventLoop eventLoop,
      EventLoop hostLoop,
      InputPeeker inputPeeker,
      Consumer<Throwable> onFailure) {
    this.inputPeeker = inputPeeker;
    this.eventLoop = eventLoop;
    this.ioExecutor = new TaskHandoff(hostLoop, eventLoop, onFailure);
    this.hostExecutor = new TaskHandoff(eventLoop, hostLoop, onFailure);
  }

  /** Called on the host. Returns how long its latest probe has waited for this thread. */
  long measureQueueNanos() {
    long nowNanos = System.nanoTime();
    if (isProbeQueued) {
      return Math.max(lastQueueNanos, nowNanos - probeStartNanos);
    }
    isProbeQueued = true;
    probeStartNanos = nowNanos;
    long queueNanos = lastQueueNanos;
    ioExecutor.execute(() -> {
      lastQueueNanos = System.nanoTime() - nowNanos;
      isProbeQueued = false;
    });
    return queueNanos;
  }

  /** Called on this thread, after it has passed {@code sizeBytes} of input to the host. */
  void recordInput(int sizeBytes) {
    unaccountedBytes += sizeBytes;
    if (unaccountedBytes < ACCOUNTING_UNIT_BYTES) {
      return;
    }
    int unitBytes = unaccountedBytes;
    unaccountedBytes = 0;
    if (!inputBudget.tryAcquire(unitBytes)) {
      // The host frees only what has been published to it.
      hostExecutor.publishTasks();
      inputBudget.acquireUninterruptibly(unitBytes);
    }
    hostExecutor.execute(() -> inputBudget.release(unitBytes));
  }
}
