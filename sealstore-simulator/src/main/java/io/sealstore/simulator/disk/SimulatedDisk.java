package io.sealstore.simulator.disk;

import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.Disk.Task;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.simulator.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * One incarnation's task queues. A task runs at one instant between two delays, so a crash can come
 * before its effect, between its effect and its completion, or {@linkplain #interruptTasks within}.
 */
public final class SimulatedDisk implements Disk {
  private static final int MAX_OPERATIONS_PER_TASK = 6;

  private static final class QueuedTask<T> {
    final Queue queue;
    final Task<T> task;
    final Consumer<T> onCompletion;
    boolean hasStarted;

    QueuedTask(Queue queue, Task<T> task, Consumer<T> onCompletion) {
      this.queue = queue;
      this.task = task;
      this.onCompletion = onCompletion;
    }
  }

  private final SimulatedProcess process;
  private final SimulatedDirectory directory;
  private final LongSupplier delayNanos;
  private final Map<Queue, Deque<QueuedTask<?>>> tasksByQueue = new EnumMap<>(Queue.class);

  private final Map<Queue, Long> addedNanosByQueue = new EnumMap<>(Queue.class);

  public SimulatedDisk(
      SimulatedProcess process, SimulatedDirectory directory, LongSupplier delayNanos) {
    this.process = process;
    this.directory = directory;
    this.delayNanos = delayNanos;
  }

  /** Delays each later task of {@code queue} by {@code addedNanos} more. */
  public void delayQueue(Queue queue, long addedNanos) {
    addedNanosByQueue.put(queue, addedNanos);
  }

  @Override
  public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    Deque<QueuedTask<?>> tasks = tasksByQueue.computeIfAbsent(queue, _ -> new ArrayDeque<>());
    tasks.add(new QueuedTask<>(queue, task, onCompletion));
    if (tasks.size() == 1) {
      startNextTask(tasks);
    }
  }

  /** Runs a random prefix of each queue's next task, as the end of the process would leave it. */
  public void interruptTasks(RandomGenerator random) {
    for (Deque<QueuedTask<?>> tasks : tasksByQueue.values()) {
      QueuedTask<?> next = tasks.peek();
      if (next != null && !next.hasStarted) {
        next.hasStarted = true;
        directory.crashBeforeOperation(random.nextInt(1, MAX_OPERATIONS_PER_TASK), () -> {});
        try {
          var _ = next.task.run(directory);
        } catch (IOException | IncompatibleDiskException _) {
          // The process ends before it can learn of the failure.
        }
        directory.cancelCrash();
      }
    }
  }

  private void startNextTask(Deque<QueuedTask<?>> tasks) {
    if (!tasks.isEmpty()) {
      long addedNanos = addedNanosByQueue.getOrDefault(tasks.getFirst().queue, 0L);
      process.scheduleEvent(
          addedNanos + delayNanos.getAsLong(), () -> runTask(tasks, tasks.getFirst()));
    }
  }

  private <T> void runTask(Deque<QueuedTask<?>> tasks, QueuedTask<T> queued) {
    queued.hasStarted = true;
    try {
      T result = queued.task.run(directory);
      process.scheduleEvent(
          delayNanos.getAsLong(),
          () -> {
            tasks.removeFirst();
            startNextTask(tasks);
            queued.onCompletion.accept(result);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
