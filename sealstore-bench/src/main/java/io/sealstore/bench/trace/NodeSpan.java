package io.sealstore.bench.trace;

import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;

/** A {@link Tracer.Span} of the node {@code nodeId}, on the clock of this process. */
record NodeSpan(
    String nodeId,
    TraceStage stage,
    long id,
    long linkId,
    int weight,
    long startNanos,
    long endNanos) {
  static NodeSpan convertSpan(String nodeId, Tracer.Span span, long clockOffsetNanos) {
    return new NodeSpan(
        nodeId,
        span.stage(),
        span.id(),
        span.linkId(),
        span.weight(),
        span.startNanos() - clockOffsetNanos,
        span.endNanos() - clockOffsetNanos);
  }
}
