package io.sealstore.log.layout.paxos;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What must hold of a layout before it is proposed, because a decision cannot be undone. */
final class LayoutInvariants {
  private LayoutInvariants() {}

  static void checkSuccessor(Layout layout, Layout next) {
    checkInvariant(
        next.epoch() == layout.epoch() + 1
            && (!layout.isBootstrapped() || next.logId() == layout.logId())
            && next.tolerance() == layout.tolerance()
            && next.clusterVersion() >= layout.clusterVersion()
            && next.startOffset() >= layout.startOffset()
            && next.trimOffset() >= layout.trimOffset()
            && !next.stripes().isEmpty()
            && (next.stripes().size() >= layout.stripes().size()
                || layout.clusterVersion() >= Layout.STRIPE_REMOVAL_VERSION),
        "next=%s does not follow layout=%s",
        next,
        layout);
    checkGroups(next);
    checkSegments(next);
    layout.sealedSegments().forEach(segment -> checkUnchanged(segment, next));
  }

  private static void checkGroups(Layout layout) {
    for (Group group :
        Stream.concat(Stream.of(layout.layoutServers()), layout.stripes().stream()).toList()) {
      int size = group.members().size();
      checkInvariant(
          size > layout.tolerance()
              && size <= 2 * layout.tolerance() + 1
              && group.getNodeIds().stream().distinct().count() == size,
          "group=%s does not have f+1 to 2f+1 distinct nodes for tolerance=%s",
          group,
          layout.tolerance());
    }
    List<String> replicaIds =
        layout.stripes().stream().flatMap(stripe -> stripe.getNodeIds().stream()).toList();
    checkInvariant(
        replicaIds.stream().distinct().count() == replicaIds.size(),
        "a node is in two stripes: replicaIds=%s",
        replicaIds);
  }

  /** Every offset from the trim offset to the start offset is in exactly one segment. */
  private static void checkSegments(Layout layout) {
    long offset = layout.trimOffset();
    for (Segment segment : layout.sealedSegments()) {
      checkInvariant(
          Math.max(segment.startOffset(), layout.trimOffset()) == offset
              && segment.endOffset() > offset
              && segment.epoch() < layout.epoch(),
          "segment=%s does not continue the log at offset=%s",
          segment,
          offset);
      offset = segment.endOffset();
    }
    checkInvariant(
        offset == layout.startOffset(),
        "the segments end at offset=%s, expected startOffset=%s",
        offset,
        layout.startOffset());
  }

  /** Only a trim changes a sealed segment (rule 6). */
  private static void checkUnchanged(Segment segment, Layout next) {
    if (segment.endOffset() <= next.trimOffset()) {
      return;
    }
    Segment kept = next.findSegment(segment.endOffset() - 1);
    long[] noOpOffsets =
        Arrays.stream(segment.noOpOffsets())
            .filter(offset -> offset >= next.trimOffset())
            .toArray();
    checkInvariant(
        kept != null
            && kept.epoch() == segment.epoch()
            && kept.endOffset() == segment.endOffset()
            && Arrays.equals(kept.noOpOffsets(), noOpOffsets),
        "the sealed segment=%s has changed in epoch=%s",
        segment,
        next.epoch());
  }
}
