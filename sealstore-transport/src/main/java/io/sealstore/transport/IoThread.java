package io.sealstore.transport;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;

/** A host's second event loop, and the queues to and from it. */
record IoThread(EventLoop eventLoop, Executor ioExecutor, Executor hostExecutor) {
  IoThread(EventLoop eventLoop, EventLoop hostLoop) {
    this(eventLoop, new TaskHandoff(eventLoop), new TaskHandoff(hostLoop));
  }

  /** Runs {@code task} on the host's loop once the I/O thread has run its earlier tasks. */
  void runAfterPendingTasks(Runnable task) {
    ioExecutor.execute(() -> hostExecutor.execute(task));
  }
}
