package io.sealstore.bench.trace;

import static io.sealstore.protocol.runtime.TraceStage.COLLECTOR_PAUSE;
import static io.sealstore.protocol.runtime.TraceStage.COMMIT_APPEND;
import static io.sealstore.protocol.runtime.TraceStage.COMMIT_BATCHING;
import static io.sealstore.protocol.runtime.TraceStage.ORDERING;
import static io.sealstore.protocol.runtime.TraceStage.READ_CALL;
import static io.sealstore.protocol.runtime.TraceStage.READ_QUEUE;
import static io.sealstore.protocol.runtime.TraceStage.REPLAY;
import static io.sealstore.protocol.runtime.TraceStage.SEQUENCER_BATCHING;
import static io.sealstore.protocol.runtime.TraceStage.STORAGE_SYNC;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sealstore.protocol.runtime.TraceStage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyBudgetTest {
  private final List<NodeSpan> spans = new ArrayList<>();

  @Test
  void followsTheQuorumAndTheReaderThatAnswered() {
    addSpan("gateway", COMMIT_BATCHING, 7, 42, 0, 1);
    addSpan("sequencer", SEQUENCER_BATCHING, 7, 41, 1, 3);
    addSpan("sequencer", SEQUENCER_BATCHING, 7, 42, 2, 3);
    addSpan("storage-1", STORAGE_SYNC, 7, 0, 4, 90);
    addSpan("storage-2", STORAGE_SYNC, 7, 0, 4, 5);
    addSpan("storage-3", STORAGE_SYNC, 7, 0, 4, 7);
    addSpan("sequencer", ORDERING, 7, 0, 8, 9);
    addSpan("reader-1", REPLAY, 7, 0, 10, 11);
    addSpan("reader-2", REPLAY, 7, 0, 10, 20);
    addSpan("reader-2", COLLECTOR_PAUSE, 0, 0, 12, 20);
    addSpan("gateway", COMMIT_APPEND, 7, "reader-2".hashCode(), 1, 21);

    RequestTrace trace = new SpanJoiner(spans, 2).joinCommits().getFirst();

    assertThat(trace.getNanosByStep())
        .containsEntry("write and fsync", MILLISECONDS.toNanos(3))
        .containsEntry("replay", MILLISECONDS.toNanos(2))
        .containsEntry(RequestTrace.PAUSE_STEP, MILLISECONDS.toNanos(8));
    assertThat(trace.getNanosByStep().values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(MILLISECONDS.toNanos(21));
  }

  @Test
  void separatesTheSlowestRequestsFromTheMedian() {
    for (int id = 0; id < 200; id++) {
      long queueMillis = id < 2 ? 50 : 1;
      addSpan("gateway", READ_CALL, id, 0, 0, 2 + queueMillis);
      addSpan("reader", READ_QUEUE, id, 0, 1, 1 + queueMillis);
    }
    var histogram = new BudgetHistogram("read");
    new SpanJoiner(spans, 2).joinReads().forEach(histogram::addTrace);

    assertThat(histogram.createBudget().orElseThrow().steps())
        .filteredOn(step -> step.name().equals("queue at the reader"))
        .singleElement()
        .satisfies(step -> {
          assertThat(step.medianMillis()).isCloseTo(1, within(0.01));
          assertThat(step.slowestMillis()).isCloseTo(50, within(0.01));
        });
  }

  private void addSpan(
      String nodeId, TraceStage stage, long id, long linkId, long startMillis, long endMillis) {
    spans.add(
        new NodeSpan(
            nodeId,
            stage,
            id,
            linkId,
            1,
            MILLISECONDS.toNanos(startMillis),
            MILLISECONDS.toNanos(endMillis)));
  }
}
