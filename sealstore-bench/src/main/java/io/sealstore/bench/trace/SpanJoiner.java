package io.sealstore.bench.trace;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.sealstore.protocol.runtime.TraceStage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Follows each sampled request through the nodes. A request that lacks a span is left out. */
final class SpanJoiner {
  private record SpanKey(TraceStage stage, long id) {}

  private final List<NodeSpan> spans;
  private final Map<SpanKey, List<NodeSpan>> spansByKey;
  private final Map<String, List<NodeSpan>> pausesByNodeId;
  private final int quorumSize;

  SpanJoiner(List<NodeSpan> spans, int quorumSize) {
    this.spans = spans;
    this.spansByKey =
        spans.stream().collect(groupingBy(span -> new SpanKey(span.stage(), span.id())));
    this.pausesByNodeId =
        selectSpans(TraceStage.COLLECTOR_PAUSE).collect(groupingBy(NodeSpan::nodeId));
    this.quorumSize = quorumSize;
  }

  List<RequestTrace> joinCommits() {
    return selectSpans(TraceStage.COMMIT_BATCHING)
        .flatMap(span -> joinCommit(span).stream())
        .toList();
  }

  List<RequestTrace> joinReads() {
    return selectSpans(TraceStage.READ_CALL).flatMap(span -> joinRead(span).stream()).toList();
  }

  private Optional<RequestTrace> joinCommit(NodeSpan batching) {
    long offset = batching.id();
    NodeSpan append =
        findSpans(TraceStage.COMMIT_APPEND, offset)
            .filter(span -> span.startNanos() == batching.endNanos())
            .findFirst()
            .orElse(null);
    NodeSpan binding = findLinked(TraceStage.SEQUENCER_BATCHING, batching).orElse(null);
    NodeSpan ordering = findSpans(TraceStage.ORDERING, offset).findFirst().orElse(null);
    // The replica that completes the quorum, and the first reader, are those that the commit
    // awaits.
    NodeSpan sync =
        findSpans(TraceStage.STORAGE_SYNC, offset).skip(quorumSize - 1L).findFirst().orElse(null);
    NodeSpan replay =
        findSpans(TraceStage.REPLAY, offset)
            .filter(span -> append != null && span.nodeId().hashCode() == append.linkId())
            .findFirst()
            .orElse(null);
    if (append == null || binding == null || ordering == null || sync == null || replay == null) {
      return Optional.empty();
    }
    NodeSpan staging = findOnSameNode(TraceStage.STORAGE_STAGING, sync).orElse(sync);
    NodeSpan queue = findOnSameNode(TraceStage.REPLAY_QUEUE, replay).orElse(replay);
    return Optional.of(
        new RequestTrace(batching, this::getPauses)
            .addStepThrough("batching at the gateway", batching)
            .addStepBefore("network to the sequencer", binding)
            .addStepThrough("batching at the sequencer", binding)
            .addStepBefore("network to storage", staging)
            .addStepBefore("waiting for batches, merging", sync)
            .addStepThrough("write and fsync", sync)
            .addStepBefore("network from storage", ordering)
            .addStepThrough("waiting for earlier offsets", ordering)
            .addStepBefore("network to the reader", queue)
            .addStepBefore("queue at the reader", replay)
            .addStepThrough("replay", replay)
            .addStepThrough("network to the gateway", append));
  }

  private Optional<RequestTrace> joinRead(NodeSpan call) {
    NodeSpan barrier = findOnSameNode(TraceStage.READ_BARRIER, call).orElse(call);
    return findSpans(TraceStage.READ_QUEUE, call.id())
        .findFirst()
        .map(queue ->
            new RequestTrace(barrier, this::getPauses)
                .addStepBefore("barrier", call)
                .addStepBefore("network to the reader", queue)
                .addStepThrough("queue at the reader", queue)
                .addStepThrough("network to the gateway", call));
  }

  private List<NodeSpan> getPauses(String nodeId) {
    return pausesByNodeId.getOrDefault(nodeId, List.of());
  }

  private Stream<NodeSpan> selectSpans(TraceStage stage) {
    return spans.stream().filter(span -> span.stage() == stage);
  }

  /** Returns the spans in the order in which they ended. */
  private Stream<NodeSpan> findSpans(TraceStage stage, long id) {
    return spansByKey.getOrDefault(new SpanKey(stage, id), List.of()).stream()
        .sorted(comparingLong(NodeSpan::endNanos));
  }

  private Optional<NodeSpan> findLinked(TraceStage stage, NodeSpan other) {
    return findSpans(stage, other.id()).filter(span -> span.linkId() == other.linkId()).findFirst();
  }

  private Optional<NodeSpan> findOnSameNode(TraceStage stage, NodeSpan other) {
    return findSpans(stage, other.id())
        .filter(span -> span.nodeId().equals(other.nodeId()))
        .findFirst();
  }
}
