package io.sealstore.client.internal.transaction;

import static java.util.function.Predicate.not;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls of one attempt take effect in their order. A range deletion knows its keys only
 * after a scan, so the calls that follow it wait here. Any thread may call this.
 */
final class CallQueue {
  /** {@code thread} is passing {@code failure} to the dependents of a deletion. */
  private record Report(Thread thread, Throwable failure) {}

  /** Null unless a deletion is unfinished, or the calls behind it are being started. */
  private volatile @Nullable Queue<Runnable> waitingCalls;

  private boolean isDeleting;
  private boolean isStartingCalls;
  private volatile boolean isClosed;

  /** The failures of writes and deletions that the caller may not have seen. */
  private volatile @Nullable List<Throwable> unreportedFailures;

  private volatile @Nullable Report report;

  @Nullable Throwable getUnreportedFailure() {
    List<Throwable> failures = unreportedFailures;
    return failures == null || failures.isEmpty() ? null : failures.get(0);
  }

  void applyWrite(Runnable write) {
    acknowledgeFailure();
    checkOpen();
    if (waitingCalls == null || !tryEnqueue(() -> applyQueuedWrite(write))) {
      write.run();
    }
  }

  <T> CompletableFuture<T> startRead(Supplier<CompletableFuture<T>> read) {
    acknowledgeFailure();
    if (waitingCalls == null) {
      return read.get();
    }
    var turn = new CompletableFuture<Boolean>();
    CompletableFuture<T> result = turn.thenCompose(hasTurn -> read.get());
    runInOrder(() -> turn.complete(true));
    return result;
  }

  /**
   * The result completes after the calls that waited, so the caller's next write does not wait.
   * Unless it {@code isAwaited}, the caller can miss its failure, which then fails the attempt. A
   * dependent that makes a call, or ends the function, has not missed it.
   */
  <T> CompletableFuture<T> startDeletion(
      Supplier<CompletableFuture<T>> deletion, boolean isAwaited) {
    if (isClosed) {
      return CompletableFuture.failedFuture(new IllegalStateException(Attempt.ENDED_DETAIL));
    }
    acknowledgeFailure();
    var turn = new CompletableFuture<Boolean>();
    var result = new CompletableFuture<T>();
    var unused =
        turn.thenCompose(hasTurn -> deletion.get())
            .whenComplete((value, failure) -> {
              finishDeletion(failure, isAwaited);
              if (failure == null) {
                result.complete(value);
              } else {
                reportFailure(result, failure);
              }
            });
    synchronized (this) {
      if (waitingCalls == null) {
        waitingCalls = new ArrayDeque<>();
      }
      waitingCalls.add(() -> {
        setDeleting(true);
        turn.complete(true);
      });
    }
    startWaitingCalls();
    return result;
  }

  /**
   * Rejects further writes, and runs {@code onEnd} after all earlier calls.
   *
   * @throws IllegalStateException if the queue is closed
   */
  void close(Runnable onEnd) {
    acknowledgeFailure();
    synchronized (this) {
      checkOpen();
      isClosed = true;
      if (tryEnqueue(onEnd)) {
        return;
      }
    }
    onEnd.run();
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException(Attempt.ENDED_DETAIL);
    }
  }

  private void runInOrder(Runnable call) {
    if (!tryEnqueue(call)) {
      call.run();
    }
  }

  private synchronized boolean tryEnqueue(Runnable call) {
    return waitingCalls != null && waitingCalls.add(call);
  }

  private void applyQueuedWrite(Runnable write) {
    try {
      write.run();
    } catch (IllegalArgumentException | IllegalStateException failure) {
      addFailure(failure);
    }
  }

  private void finishDeletion(@Nullable Throwable failure, boolean isAwaited) {
    if (failure != null && (isClosed || !isAwaited)) {
      addFailure(failure);
    }
    setDeleting(false);
    startWaitingCalls();
  }

  private synchronized void addFailure(Throwable failure) {
    unreportedFailures = Stream.concat(streamFailures(), Stream.of(failure)).toList();
  }

  private synchronized void removeFailure(Throwable failure) {
    unreportedFailures = streamFailures().filter(not(failure::equals)).toList();
  }

  private Stream<Throwable> streamFailures() {
    List<Throwable> failures = unreportedFailures;
    return failures == null ? Stream.empty() : failures.stream();
  }

  private void reportFailure(CompletableFuture<?> result, Throwable failure) {
    report = new Report(Thread.currentThread(), failure);
    result.completeExceptionally(failure);
    report = null;
  }

  private void acknowledgeFailure() {
    Report current = report;
    if (current != null && current.thread().equals(Thread.currentThread())) {
      removeFailure(current.failure());
    }
  }

  private synchronized void setDeleting(boolean isDeleting) {
    this.isDeleting = isDeleting;
  }

  /** One loop runs at a time, so deletions that fail at once do not nest on the stack. */
  private void startWaitingCalls() {
    synchronized (this) {
      if (isStartingCalls) {
        return;
      }
      isStartingCalls = true;
    }
    for (Runnable call = pollCall(); call != null; call = pollCall()) {
      call.run();
    }
  }

  private synchronized @Nullable Runnable pollCall() {
    Runnable call = isDeleting || waitingCalls == null ? null : waitingCalls.poll();
    isStartingCalls = call != null;
    if (call == null && !isDeleting) {
      waitingCalls = null;
    }
    return call;
  }
}
