package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Position;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Holds requests of type {@code R}, bounded in bytes and time, until their position is applied. */
final class RequestQueue<R> {
  /** A queued request. */
  static final class Waiter<R> {
    final Peer peer;
    final R request;
    final long position;
    final long sizeBytes;

    /** The preferred position until its timeout, and then {@code position}. */
    private long awaitedPosition;

    /** By the queue's clock. */
    private long arrivalNanos;

    Waiter(Peer peer, R request, long position, long preferredPosition, long payloadBytes) {
      this.peer = peer;
      this.request = request;
      this.position = position;
      this.awaitedPosition = Math.max(position, preferredPosition);
      this.sizeBytes = WAITER_BYTES + payloadBytes;
    }

    /** Returns a waiter that is ready, with {@code newRequest}. */
    Waiter<R> withRequest(R newRequest) {
      return new Waiter<>(peer, newRequest, position, 0, sizeBytes - WAITER_BYTES);
    }
  }

  private static final int WAITER_BYTES = 256;

  /** A longer queue is searched for timeouts less often, so it does not delay replay further. */
  private static final int VISITS_PER_TICK = 4096;

  /**
   * Exceeds the time from a grant to its release even under load, because a retry that reads any
   * earlier loses the same conflict again. See journal/decisions/fairness.md.
   */
  private static final long PREFERRED_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

  private final long maxBytes;
  private final Consumer<Waiter<R>> timeoutHandler;
  private final OnDemandTimer timer;
  private final PauseAwareClock clock;
  private final Counter waitCounter;
  private final Counter preferredTimeoutCounter;

  /** The requests since the last {@link #removeReady}, most of which never wait. */
  private final List<Waiter<R>> arrivals = new ArrayList<>();

  /** By the offset of {@code awaitedPosition}. No list is empty. */
  private final NavigableMap<Long, List<Waiter<R>>> waitersByOffset = new TreeMap<>();

  private final List<Waiter<R>> readyWaiters = new ArrayList<>();
  private long arrivalBytes;
  private long waiterBytes;
  private long lastSnapshot;

  /** The visits of the last search for timeouts that no tick has paid for yet. */
  private int excessVisitCount;

  RequestQueue(Environment environment, long maxBytes, Consumer<Waiter<R>> timeoutHandler) {
    this.maxBytes = maxBytes;
    this.timeoutHandler = timeoutHandler;
    this.timer = new OnDemandTimer(environment, this::handleTick);
    this.clock = new PauseAwareClock(environment, Timing.FAST_TICK_NANOS);
    this.waitCounter =
        environment.getMetrics().getCounter("reader_waits", "Requests that waited for a position");
    this.preferredTimeoutCounter =
        environment
            .getMetrics()
            .getCounter(
                "reader_preferred_timeouts", "Waits for a preferred position that timed out");
  }

  /**
   * Returns false if the queue is full. Requests that need no wait have a bound of their own, so
   * requests for a position that is never released cannot displace them.
   */
  boolean tryAddWaiter(Waiter<R> waiter) {
    boolean isReady = waiter.awaitedPosition <= lastSnapshot;
    if (arrivalBytes + (isReady ? 0 : waiterBytes) >= maxBytes) {
      return false;
    }
    arrivalBytes += waiter.sizeBytes;
    waiter.arrivalNanos = clock.getTickNanos();
    arrivals.add(waiter);
    return true;
  }

  /**
   * Removes the requests that {@code snapshot} satisfies. The result is valid until the next call.
   */
  List<Waiter<R>> removeReady(long snapshot) {
    readyWaiters.clear();
    while (!waitersByOffset.isEmpty()
        && Position.getSnapshotAt(waitersByOffset.firstKey()) <= snapshot) {
      for (Waiter<R> waiter : waitersByOffset.pollFirstEntry().getValue()) {
        waiterBytes -= waiter.sizeBytes;
        readyWaiters.add(waiter);
      }
    }
    for (int index = 0; index < arrivals.size(); index++) {
      Waiter<R> waiter = arrivals.get(index);
      if (waiter.awaitedPosition <= snapshot) {
        readyWaiters.add(waiter);
      } else {
        waitCounter.increment();
        waiterBytes += waiter.sizeBytes;
        addWaiter(waiter);
      }
    }
    arrivals.clear();
    arrivalBytes = 0;
    lastSnapshot = snapshot;
    if (!waitersByOffset.isEmpty()) {
      timer.arm(Timing.FAST_TICK_NANOS);
    }
    return readyWaiters;
  }

  private void addWaiter(Waiter<R> waiter) {
    waitersByOffset
        .computeIfAbsent(Position.getOffset(waiter.awaitedPosition), _ -> new ArrayList<>())
        .add(waiter);
  }

  private void handleTick() {
    clock.advanceTime();
    excessVisitCount = Math.max(0, excessVisitCount - VISITS_PER_TICK);
    if (excessVisitCount > 0) {
      return;
    }
    List<Waiter<R>> overdueWaiters = new ArrayList<>();
    for (List<Waiter<R>> waiters : waitersByOffset.values()) {
      excessVisitCount += waiters.size();
      waiters.removeIf(waiter -> isOverdue(waiter) && overdueWaiters.add(waiter));
    }
    waitersByOffset.values().removeIf(List::isEmpty);
    for (Waiter<R> waiter : overdueWaiters) {
      if (waiter.awaitedPosition > waiter.position) {
        preferredTimeoutCounter.increment();
        waiter.awaitedPosition = waiter.position;
        addWaiter(waiter);
      } else {
        waiterBytes -= waiter.sizeBytes;
        timeoutHandler.accept(waiter);
      }
    }
  }

  private boolean isOverdue(Waiter<R> waiter) {
    return clock.getTickNanos() - waiter.arrivalNanos
        >= (waiter.awaitedPosition > waiter.position
            ? PREFERRED_TIMEOUT_NANOS
            : Timing.MAX_LAG_NANOS);
  }
}
