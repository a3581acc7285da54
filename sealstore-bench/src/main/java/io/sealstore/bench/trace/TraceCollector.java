package io.sealstore.bench.trace;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.message.AdminMessage.TraceReply;
import io.sealstore.protocol.message.AdminMessage.TraceRequest;
import io.sealstore.transport.AdminClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;

/** Reads the spans of all nodes in the background, from its creation until {@link #finish}. */
public final class TraceCollector {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final long INTERVAL_SECONDS = 4;
  private static final long NO_SPANS = Long.MAX_VALUE;

  /** The shortest of these round trips gives a node's clock, to within half of its duration. */
  private static final int CLOCK_PROBE_COUNT = 8;

  private record TimedReply(TraceReply reply, long sendNanos, long receiveNanos) {
    long getRoundTripNanos() {
      return receiveNanos - sendNanos;
    }

    long getClockOffsetNanos() {
      return reply.nowNanos() - (sendNanos + getRoundTripNanos() / 2);
    }
  }

  private final AdminClient admin;
  private final List<String> nodeIds;
  private final int quorumSize;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("trace-collector").factory());
  private final Map<Long, Long> nextIndexesByIncarnation = new ConcurrentHashMap<>();
  private BudgetHistogram commits = new BudgetHistogram("commit");
  private BudgetHistogram reads = new BudgetHistogram("read");

  public TraceCollector(AdminClient admin, List<String> nodeIds, int quorumSize) {
    this.admin = admin;
    this.nodeIds = nodeIds;
    this.quorumSize = quorumSize;
    long period = Long.getLong("k.period", 0) * 1000;
    if (period > 0) {
      Thread.ofPlatform().daemon().start(() -> {
        while (true) {
          try {
            Thread.sleep((period - System.currentTimeMillis() % period + 2000) % period);
            collectSpans();
            commits = new BudgetHistogram("commit");
            reads = new BudgetHistogram("read");
            Thread.sleep(period - System.currentTimeMillis() % period - 600);
            long phase = System.currentTimeMillis() / period;
            collectSpans();
            for (var h : List.of(reads, commits)) {
              h.createBudget().ifPresent(b -> System.err.println("BUDGET " + phase + " " + b.request() + " " + b.steps().stream().map(s -> String.format("%.1f/%.1f", s.medianMillis(), s.slowestMillis())).collect(java.util.stream.Collectors.joining(" "))));
            }
            if (System.currentTimeMillis() / period != phase) { continue; }
          } catch (InterruptedException e) { return; }
        }
      });
      return;
    }
    var _ = thread.scheduleWithFixedDelay(this::collectSpans, 0, INTERVAL_SECONDS, SECONDS);
  }

  /** Returns the budget of each kind of request that was sampled. */
  public List<LatencyBudget> finish() {
    thread.close();
    collectSpans();
    return Stream.of(reads, commits)
        .flatMap(histogram -> histogram.createBudget().stream())
        .toList();
  }

  private void collectSpans() {
    List<CompletableFuture<List<NodeSpan>>> results =
        nodeIds.stream()
            .map(nodeId ->
                CompletableFuture.supplyAsync(() -> readSpans(nodeId), Thread::startVirtualThread))
            .toList();
    // The budget omits the requests that passed through a node that is down.
    List<NodeSpan> spans =
        results.stream()
            .flatMap(result -> result.exceptionally(_ -> List.of()).join().stream())
            .toList();
    var joiner = new SpanJoiner(spans, quorumSize);
    joiner.joinCommits().forEach(commits::addTrace);
    joiner.joinReads().forEach(reads::addTrace);
  }

  private List<NodeSpan> readSpans(String nodeId) {
    TimedReply clock = sendRequest(nodeId, NO_SPANS);
    for (int count = 1; count < CLOCK_PROBE_COUNT; count++) {
      TimedReply probe = sendRequest(nodeId, NO_SPANS);
      clock = probe.getRoundTripNanos() < clock.getRoundTripNanos() ? probe : clock;
    }
    long incarnation = clock.reply.node().incarnation();
    TraceReply reply =
        sendRequest(nodeId, nextIndexesByIncarnation.getOrDefault(incarnation, NO_SPANS)).reply;
    nextIndexesByIncarnation.put(reply.node().incarnation(), reply.nextIndex());
    long clockOffsetNanos = clock.getClockOffsetNanos();
    return reply.spans().stream()
        .map(span -> NodeSpan.convertSpan(nodeId, span, clockOffsetNanos))
        .toList();
  }

  private TimedReply sendRequest(String nodeId, long fromIndex) {
    long sendNanos = System.nanoTime();
    return admin
        .sendRequest(nodeId, id -> new TraceRequest(id, fromIndex), TraceReply.class, TIMEOUT)
        .thenApply(reply -> new TimedReply(reply, sendNanos, System.nanoTime()))
        .join();
  }
}
