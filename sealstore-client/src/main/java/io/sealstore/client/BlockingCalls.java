package io.sealstore.client;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Waits for asynchronous calls. An interrupt stays set but does not end a wait, because that would
 * discard the outcome of a commit.
 */
final class BlockingCalls {
  private BlockingCalls() {}

  static <T extends @Nullable Object> T awaitCall(Supplier<CompletableFuture<T>> call) {
    checkThread();
    return getResult(call.get());
  }

  /** Also runs the tasks that {@code call} submits to its argument, on the waiting thread. */
  static <T extends @Nullable Object> T awaitCallRunningTasks(
      Function<Executor, CompletableFuture<T>> call) {
    checkThread();
    var tasks = new LinkedBlockingQueue<Runnable>();
    CompletableFuture<T> future = call.apply(tasks::add);
    CompletableFuture<Boolean> unusedWakeUp = future.handle((value, error) -> tasks.add(() -> {}));
    while (!future.isDone()) {
      takeUninterruptibly(tasks).run();
    }
    return getResult(future);
  }

  static void checkThread() {
    if (Thread.currentThread() instanceof FastThreadLocalThread thread) {
      throw new IllegalStateException(
          "blocking call on event loop thread=" + thread.getName() + "; use AsyncSealstoreClient");
    }
  }

  private static Runnable takeUninterruptibly(LinkedBlockingQueue<Runnable> tasks) {
    boolean isInterrupted = false;
    while (true) {
      try {
        Runnable task = tasks.take();
        if (isInterrupted) {
          Thread.currentThread().interrupt();
        }
        return task;
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
    }
  }

  private static <T extends @Nullable Object> T getResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof SealstoreException failure) {
        failure.setStackTrace(new Throwable().getStackTrace());
      }
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
