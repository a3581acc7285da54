package io.sealstore.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads that do the system calls and the encryption of a host's connections, if it has any.
 */
final class IoThreads {
  private final EventLoop hostLoop;
  private final Consumer<Throwable> onFailure;
  private final List<IoThread> threads = new ArrayList<>();
  private @Nullable IoThread nodeThread;
  private List<IoThread> clientThreads = List.of();
  private int minConnectionCount;
  private int nextClientIndex;

  /** A thread starts with its first task, so it gets none before it has a socket. */
  private boolean hasOffloadedClient;

  /** Any thread may call {@code onFailure}, with the exception of a task. */
  IoThreads(EventLoop hostLoop, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    this.hostLoop = hostLoop;
  }

  void setNodeLoop(EventLoop loop) {
    nodeThread = addThread(loop, InputPeeker.NONE);
  }

  void setClientLoops(List<EventLoop> loops, int newMinConnectionCount, InputPeeker inputPeeker) {
    clientThreads = loops.stream().map(loop -> addThread(loop, inputPeeker)).toList();
    minConnectionCount = newMinConnectionCount;
  }

  /** Returns the thread of a new connection, or null for the host's own loop. */
  @Nullable IoThread selectThread(boolean isClientConnection, int connectionCount) {
    if (!isClientConnection) {
      return nodeThread;
    }
    if (clientThreads.isEmpty() || connectionCount < minConnectionCount) {
      return null;
    }
    hasOffloadedClient = true;
    nextClientIndex = (nextClientIndex + 1) % clientThreads.size();
    return clientThreads.get(nextClientIndex);
  }

  /** A request waits for about one iteration of its thread, and so does its reply. */
  long measureClientDelayNanos() {
    long delayNanos = 0;
    if (hasOffloadedClient) {
      for (IoThread thread : clientThreads) {
        delayNanos = Math.max(delayNanos, 2 * thread.measureQueueNanos());
      }
    }
    return delayNanos;
  }

  /** Hands over the output of a batch. */
  void publishTasks() {
    for (int index = 0; index < threads.size(); index++) {
      threads.get(index).ioExecutor.publishTasks();
    }
  }

  /** Runs {@code task} on the host's loop once every thread has run its earlier tasks. */
  void runAfterPendingTasks(Runnable task) {
    Runnable chain = task;
    for (IoThread thread : threads) {
      Runnable next = chain;
      chain = () -> thread.ioExecutor.execute(() -> thread.hostExecutor.execute(next));
    }
    chain.run();
  }

  private IoThread addThread(EventLoop loop, InputPeeker inputPeeker) {
    var thread = new IoThread(loop, hostLoop, inputPeeker, onFailure);
    threads.add(thread);
    return thread;
  }
}
