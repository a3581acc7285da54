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

/**
 * Runs expensive requests of type {@code R} for about one page per iteration of the event loop, so
 * that replay and cheap requests never wait longer. Client connections get equal numbers of steps,
 * by start-time fair queueing: the one that has had the fewest runs next.
 */
final class FairScheduler<R> {
  /** What the wait for a snapshot leaves of the time for which a gateway waits. */
  private static final long TIMEOUT_NANOS = Timing.READ_TIMEOUT_NANOS - Timing.MAX_LAG_NANOS;

  /** The share of {@code maxBytes} that may be unsent, because other replies wait behind it. */
  private static final int UNSENT_BYTES_DIVISOR = 32;

  private record FlowId(Peer gateway, long sessionId) {}

  private record Entry<R>(R request, long sizeBytes, long arrivalNanos) {}

  /** The requests of one client connection. It outlasts them until the others have caught up. */
  private static final class Flow<R> {
    final FlowId id;
    final Queue<Entry<R>> entries = new ArrayDeque<>(1);
    long sizeBytes;
    long virtualTime;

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
  private final Map<FlowId, Flow<R>> flowsById = new HashMap<>();
  private final Queue<Flow<R>> flows =
      new PriorityQueue<>(Comparator.comparingLong(flow -> flow.virtualTime));
  private final List<Flow<R>> congestedFlows = new ArrayList<>();
  private long virtualTime;
  private long sizeBytes;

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
    return flows.isEmpty();
  }

  /** Returns false if the connection already holds as many bytes as remain free. */
  boolean tryAddRequest(Peer gateway, long sessionId, R request, long requestBytes) {
    var id = new FlowId(gateway, sessionId);
    Flow<R> flow = flowsById.get(id);
    if (sizeBytes + (flow == null ? 0 : flow.sizeBytes) >= maxBytes) {
      return false;
    }
    if (flow == null) {
      flow = new Flow<>(id, virtualTime);
      flowsById.put(id, flow);
      flows.add(flow);
    }
    flow.entries.add(new Entry<>(request, requestBytes, environment.getNanoTime()));
    flow.sizeBytes += requestBytes;
    sizeBytes += requestBytes;
    return true;
  }

  /**
   * Passes requests to {@code runner}, which adds at most about a page to {@code cost} and returns
   * whether the request is finished. Must be called in every flush.
   */
  void runRequests(ReadCost cost, Predicate<R> runner) {
    long nowNanos = environment.getNanoTime();
    while (!flows.isEmpty() && iterationStepCount < ReadCost.PAGE_STEP_COUNT) {
      Flow<R> flow = flows.remove();
      while (!flow.entries.isEmpty()
          && nowNanos - flow.entries.element().arrivalNanos() >= TIMEOUT_NANOS) {
        timeoutHandler.accept(removeRequest(flow));
      }
      if (flow.entries.isEmpty()) {
        flowsById.remove(flow.id);
      } else if (flow.id.gateway().getQueuedBytes() >= maxBytes / UNSENT_BYTES_DIVISOR) {
        congestedFlows.add(flow);
        congestionTimer.arm(Timing.STEP_DELAY_NANOS);
      } else {
        runFirstRequest(flow, cost, runner);
        flows.add(flow);
      }
    }
    flows.addAll(congestedFlows);
    congestedFlows.clear();
    if (iterationStepCount >= ReadCost.PAGE_STEP_COUNT) {
      iterationTimer.arm(0);
    }
  }

  /** Passes every request to {@code handler}. */
  void removeRequests(Consumer<R> handler) {
    while (!flows.isEmpty()) {
      Flow<R> flow = flows.remove();
      flowsById.remove(flow.id);
      while (!flow.entries.isEmpty()) {
        handler.accept(removeRequest(flow));
      }
    }
  }

  private void runFirstRequest(Flow<R> flow, ReadCost cost, Predicate<R> runner) {
    long startStepCount = cost.getStepCount();
    if (runner.test(flow.entries.element().request())) {
      removeRequest(flow);
    }
    long stepCount = 1 + cost.getStepCount() - startStepCount;
    // A flow that was congested has fallen behind, and gets no credit for that time.
    virtualTime = Math.max(virtualTime, flow.virtualTime);
    flow.virtualTime = virtualTime + stepCount;
    iterationStepCount += stepCount;
  }

  private R removeRequest(Flow<R> flow) {
    Entry<R> entry = flow.entries.remove();
    flow.sizeBytes -= entry.sizeBytes();
    sizeBytes -= entry.sizeBytes();
    return entry.request();
  }
}
