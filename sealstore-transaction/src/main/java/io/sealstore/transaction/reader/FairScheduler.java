package io.sealstore.transaction.reader;

import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.store.ReadCost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs expensive requests of type {@code R} for about one page per iteration of the event loop, so
 * that replay and cheap requests never wait longer. Client connections get equal numbers of steps,
 * by start-time fair queueing: the one that has had the fewest runs next.
 *
 * <p>Requests run in <i>rounds</i>, one at a time and possibly on another thread. A round owns the
 * flows, so new requests join them only at the start of the next.
 */
final class FairScheduler<R> {
  /** What the wait for a snapshot leaves of the time for which a gateway waits. */
  private static final long TIMEOUT_NANOS = Timing.READ_TIMEOUT_NANOS - Timing.MAX_LAG_NANOS;

  /** The share of {@code maxBytes} that may be unsent, because other replies wait behind it. */
  private static final int UNSENT_BYTES_DIVISOR = 32;

  private record FlowId(Peer gateway, long sessionId) {}

  private record Entry<R>(FlowId flowId, R request, long sizeBytes, long arrivalNanos) {}

  /** The requests of one client connection. It outlasts them until the others have caught up. */
  private static final class Flow<R> {
    final FlowId id;
    final Queue<Entry<R>> entries = new ArrayDeque<>(1);
    long virtualTime;
    boolean isCongested;

    Flow(FlowId id, long virtualTime) {
      this.id = id;
      this.virtualTime = virtualTime;
    }
  }

  private final Environment environment;
  private final long maxBytes;
  private final Consumer<R> timeoutHandler;
  private final OnDemandTimer iterationTimer;
  private final OnDemandTimer congestionTimer;
  private final Map<FlowId, Long> bytesByFlowId = new HashMap<>();
  private final List<Entry<R>> arrivals = new ArrayList<>();
  private final Map<FlowId, Flow<R>> flowsById = new HashMap<>();
  private final Queue<Flow<R>> flows =
      new PriorityQueue<>(Comparator.comparingLong(flow -> flow.virtualTime));
  private long virtualTime;
  private long sizeBytes;
  private boolean isRoundRunning;

  /** The steps since the event loop last ran its timers. */
  private long iterationStepCount;

  FairScheduler(Environment environment, long maxBytes, Consumer<R> timeoutHandler) {
    this.environment = environment;
    this.maxBytes = maxBytes;
    this.timeoutHandler = timeoutHandler;
    this.iterationTimer = new OnDemandTimer(environment, () -> iterationStepCount = 0);
    this.congestionTimer = new OnDemandTimer(environment, () -> {});
  }

  boolean isEmpty() {
    return !isRoundRunning && arrivals.isEmpty() && flows.isEmpty();
  }

  /** Returns false if the connection already holds as many bytes as remain free. */
  boolean tryAddRequest(Peer gateway, long sessionId, R request, long requestBytes) {
    var id = new FlowId(gateway, sessionId);
    if (sizeBytes + bytesByFlowId.getOrDefault(id, 0L) >= maxBytes) {
      return false;
    }
    arrivals.add(new Entry<>(id, request, requestBytes, environment.getNanoTime()));
    bytesByFlowId.merge(id, requestBytes, Long::sum);
    sizeBytes += requestBytes;
    return true;
  }

  /**
   * Returns a round that the caller must run and then finish, or null if none can start. Must be
   * called in every flush.
   */
  @Nullable Round startRound() {
    if (isEmpty() || isRoundRunning || iterationStepCount >= ReadCost.PAGE_STEP_COUNT) {
      return null;
    }
    addArrivals();
    long nowNanos = environment.getNanoTime();
    int requestCount = 0;
    for (Flow<R> flow : flows) {
      while (!flow.entries.isEmpty()
          && nowNanos - flow.entries.element().arrivalNanos() >= TIMEOUT_NANOS) {
        timeoutHandler.accept(releaseEntry(flow.entries.remove()));
      }
      flow.isCongested =
          !flow.entries.isEmpty()
              && flow.id.gateway().getQueuedBytes() >= maxBytes / UNSENT_BYTES_DIVISOR;
      if (flow.isCongested) {
        congestionTimer.arm(Timing.STEP_DELAY_NANOS);
      } else {
        requestCount += flow.entries.size();
      }
    }
    if (requestCount == 0) {
      flows.removeIf(flow -> flow.entries.isEmpty() && flowsById.remove(flow.id, flow));
      return null;
    }
    isRoundRunning = true;
    return new Round(requestCount, ReadCost.PAGE_STEP_COUNT - iterationStepCount);
  }

  /** Visits every request. A round must not be running its requests meanwhile. */
  void forEachRequest(Consumer<R> visitor) {
    arrivals.forEach(entry -> visitor.accept(entry.request()));
    flows.forEach(flow -> flow.entries.forEach(entry -> visitor.accept(entry.request())));
  }

  /** Passes every request to {@code handler}, unless a round runs. */
  void removeRequests(Consumer<R> handler) {
    if (isRoundRunning) {
      return;
    }
    addArrivals();
    while (!flows.isEmpty()) {
      flows.remove().entries.forEach(entry -> handler.accept(releaseEntry(entry)));
    }
    flowsById.clear();
  }

  private void addArrivals() {
    for (Entry<R> entry : arrivals) {
      Flow<R> flow = flowsById.get(entry.flowId());
      if (flow == null) {
        flow = new Flow<>(entry.flowId(), virtualTime);
        flowsById.put(flow.id, flow);
        flows.add(flow);
      }
      flow.entries.add(entry);
    }
    arrivals.clear();
  }

  private R releaseEntry(Entry<R> entry) {
    bytesByFlowId.computeIfPresent(
        entry.flowId(),
        (_, bytes) -> bytes == entry.sizeBytes() ? null : bytes - entry.sizeBytes());
    sizeBytes -= entry.sizeBytes();
    return entry.request();
  }

  /** About a page of work. */
  final class Round {
    final int waitingRequestCount;
    private final long maxStepCount;
    private final List<Entry<R>> finishedEntries = new ArrayList<>();
    private long stepCount;

    private Round(int waitingRequestCount, long maxStepCount) {
      this.waitingRequestCount = waitingRequestCount;
      this.maxStepCount = maxStepCount;
    }

    /**
     * Passes requests to {@code runner}, which adds at most about a page to {@code cost} and
     * returns whether the request is finished. Any thread may call this.
     */
    void runRequests(ReadCost cost, Predicate<R> runner) {
      List<Flow<R>> congestedFlows = new ArrayList<>();
      while (!flows.isEmpty() && stepCount < maxStepCount) {
        Flow<R> flow = flows.remove();
        if (flow.entries.isEmpty()) {
          flowsById.remove(flow.id);
        } else if (flow.isCongested) {
          congestedFlows.add(flow);
        } else {
          runFirstRequest(flow, cost, runner);
          flows.add(flow);
        }
      }
      flows.addAll(congestedFlows);
    }

    /** Follows {@link #runRequests}, on the event loop. */
    void finishRound() {
      isRoundRunning = false;
      finishedEntries.forEach(FairScheduler.this::releaseEntry);
      iterationStepCount += stepCount;
      if (iterationStepCount >= ReadCost.PAGE_STEP_COUNT
          || stepCount >= maxStepCount
          || !arrivals.isEmpty()) {
        iterationTimer.arm(0);
      }
    }

    private void runFirstRequest(Flow<R> flow, ReadCost cost, Predicate<R> runner) {
      long startStepCount = cost.getStepCount();
      if (runner.test(flow.entries.element().request())) {
        finishedEntries.add(flow.entries.remove());
      }
      long requestStepCount = 1 + cost.getStepCount() - startStepCount;
      // A flow that was congested has fallen behind, and gets no credit for that time.
      virtualTime = Math.max(virtualTime, flow.virtualTime);
      flow.virtualTime = virtualTime + requestStepCount;
      stepCount += requestStepCount;
    }
  }
}
