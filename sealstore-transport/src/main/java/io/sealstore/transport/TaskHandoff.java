package io.sealstore.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks from another thread in order, one batch per iteration of an event loop. The loop's own
 * queue runs until it is empty, so a steady producer would starve timers, sockets and flushes.
 */
final class TaskHandoff implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(TaskHandoff.class);

  private final SingleThreadEventLoop eventLoop;
  private List<Runnable> tasks = new ArrayList<>();
  private boolean isBatchScheduled;

  TaskHandoff(EventLoop eventLoop) {
    this.eventLoop = (SingleThreadEventLoop) eventLoop;
  }

  /** {@code task} must not throw. It is dropped if the event loop has stopped. */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (isBatchScheduled) {
        return;
      }
      isBatchScheduled = true;
    }
    scheduleBatch();
  }

  private void scheduleBatch() {
    try {
      eventLoop.execute(this::runBatch);
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropping the tasks for a stopped event loop", e);
    }
  }

  private void runBatch() {
    List<Runnable> batch;
    synchronized (this) {
      batch = tasks;
      tasks = new ArrayList<>();
    }
    batch.forEach(Runnable::run);
    if (!eventLoop.isShutdown()) {
      eventLoop.executeAfterEventLoopIteration(this::finishBatch);
    }
  }

  private void finishBatch() {
    synchronized (this) {
      if (tasks.isEmpty()) {
        isBatchScheduled = false;
        return;
      }
    }
    scheduleBatch();
  }
}
