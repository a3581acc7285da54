package io.sealstore.bench;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.bench.Workload.Visitor;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Starts the visits of the clients on one event loop and records their results. */
public final class Driver {
  private static final long ARRIVAL_TICK_NANOS = MICROSECONDS.toNanos(200);
  private static final long BACKOFF_NANOS = MILLISECONDS.toNanos(10);

  /**
   * Bounds the live objects that each garbage collection copies. Further arrivals need no memory:
   * they start late, with their latency counted from the scheduled arrival.
   */
  static final int MAX_OPEN_VISITS = 40_000;

  /** An arrival that could not start for this long counts as a timeout. */
  private static final long MAX_START_DELAY_NANOS = SECONDS.toNanos(10);

  /** Lets the event loop serve its sockets while it starts the arrivals of a pause. */
  private static final int MAX_VISITS_PER_TICK = 2048;

  private final ScheduledExecutorService eventLoop;
  private final RandomGenerator random;
  private final Violations violations;
  private final long originNanos;
  private final double hotShare;
  private final List<Visitor> visitors = new ArrayList<>();
  private final BitSet commitMillis = new BitSet();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private Statistics statistics = new Statistics();

  /** By client, the commits since the measurement started. */
  private int[] commitCounts = {};

  private double meanArrivalGapNanos;
  private LongToDoubleFunction rateFactors = _ -> 1;
  private long firstArrivalNanos;
  private double nextArrivalNanos;
  private long stopNanos = Long.MAX_VALUE;
  private boolean isStopping;
  private int openVisitCount;
  private long transactionCount;
  private long hotTransactionCount;

  Driver(
      ScheduledExecutorService eventLoop,
      RandomGenerator random,
      Violations violations,
      long originNanos,
      double hotShare) {
    this.hotShare = hotShare;
    this.eventLoop = eventLoop;
    this.random = random;
    this.violations = violations;
    this.originNanos = originNanos;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns whether too few of this driver's transactions have been hot. */
  public boolean needsHotVisit() {
    return hotTransactionCount < hotShare * (transactionCount + 1);
  }

  public void reportViolation(String description) {
    violations.addViolation(description);
  }

  /** Ends a visit. In a closed loop, the visitor's next one starts at once. */
  public void finishVisit(Visitor visitor, long nowNanos) {
    openVisitCount--;
    statistics.recordVisit();
    if (isStopping) {
      completeIfDrained();
    } else if (!isOpenLoop()) {
      startVisit(visitor, nowNanos);
    }
  }

  void addClient(Workload workload, Store.Client client) {
    if (visitors.size() == commitCounts.length) {
      commitCounts = new int[2 * visitors.size() + 1];
    }
    visitors.add(workload.createVisitor(new Session(this, client, visitors.size())));
  }

  /** Returns the fewest commits of any client since the previous call. */
  CompletableFuture<Long> takeMinCommitCount() {
    return callOnEventLoop(() -> {
      long minCount = Arrays.stream(commitCounts, 0, visitors.size()).min().orElse(0);
      Arrays.fill(commitCounts, 0);
      return minCount;
    });
  }

  /**
   * Starts Poisson arrivals at {@code visitsPerClientSecond}, or with 0 a closed loop.
   *
   * @param factorsBySecond multiplies the rate in each second since {@code startNanos}
   */
  void startVisits(
      double visitsPerClientSecond, long startNanos, LongToDoubleFunction factorsBySecond) {
    eventLoop.execute(() -> {
      if (visitsPerClientSecond == 0) {
        visitors.forEach(visitor -> startVisit(visitor, System.nanoTime()));
      } else {
        meanArrivalGapNanos = SECONDS.toNanos(1) / (visitsPerClientSecond * visitors.size());
        firstArrivalNanos = startNanos - originNanos;
        nextArrivalNanos = (double) firstArrivalNanos;
        rateFactors = factorsBySecond;
        startDueVisits();
      }
    });
  }

  /** Schedules no further visit. The result completes when all earlier ones have ended. */
  CompletableFuture<Boolean> stopVisits() {
    eventLoop.execute(() -> {
      stopNanos = System.nanoTime() - originNanos;
      isStopping = !isOpenLoop() || nextArrivalNanos > stopNanos;
      if (isStopping) {
        completeIfDrained();
      }
    });
    return completion;
  }

  /** Returns the statistics since the previous call, or throws if the run has failed. */
  CompletableFuture<Statistics> takeStatistics() {
    var _ = completion.getNow(false);
    return callOnEventLoop(() -> {
      Statistics taken = statistics;
      statistics = new Statistics();
      return taken;
    });
  }

  /** Returns the milliseconds since the origin in which a commit was acknowledged. */
  BitSet copyCommitMillis() {
    return callOnEventLoop(() -> (BitSet) commitMillis.clone()).join();
  }

  boolean isOpenLoop() {
    return meanArrivalGapNanos > 0;
  }

  void countTransaction(LatencyClass latencyClass) {
    transactionCount += latencyClass == LatencyClass.READ_ONLY ? 0 : 1;
    hotTransactionCount += latencyClass == LatencyClass.HOT ? 1 : 0;
  }

  void recordCommit(int clientIndex, long nowNanos) {
    commitCounts[clientIndex]++;
    commitMillis.set((int) NANOSECONDS.toMillis(nowNanos - originNanos));
  }

  Statistics getStatistics() {
    return statistics;
  }

  public void runAfterBackoff(Runnable task) {
    var _ = eventLoop.schedule(() -> runGuarded(task), BACKOFF_NANOS, NANOSECONDS);
  }

  void failRun(Throwable error) {
    completion.completeExceptionally(error);
  }

  private void startDueVisits() {
    long elapsedNanos = Math.min(System.nanoTime() - originNanos, stopNanos);
    expireArrivals(elapsedNanos - MAX_START_DELAY_NANOS);
    for (int count = Math.min(MAX_VISITS_PER_TICK, MAX_OPEN_VISITS - openVisitCount);
        count > 0 && nextArrivalNanos <= elapsedNanos;
        count--) {
      startVisit(
          visitors.get(random.nextInt(visitors.size())), originNanos + (long) nextArrivalNanos);
      drawNextArrival();
    }
    if (nextArrivalNanos > stopNanos) {
      isStopping = true;
      completeIfDrained();
      return;
    }
    long delayNanos = Math.max(ARRIVAL_TICK_NANOS, (long) nextArrivalNanos - elapsedNanos);
    var _ = eventLoop.schedule(() -> runGuarded(this::startDueVisits), delayNanos, NANOSECONDS);
  }

  /** Records a timeout for each arrival before {@code endNanos}, which counts from the origin. */
  private void expireArrivals(long endNanos) {
    while (nextArrivalNanos < endNanos) {
      statistics.recordResult(Result.TIMED_OUT, 0, 0);
      statistics.recordLatency(LatencyClass.COLD, Long.MAX_VALUE);
      drawNextArrival();
    }
  }

  /** The rate is that of the scheduled time, so a backlog keeps all the arrivals of a burst. */
  private void drawNextArrival() {
    long second = NANOSECONDS.toSeconds((long) nextArrivalNanos - firstArrivalNanos);
    nextArrivalNanos +=
        meanArrivalGapNanos / rateFactors.applyAsDouble(second) * random.nextExponential();
  }

  private void startVisit(Visitor visitor, long arrivalNanos) {
    openVisitCount++;
    visitor.startVisit(arrivalNanos);
  }

  private void completeIfDrained() {
    if (openVisitCount == 0) {
      completion.complete(true);
    }
  }

  /** A scheduled task's exception would otherwise stay unseen in its future. */
  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException error) {
      failRun(error);
    }
  }

  private <T> CompletableFuture<T> callOnEventLoop(Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, eventLoop);
  }
}
