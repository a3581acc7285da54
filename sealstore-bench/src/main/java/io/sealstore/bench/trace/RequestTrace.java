package io.sealstore.bench.trace;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One request's time in the servers, divided into consecutive steps that add up to its latency. */
final class RequestTrace {
  static final String PAUSE_STEP = "collector pauses";

  private final Function<String, List<NodeSpan>> pausesByNodeId;
  private final Map<String, Long> nanosByStep = new LinkedHashMap<>();
  private final int weight;
  private final long startNanos;
  private long endNanos;
  private long pauseNanos;

  RequestTrace(NodeSpan firstSpan, Function<String, List<NodeSpan>> pausesByNodeId) {
    this.pausesByNodeId = pausesByNodeId;
    this.weight = firstSpan.weight();
    this.startNanos = firstSpan.startNanos();
    this.endNanos = startNanos;
  }

  /** Adds the step that ends when the node of {@code span} starts that span. */
  RequestTrace addStepBefore(String step, NodeSpan span) {
    return addStep(step, span.nodeId(), span.startNanos());
  }

  /** Adds the step that ends with {@code span}. */
  RequestTrace addStepThrough(String step, NodeSpan span) {
    return addStep(step, span.nodeId(), span.endNanos());
  }

  int getWeight() {
    return weight;
  }

  long getLatencyNanos() {
    return endNanos - startNanos;
  }

  /** Returns the steps in their order, and then the pauses, which no other step includes. */
  Map<String, Long> getNanosByStep() {
    Map<String, Long> steps = new LinkedHashMap<>(nanosByStep);
    steps.put(PAUSE_STEP, pauseNanos);
    return steps;
  }

  private RequestTrace addStep(String step, String nodeId, long stepEndNanos) {
    long overlapNanos = 0;
    for (NodeSpan pause : pausesByNodeId.apply(nodeId)) {
      overlapNanos +=
          Math.max(
              0, Math.min(stepEndNanos, pause.endNanos()) - Math.max(endNanos, pause.startNanos()));
    }
    nanosByStep.put(step, stepEndNanos - endNanos - overlapNanos);
    pauseNanos += overlapNanos;
    endNanos = stepEndNanos;
    return this;
  }
}
