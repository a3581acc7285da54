package io.sealstore.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks of one event loop on another, in order. The source publishes them together, so
 * that they share a lock and a wake-up. The target runs one batch per iteration: its own queue runs
 * until it is empty, so a steady source would starve timers, sockets and flushes.
 */
final class TaskHandoff implements Executor {
  private static final Logger LOG = LoggerFactory.getLogger(TaskHandoff.class);

  /** About a millisecond of socket calls, so both loops work at once during a long iteration. */
  private static final int MAX_UNPUBLISHED_COUNT = 128;

  private final SingleThreadEventLoop sourceLoop;
  private final SingleThreadEventLoop targetLoop;
  private final Consumer<Throwable> onFailure;

  // Of the source's thread.
  private final List<Runnable> unpublishedTasks = new ArrayList<>();
  private boolean isPublicationScheduled;

  // Guarded by this.
  private List<Runnable> tasks = new ArrayList<>();
  private boolean isBatchScheduled;

  /** {@code onFailure} gets what a task throws, on the target. The later tasks still run. */
  TaskHandoff(EventLoop sourceLoop, EventLoop targetLoop, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    this.sourceLoop = (SingleThreadEventLoop) sourceLoop;
    this.targetLoop = (SingleThreadEventLoop) targetLoop;
  }

  /** Called on the source. {@code task} is dropped if the target has stopped. */
  @Override
  public void execute(Runnable task) {
    unpublishedTasks.add(task);
    if (unpublishedTasks.size() >= MAX_UNPUBLISHED_COUNT || sourceLoop.isShuttingDown()) {
      publishTasks();
    } else if (!isPublicationScheduled) {
      isPublicationScheduled = true;
      sourceLoop.executeAfterEventLoopIteration(() -> {
        isPublicationScheduled = false;
        publishTasks();
      });
    }
  }

  /** Called on the source, so that the tasks do not wait for the end of its iteration. */
  void publishTasks() {
    if (unpublishedTasks.isEmpty()) {
      return;
    }
    boolean wasScheduled;
    synchronized (this) {
      tasks.addAll(unpublishedTasks);
      wasScheduled = isBatchScheduled;
      isBatchScheduled = true;
    }
    unpublishedTasks.clear();
    if (!wasScheduled) {
      scheduleBatch();
    }
  }

  private void scheduleBatch() {
    try {
      targetLoop.execute(this::runBatch);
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
    LoopBuffers.getInstance().sendBatch.runWrites(() -> batch.forEach(this::runTask));
    if (!targetLoop.isShutdown()) {
      targetLoop.executeAfterEventLoopIteration(this::finishBatch);
    }
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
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
