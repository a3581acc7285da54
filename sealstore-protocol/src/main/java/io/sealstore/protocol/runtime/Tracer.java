package io.sealstore.protocol.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Records how long sampled requests spend in each {@link TraceStage} of this node. All nodes sample
 * by the same ids, so a tool can join their spans into whole requests, and no message carries a
 * trace.
 */
public final class Tracer {
  /**
   * One stage of one request, on the clock of its node.
   *
   * @param weight the number of transactions that the span stands for
   */
  public record Span(
      TraceStage stage, long id, long linkId, int weight, long startNanos, long endNanos) {}

  private record OpenStage(TraceStage stage, long id) {}

  /** The {@code id} or {@code linkId} of a span that has none. */
  public static final long NO_ID = 0;

  /** Bounds the memory of stages that never finish. The oldest is dropped. */
  private static final int MAX_OPEN_STAGE_COUNT = 1024;

  private static final int SPAN_CAPACITY = 1 << 14;
  private static final int SPAN_WIDTH = 6;
  private static final TraceStage[] STAGES = TraceStage.values();

  private final Scheduler clock;
  private final Map<OpenStage, Long> startNanosByStage = new LinkedHashMap<>();
  private final Map<TraceStage, LatencyHistogram> histograms = new EnumMap<>(TraceStage.class);

  /** A ring without objects, which the collector would copy. It is empty until it is first read. */
  private long[] spanFields = {};

  private long spanCount;

  Tracer(Scheduler clock, Metrics metrics) {
    this.clock = clock;
    // A series that appears only with its first sample hides that sample from Prometheus's rate().
    for (TraceStage stage : STAGES) {
      histograms.put(stage, metrics.getHistogram(stage.getMetricName(), stage.getDescription()));
    }
  }

  /** Notes that the request {@code id} enters {@code stage}, unless it is already in it. */
  public void startStage(TraceStage stage, long id) {
    if (stage.isSampled(id)) {
      startNanosByStage.putIfAbsent(new OpenStage(stage, id), clock.getNanoTime());
      if (startNanosByStage.size() > MAX_OPEN_STAGE_COUNT) {
        startNanosByStage.remove(startNanosByStage.keySet().iterator().next());
      }
    }
  }

  /** Records the span since {@link #startStage}, if there was such a call. */
  public void finishStage(TraceStage stage, long id) {
    Long startNanos =
        stage.isSampled(id) ? startNanosByStage.remove(new OpenStage(stage, id)) : null;
    if (startNanos != null) {
      recordSpan(new Span(stage, id, NO_ID, 1, startNanos, clock.getNanoTime()));
    }
  }

  /** Adds {@code span} to the histogram of its stage, and keeps it for {@link #collectSpans}. */
  @SuppressWarnings("EnumOrdinal") // The ring does not outlive the process.
  public void recordSpan(Span span) {
    requireNonNull(histograms.get(span.stage))
        .recordDuration(span.endNanos - span.startNanos, span.weight);
    if (spanFields.length > 0) {
      int index = getFieldIndex(spanCount++);
      spanFields[index] = span.stage.ordinal();
      spanFields[index + 1] = span.id;
      spanFields[index + 2] = span.linkId;
      spanFields[index + 3] = span.weight;
      spanFields[index + 4] = span.startNanos;
      spanFields[index + 5] = span.endNanos;
    }
  }

  /** Returns the number of spans that were kept so far, which is the index of the next. */
  public long getSpanCount() {
    return spanCount;
  }

  /** Returns the spans from {@code fromIndex} on that are not yet overwritten. */
  public List<Span> collectSpans(long fromIndex) {
    if (spanFields.length == 0) {
      spanFields = new long[SPAN_CAPACITY * SPAN_WIDTH];
    }
    List<Span> spans = new ArrayList<>();
    long firstIndex = Math.max(fromIndex, Math.max(0, spanCount - SPAN_CAPACITY));
    for (long spanIndex = firstIndex; spanIndex < spanCount; spanIndex++) {
      int index = getFieldIndex(spanIndex);
      spans.add(
          new Span(
              STAGES[(int) spanFields[index]],
              spanFields[index + 1],
              spanFields[index + 2],
              (int) spanFields[index + 3],
              spanFields[index + 4],
              spanFields[index + 5]));
    }
    return spans;
  }

  private static int getFieldIndex(long spanIndex) {
    return (int) (spanIndex % SPAN_CAPACITY) * SPAN_WIDTH;
  }
}
