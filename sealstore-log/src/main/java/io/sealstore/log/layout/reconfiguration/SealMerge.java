package io.sealstore.log.layout.reconfiguration;

import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.LogHistory.Timeline;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a sealed epoch according to the {@link Sealed} replies of recovery quorums (rule
 * 5). It works on runs, so its cost depends on the numbers of runs, holes and copies only.
 */
final class SealMerge {
  /** A kept entry that only the f or fewer nodes {@code holderIds} have reported. */
  record Copy(long offset, List<String> holderIds) {}

  /** A run of one replica begins ({@code delta} is 1) or has ended (-1) at {@code offset}. */
  private record Edge(long offset, int replicaIndex, int delta) {}

  private static final int RUN_FIELD_COUNT = 3;

  private final Layout layout;
  private final int stripeCount;
  private final LongStream.Builder holes = LongStream.builder();
  private final List<Copy> copies = new ArrayList<>();
  private final long trimOffset;
  private final long releasedOffset;
  private final long witnessedOffset;
  private final long startOffset;
  private long endOffset;
  private final long[] markerOffsets;
  private final long[] noOpOffsets;
  private @Nullable Problem refusal;
  private boolean endsTimeline;

  /**
   * {@code repliesByStripe} holds the replies of the members of each stripe of {@code layout}.
   * Nodes without these disks have seen the release of all offsets below {@code witnessedOffset}.
   */
  SealMerge(Layout layout, List<List<Sealed>> repliesByStripe, long witnessedOffset) {
    this.witnessedOffset = witnessedOffset;
    this.layout = layout;
    stripeCount = repliesByStripe.size();
    List<Sealed> replies = repliesByStripe.stream().flatMap(List::stream).toList();
    trimOffset =
        replies.stream().mapToLong(Sealed::trimOffset).reduce(layout.trimOffset(), Math::max);
    startOffset = Math.max(layout.startOffset(), trimOffset);
    releasedOffset =
        replies.stream().mapToLong(Sealed::releasedOffset).reduce(startOffset, Math::max);
    endOffset =
        replies.stream().mapToLong(SealMerge::getEndOffset).reduce(releasedOffset, Math::max);
    markerOffsets =
        replies.stream()
            .flatMapToLong(reply -> Arrays.stream(reply.markerOffsets()))
            .filter(offset -> offset >= startOffset)
            .sorted()
            .toArray();
    for (int stripeIndex = 0; stripeIndex < stripeCount; stripeIndex++) {
      mergeStripe(stripeIndex, repliesByStripe.get(stripeIndex));
    }
    long[] holeOffsets = holes.build().toArray();
    // Rule 19: the primary has an entry where a standby has a hole.
    if (layout.getReplication().mode() == Replication.Mode.STANDBY) {
      endOffset = Arrays.stream(holeOffsets).reduce(endOffset, Math::min);
      copies.removeIf(copy -> copy.offset() >= endOffset);
    }
    noOpOffsets =
        LongStream.concat(Arrays.stream(markerOffsets), Arrays.stream(holeOffsets))
            .filter(offset -> offset < endOffset)
            .sorted()
            .distinct()
            .toArray();
  }

  /** Returns the copies that must be durable before the next layout is proposed. */
  List<Copy> getCopies() {
    return copies;
  }

  int getNoOpCount() {
    return noOpOffsets.length;
  }

  /** Reports an offset whose entry may be lost, which takes more than f bad disks. */
  Optional<Problem> findRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Makes later layouts state the end of this epoch, for a disk or witness that knows more. */
  void endTimeline() {
    endsTimeline = true;
  }

  Layout createNextLayout(Membership membership) {
    var sealedSegment =
        new Segment(layout.epoch(), layout.startOffset(), endOffset, stripeCount, noOpOffsets);
    List<Segment> allSegments = new ArrayList<>(layout.sealedSegments());
    if (!sealedSegment.isEmpty()) {
      allSegments.add(sealedSegment);
    }
    LogHistory history = layout.history();
    if (endsTimeline || !layout.isBootstrapped()) {
      history =
          history.withTimeline(
              new Timeline(layout.epoch() + 1, membership.sequencer().incarnation(), endOffset));
    }
    List<Segment> segments =
        allSegments.stream()
            .filter(segment -> segment.endOffset() > trimOffset)
            .map(this::dropTrimmedNoOps)
            .toList();
    return new Layout(
        layout.epoch() + 1,
        layout.tolerance(),
        endOffset,
        trimOffset,
        membership.sequencer(),
        membership.layoutServers(),
        membership.stripes(),
        segments,
        // An incarnation is random, and a new log needs new ones of its layout servers.
        layout.isBootstrapped()
            ? layout.logId()
            : membership.layoutServers().members().getFirst().incarnation(),
        history,
        layout.clusterVersion());
  }

  private Segment dropTrimmedNoOps(Segment segment) {
    return new Segment(
        segment.epoch(),
        segment.startOffset(),
        segment.endOffset(),
        segment.stripeCount(),
        Arrays.stream(segment.noOpOffsets()).filter(offset -> offset >= trimOffset).toArray());
  }

  private static long getEndOffset(Sealed reply) {
    long end = Arrays.stream(reply.markerOffsets()).max().orElse(0) + 1;
    long[] runs = reply.entryRuns();
    for (int index = 0; index < runs.length; index += RUN_FIELD_COUNT) {
      end = Math.max(end, runs[index] + runs[index + 1] * (runs[index + 2] - 1) + 1);
    }
    return end;
  }

  /** Between two consecutive edges, the same replicas hold every offset of the stripe. */
  private void mergeStripe(int stripeIndex, List<Sealed> replies) {
    var damage = new StripeDamage(layout, stripeIndex, replies);
    int[] openRunCounts = new int[replies.size()];
    long fromOffset = startOffset;
    for (Edge edge : collectEdges(stripeIndex, replies)) {
      if (edge.offset() > fromOffset) {
        List<String> holderIds =
            IntStream.range(0, replies.size())
                .filter(index -> openRunCounts[index] > 0)
                .mapToObj(index -> replies.get(index).replica().nodeId())
                .toList();
        mergeRange(stripeIndex, fromOffset, edge.offset(), holderIds, damage);
        fromOffset = edge.offset();
      }
      openRunCounts[edge.replicaIndex()] += edge.delta();
    }
    mergeRange(stripeIndex, fromOffset, endOffset, List.of(), damage);
    // A damaged entry may also follow the last one that is left.
    checkAbsence(endOffset + Math.floorMod(stripeIndex - endOffset, stripeCount), damage);
  }

  private List<Edge> collectEdges(int stripeIndex, List<Sealed> replies) {
    List<Edge> edges = new ArrayList<>();
    for (int replicaIndex = 0; replicaIndex < replies.size(); replicaIndex++) {
      long[] runs = replies.get(replicaIndex).entryRuns();
      for (int index = 0; index < runs.length; index += RUN_FIELD_COUNT) {
        long stride = runs[index + 1];
        long count = runs[index + 2];
        // A run with a longer stride has a hole after every entry, so it is split into single
        // entries.
        long partLength = stride == stripeCount ? count : 1;
        for (long part = 0; part < count; part += partLength) {
          long firstOffset = runs[index] + part * stride;
          // A replica that was about to change its stripe also holds copies of the other one.
          if (firstOffset % stripeCount != stripeIndex) {
            continue;
          }
          edges.add(new Edge(firstOffset, replicaIndex, 1));
          edges.add(new Edge(firstOffset + (partLength - 1) * stride + 1, replicaIndex, -1));
        }
      }
    }
    edges.sort(Comparator.comparingLong(Edge::offset));
    return edges;
  }

  private void mergeRange(
      int stripeIndex,
      long fromOffset,
      long toOffset,
      List<String> holderIds,
      StripeDamage damage) {
    if (holderIds.size() > layout.tolerance()) {
      return;
    }
    // A released entry was durable on f+1 replicas, so background repair is enough for it.
    long lowestOffset = holderIds.isEmpty() ? fromOffset : Math.max(fromOffset, releasedOffset);
    long firstOffset = lowestOffset + Math.floorMod(stripeIndex - lowestOffset, stripeCount);
    for (long offset = firstOffset; offset < toOffset; offset += stripeCount) {
      if (Arrays.binarySearch(markerOffsets, offset) >= 0) {
        continue;
      }
      if (!holderIds.isEmpty()) {
        copies.add(new Copy(offset, holderIds));
      } else if (checkAbsence(offset, damage)) {
        holes.add(offset);
      } else {
        return;
      }
    }
  }

  /** Returns whether {@code offset}, of which no replica reports a record, was never released. */
  private boolean checkAbsence(long offset, StripeDamage damage) {
    Optional<String> cause =
        offset < Math.max(releasedOffset, witnessedOffset)
            ? Optional.of("No replica holds the released offset=" + offset + ".")
            : damage.findRefusalCause(offset);
    if (cause.isPresent() && refusal == null) {
      refusal = new Problem(cause.get(), RecoveryQuorum.LOST_DISKS_REMEDY);
    }
    return cause.isEmpty();
  }
}
