package io.sealstore.transaction.time;

import static io.sealstore.transaction.time.ClockSources.computeMajoritySize;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  /** Returns whether all sources have answered, and every majority of them includes a member. */
  boolean isConclusive() {
    return readingsByNodeId.keySet().containsAll(sources.sourceIds())
        && !sources.hasStandInMajority();
  }

  boolean hasAllMembers() {
    return readingsByNodeId.keySet().containsAll(sources.memberIds());
  }

  boolean hasMajority(List<String> nodeIds) {
    return listReadings(nodeIds).size() >= computeMajoritySize(nodeIds.size());
  }

  /**
   * Returns the bounds that hold if most sources are right, and also if most members are, or null
   * if too few have answered.
   */
  @Nullable TimeBounds findSourceBounds() {
    TimeBounds bounds = findMajorityBounds(sources.sourceIds());
    if (bounds == null || !sources.hasStandInMajority()) {
      return bounds;
    }
    TimeBounds memberBounds = findMajorityBounds(sources.memberIds());
    return memberBounds == null ? null : bounds.uniteWith(memberBounds);
  }

  private @Nullable TimeBounds findMajorityBounds(List<String> nodeIds) {
    return hasMajority(nodeIds)
        ? TimeBounds.ofReadings(
            listReadings(nodeIds), computeMajoritySize(nodeIds.size()), startNanos, lastReplyNanos)
        : null;
  }

  /** Returns whether most clocks have answered. The nodes of a failure domain may share one. */
  boolean hasVoterMajority() {
    return listVoterIds().size() >= computeVoterMajoritySize();
  }

  /**
   * Returns the bounds that hold if most of all clocks have their known errors, or any of fewer
   * that have answered.
   */
  TimeBounds computeVoterBounds(ClockErrors errors) {
    List<String> voterIds = listVoterIds();
    return computeCorrectedBounds(
        voterIds, Math.min(voterIds.size(), computeVoterMajoritySize()), errors);
  }

  /**
   * Returns the bounds that hold if most of the clocks that have answered have their known errors.
   * The wall clock of {@code selfId} can have stopped together with its monotonic clock, so it
   * counts only as that of a source.
   */
  TimeBounds computeMedianBounds(ClockErrors errors, String selfId) {
    List<String> voterIds =
        listVoterIds().stream().filter(id -> !sources.isLocalNonSource(id, selfId)).toList();
    return computeCorrectedBounds(voterIds, computeMajoritySize(voterIds.size()), errors);
  }

  /**
   * Returns whether at least half of the clocks outside the failure domain of {@code selfId} have
   * passed {@code timeMillis}, after the subtraction of their known errors.
   */
  boolean haveRemoteClocksPassed(long timeMillis, ClockErrors errors, String selfId) {
    List<String> voterIds =
        listVoterIds().stream().filter(id -> !sources.isLocal(id, selfId)).toList();
    return !voterIds.isEmpty()
        && computeCorrectedBounds(voterIds, computeMajoritySize(voterIds.size()), errors)
                .unpassedMillis()
            > timeMillis;
  }

  private TimeBounds computeCorrectedBounds(
      List<String> nodeIds, int quorumSize, ClockErrors errors) {
    List<Long> readings =
        nodeIds.stream()
            .map(id -> requireNonNull(readingsByNodeId.get(id)) - errors.getErrorMillis(id))
            .toList();
    return TimeBounds.ofReadings(readings, quorumSize, startNanos, lastReplyNanos);
  }

  private List<String> listVoterIds() {
    return sources.selectVoterIds(readingsByNodeId.keySet());
  }

  private int computeVoterMajoritySize() {
    return computeMajoritySize(sources.selectVoterIds(Set.copyOf(sources.nodeIds())).size());
  }

  /** Returns the bounds that hold if any of the nodes that have answered is right. */
  TimeBounds computeWidestBounds() {
    return TimeBounds.ofReadings(
        readingsByNodeId.values(), readingsByNodeId.size(), startNanos, lastReplyNanos);
  }

  void recordErrors(ClockErrors errors, TimeBounds bounds) {
    readingsByNodeId.forEach((nodeId, millis) ->
        errors.recordReading(nodeId, millis, startNanos, lastReplyNanos, bounds));
  }

  private List<Long> listReadings(List<String> nodeIds) {
    return nodeIds.stream().map(readingsByNodeId::get).filter(Objects::nonNull).toList();
  }
}
