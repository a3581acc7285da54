package io.sealstore.transaction.time;

import static io.sealstore.transaction.time.ClockSources.computeMajoritySize;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replies to one {@code ClockRequest}. Readings of different rounds are never combined. */
final class ClockRound {
  final long number;
  final long startNanos;
  final ClockSources sources;

  /** Whether all nodes were asked, and not only the sources. */
  final boolean isBroadcast;

  private final Map<String, Long> readingsByNodeId = new HashMap<>();
  private long lastReplyNanos;

  ClockRound(long number, long startNanos, ClockSources sources, boolean isBroadcast) {
    this.number = number;
    this.startNanos = startNanos;
    this.sources = sources;
    this.isBroadcast = isBroadcast;
  }

  void addReading(String nodeId, long wallClockMillis, long nowNanos) {
    readingsByNodeId.putIfAbsent(nodeId, Math.max(0, wallClockMillis));
    lastReplyNanos = nowNanos;
  }

  boolean hasAllSources() {
    return readingsByNodeId.keySet().containsAll(sources.sourceIds());
  }

  boolean hasMajority(List<String> nodeIds) {
    return listReadings(nodeIds).size() >= computeMajoritySize(nodeIds.size());
  }

  /** Returns the bounds that hold if most sources are right, or null without their majority. */
  @Nullable TimeBounds findSourceBounds() {
    List<String> sourceIds = sources.sourceIds();
    return hasMajority(sourceIds)
        ? TimeBounds.ofReadings(
            listReadings(sourceIds),
            computeMajoritySize(sourceIds.size()),
            startNanos,
            lastReplyNanos)
        : null;
  }

  /** Returns the bounds that hold if most of the nodes that have answered are right. */
  TimeBounds computeMedianBounds() {
    return computeBounds(computeMajoritySize(readingsByNodeId.size()));
  }

  /** Returns the bounds that hold if any of the nodes that have answered is right. */
  TimeBounds computeWidestBounds() {
    return computeBounds(readingsByNodeId.size());
  }

  private TimeBounds computeBounds(int quorumSize) {
    return TimeBounds.ofReadings(readingsByNodeId.values(), quorumSize, startNanos, lastReplyNanos);
  }

  private List<Long> listReadings(List<String> nodeIds) {
    return nodeIds.stream().map(readingsByNodeId::get).filter(Objects::nonNull).toList();
  }
}
