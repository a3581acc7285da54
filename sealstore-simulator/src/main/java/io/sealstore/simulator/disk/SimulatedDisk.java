package io.sealstore.simulator.disk;

import io.sealstore.log.disk.Disk;
import io.sealstore.simulator.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One incarnation's task queues. A task runs at one instant between two delays, so a crash can come
 * before its effect or between its effect and its completion.
 */
public final class SimulatedDisk implements Disk {
  private final SimulatedProcess process;
  private final SimulatedDirectory directory;
  private final LongSupplier delayNanos;
  private final Map<Queue, Deque<Runnable>> tasksByQueue = new EnumMap<>(Queue.class);

  public SimulatedDisk(
      SimulatedProcess process, SimulatedDirectory directory, LongSupplier delayNanos) {
    this.process = process;
    this.directory = directory;
    this.delayNanos = delayNanos;
  }

  @Override
  public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    Deque<Runnable> tasks = tasksByQueue.computeIfAbsent(queue, _ -> new ArrayDeque<>());
    tasks.add(() -> runTask(tasks, task, onCompletion));
    if (tasks.size() == 1) {
      startNextTask(tasks);
    }
  }

  private void startNextTask(Deque<Runnable> tasks) {
    if (!tasks.isEmpty()) {
      process.scheduleEvent(delayNanos.getAsLong(), tasks.getFirst());
    }
  }

  private <T> void runTask(Deque<Runnable> tasks, Task<T> task, Consumer<T> onCompletion) {
    try {
      T result = task.run(directory);
      process.scheduleEvent(
          delayNanos.getAsLong(),
          () -> {
            tasks.removeFirst();
            startNextTask(tasks);
            onCompletion.accept(result);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
