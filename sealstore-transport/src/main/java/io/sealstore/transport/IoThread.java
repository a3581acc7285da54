package io.sealstore.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Semaphore;

/**
 * A further event loop of a host, and the queues to and from it.
 *
 * @param inputBudget the bytes that the thread may still pass to the host. It waits for them,
 *     because a limit for each socket would be multiplied by thousands of clients. The host never
 *     waits for the thread.
 */
record IoThread(
    EventLoop eventLoop, TaskHandoff ioExecutor, TaskHandoff hostExecutor, Semaphore inputBudget) {
  static final int MAX_UNDELIVERED_BYTES = 32 << 20;

  IoThread(EventLoop eventLoop, EventLoop hostLoop) {
    this(
        eventLoop,
        new TaskHandoff(hostLoop, eventLoop),
        new TaskHandoff(eventLoop, hostLoop),
        new Semaphore(MAX_UNDELIVERED_BYTES));
  }

  /** Called on this thread. The host frees only what has been published to it. */
  void reserveInput(int sizeBytes) {
    if (!inputBudget.tryAcquire(sizeBytes)) {
      hostExecutor.publishTasks();
      inputBudget.acquireUninterruptibly(sizeBytes);
    }
  }
}
