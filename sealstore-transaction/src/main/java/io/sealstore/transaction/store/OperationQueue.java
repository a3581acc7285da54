package io.sealstore.transaction.store;

import io.sealstore.protocol.runtime.ThreadOwner;
import io.sealstore.protocol.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operations that one thread, the owner, submits: one at a time and in order. The owner
 * runs a small backlog itself, because waking a thread would cost more. A larger one goes to the
 * worker. So the threads affect only when an operation runs, and never its result.
 *
 * <p>An exception that escapes an operation is thrown to the owner from then on, and no further
 * operation runs.
 */
final class OperationQueue {
  /**
   * @param isShort whether {@code recordCount} bounds the duration of {@code task}
   */
  private record Operation(int recordCount, boolean isShort, Runnable task) {}

  /**
   * A result may wait for this multiple of {@code workerRecordCount} in short operations, about 0.4
   * ms. Each delivery wakes the owner and costs a packet (journal/decisions/reader-cpu.md).
   */
  private static final int DELIVERY_DELAY_FACTOR = 8;

  private final ThreadOwner owner = new ThreadOwner();
  private final Worker worker;
  private final int workerRecordCount;
  private final int maxBacklogRecordCount;

  /** Held by the thread that runs operations. */
  private final ReentrantLock executionLock = new ReentrantLock();

  private final Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDeliveryPosted = new AtomicBoolean();
  private volatile @Nullable Throwable failure;

  // The monitor of this object guards these.
  private final Queue<Operation> operations = new ArrayDeque<>();
  private long backlogRecordCount;
  private boolean isWorkerStarted;

  /** Whether the owner has submitted an operation since it last waited. Only it uses this. */
  private boolean hasOperations;

  OperationQueue(Worker worker, StoreSettings settings) {
    this.worker = worker;
    this.workerRecordCount = settings.workerRecordCount();
    this.maxBacklogRecordCount = settings.maxBacklogRecordCount();
  }

  /** Returns whether the calling thread is within an operation. */
  boolean isInOperation() {
    return executionLock.isHeldByCurrentThread();
  }

  /** Submits {@code task}, which reads or writes about {@code recordCount} records. */
  void submitOperation(int recordCount, Runnable task) {
    submitOperation(new Operation(1 + recordCount, /* isShort= */ true, task));
  }

  /** {@code onResult} runs on the owner's thread, after that of every earlier query. */
  <T> void submitQuery(int recordCount, boolean isShort, Supplier<T> query, Consumer<T> onResult) {
    Runnable task =
        () -> {
          T result = query.get();
          callbacks.add(() -> onResult.accept(result));
        };
    submitOperation(new Operation(1 + recordCount, isShort, task));
  }

  private void submitOperation(Operation operation) {
    owner.checkThread();
    hasOperations = true;
    long backlog = addOperation(operation);
    if (backlog >= maxBacklogRecordCount) {
      waitForOperations();
    } else if (backlog >= workerRecordCount && tryStartWorker()) {
      worker.submitTask(this::runOnWorker);
    }
  }

  /** Returns once all operations have run, after which none runs until the next submission. */
  void waitForOperations() {
    owner.checkThread();
    if (hasOperations) {
      executionLock.lock();
      try {
        for (Operation next = takeOperation(); next != null; next = takeOperation()) {
          runOperation(next);
        }
      } finally {
        executionLock.unlock();
      }
      hasOperations = false;
    }
    throwFailure();
  }

  /** Runs the operations unless the worker will, and then the callbacks so far. */
  void runUnlessDelegated() {
    if (!isWorkerStarted()) {
      waitForOperations();
    }
    runCallbacks();
  }

  void runCallbacks() {
    throwFailure();
    for (Runnable next = callbacks.poll(); next != null; next = callbacks.poll()) {
      next.run();
    }
  }

  /** Drops the operations and callbacks that remain, and waits for a running operation. */
  void discardOperations() {
    synchronized (this) {
      operations.clear();
    }
    executionLock.lock();
    try {
      callbacks.clear();
    } finally {
      executionLock.unlock();
    }
  }

  private void runOnWorker() {
    executionLock.lock();
    try {
      long delayRecordCount = 0;
      for (Operation next = takeOrStopWorker(); next != null; next = takeOrStopWorker()) {
        runOperation(next);
        delayRecordCount = callbacks.isEmpty() ? 0 : delayRecordCount + getNextDelay();
        if (delayRecordCount > (long) DELIVERY_DELAY_FACTOR * workerRecordCount) {
          postDelivery();
          delayRecordCount = 0;
        }
      }
    } finally {
      executionLock.unlock();
    }
    postDelivery(); // The owner may have run operations whose callbacks it has left to the worker.
  }

  private void runOperation(Operation operation) {
    try {
      if (failure == null) {
        operation.task().run();
      }
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  private void postDelivery() {
    if ((!callbacks.isEmpty() || failure != null) && !isDeliveryPosted.getAndSet(true)) {
      worker.postEvent(() -> {
        isDeliveryPosted.set(false);
        runCallbacks();
      });
    }
  }

  private void throwFailure() {
    switch (failure) {
      case null -> {}
      case Error error -> throw error;
      case Throwable exception -> throw (RuntimeException) exception;
    }
  }

  private synchronized long addOperation(Operation operation) {
    operations.add(operation);
    backlogRecordCount += operation.recordCount();
    return backlogRecordCount;
  }

  private synchronized @Nullable Operation takeOperation() {
    Operation operation = operations.poll();
    backlogRecordCount -= operation == null ? 0 : operation.recordCount();
    return operation;
  }

  /** Returns for how many records the next operation would delay a result, at most. */
  private synchronized int getNextDelay() {
    Operation next = operations.peek();
    return next != null && next.isShort() ? next.recordCount() : Integer.MAX_VALUE;
  }

  private synchronized @Nullable Operation takeOrStopWorker() {
    isWorkerStarted = !operations.isEmpty();
    return takeOperation();
  }

  private synchronized boolean tryStartWorker() {
    boolean wasStarted = isWorkerStarted;
    isWorkerStarted = true;
    return !wasStarted;
  }

  private synchronized boolean isWorkerStarted() {
    return isWorkerStarted;
  }
}
