package io.sealstore.protocol.log;

import io.sealstore.protocol.codec.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of one epoch and the decided contents of all earlier epochs.
 *
 * @param startOffset the first offset of this epoch
 * @param trimOffset lower offsets are trimmed, and {@code sealedSegments} says nothing about them
 * @param layoutServers the acceptors that decide the next layout
 * @param sealedSegments in order, covering every offset from {@code trimOffset} to {@code
 *     startOffset}
 * @param logId the same in every epoch of a log; see {@link LogIds}
 * @param clusterVersion the version of all that is written in this epoch. It never decreases.
 */
public record Layout(
    long epoch,
    int tolerance,
    long startOffset,
    long trimOffset,
    Member sequencer,
    Group layoutServers,
    List<Group> stripes,
    List<Segment> sealedSegments,
    long logId,
    LogHistory history,
    int clusterVersion) {

  /** The first offset of the log. */
  public static final long FIRST_OFFSET = 1;

  /** Only a log that was restored or failed over has positions above this. */
  public static final long MIN_RESTORED_POSITION = 1L << 53;

  /** The storage nodes of earlier versions do not copy the files of a removed stripe. */
  public static final int STRIPE_REMOVAL_VERSION = 5;

  /** Epoch 0: the state of a node that knows no layout. It names nobody. */
  public static final Layout NONE =
      new Layout(
          0,
          0,
          FIRST_OFFSET,
          FIRST_OFFSET,
          new Member("", 0),
          new Group(List.of()),
          List.of(),
          List.of());

  /** Creates a layout that belongs to no log, like that of epoch 0. */
  public Layout(
      long epoch,
      int tolerance,
      long startOffset,
      long trimOffset,
      Member sequencer,
      Group layoutServers,
      List<Group> stripes,
      List<Segment> sealedSegments) {
    this(
        epoch,
        tolerance,
        startOffset,
        trimOffset,
        sequencer,
        layoutServers,
        stripes,
        sealedSegments,
        LogIds.NONE);
  }

  /** Creates a layout with an empty history, in the first version. */
  public Layout(
      long epoch,
      int tolerance,
      long startOffset,
      long trimOffset,
      Member sequencer,
      Group layoutServers,
      List<Group> stripes,
      List<Segment> sealedSegments,
      long logId) {
    this(
        epoch,
        tolerance,
        startOffset,
        trimOffset,
        sequencer,
        layoutServers,
        stripes,
        sealedSegments,
        logId,
        LogHistory.EMPTY,
        VersionRange.FIRST_VERSION);
  }

  public static int getStripeIndex(long offset, int stripeCount) {
    return (int) (offset % stripeCount);
  }

  /** Returns whether a sequencer and stripes exist, which is so in every epoch but 0. */
  public boolean isBootstrapped() {
    return epoch > 0;
  }

  /** Returns whether {@code member} is in a degraded group that has no quorum without it. */
  public boolean dependsOn(Member member) {
    return tolerance > 0
        && Stream.concat(Stream.of(layoutServers), stripes.stream())
            .anyMatch(
                group -> group.members().size() == getQuorumSize() && group.getIndex(member) >= 0);
  }

  public Replication getReplication() {
    return history.replication();
  }

  /** Returns whether neither this layout nor any later one has the offset of {@code witness}. */
  public boolean provesLoss(Witness witness) {
    return witness.timeline().firstEpoch() <= epoch && history.lacksOffset(witness);
  }

  /** Returns whether the sequencer of this epoch grants offsets (rule 19). */
  public boolean isPrimary() {
    return history.replication().mode() == Replication.Mode.PRIMARY;
  }

  /** Returns f+1. */
  public int getQuorumSize() {
    return tolerance + 1;
  }

  /** Returns whether an incarnation of {@code nodeId} is named in any role. */
  public boolean hasNode(String nodeId) {
    return sequencer.nodeId().equals(nodeId)
        || layoutServers.hasNode(nodeId)
        || stripes.stream().anyMatch(stripe -> stripe.hasNode(nodeId));
  }

  /** Returns the replicas of an offset of this epoch. */
  public Group getStripe(long offset) {
    return stripes.get(getStripeIndex(offset, stripes.size()));
  }

  /**
   * Returns the members that keep the entries and files with {@code stripeIndex}, which may be that
   * of a removed stripe (rule 6). Epoch 0 has none.
   */
  public Group getOwners(int stripeIndex) {
    return stripes.isEmpty() ? new Group(List.of()) : getStripe(stripeIndex);
  }

  /** Returns the index of the stripe that names exactly this incarnation, or -1. */
  public int findStripeIndex(Member member) {
    for (int index = 0; index < stripes.size(); index++) {
      if (stripes.get(index).isNamed(member)) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns this proposal with a gap before its epoch, if that starts below {@code offset}. A
   * restore has set its fence by then, which excludes clients in place of the layout.
   */
  public Layout withMinStartOffset(long offset) {
    if (offset <= startOffset) {
      return this;
    }
    List<Segment> segments = new ArrayList<>(sealedSegments);
    segments.add(Segment.ofGap(startOffset, offset));
    return new Layout(
        epoch,
        tolerance,
        offset,
        trimOffset,
        sequencer,
        layoutServers,
        stripes,
        List.copyOf(segments),
        logId,
        history.withAwaitedRestore(false),
        clusterVersion);
  }

  /** Returns this proposal with all offsets below {@code offset} trimmed, its epoch's start. */
  Layout withEmptyLogAt(long offset) {
    return new Layout(
        epoch,
        tolerance,
        offset,
        offset,
        sequencer,
        layoutServers,
        stripes,
        List.of(),
        logId,
        history,
        clusterVersion);
  }

  public Layout withHistory(LogHistory newHistory) {
    return new Layout(
        epoch,
        tolerance,
        startOffset,
        trimOffset,
        sequencer,
        layoutServers,
        stripes,
        sealedSegments,
        logId,
        newHistory,
        clusterVersion);
  }

  public Layout withLogId(long newLogId) {
    return new Layout(
        epoch,
        tolerance,
        startOffset,
        trimOffset,
        sequencer,
        layoutServers,
        stripes,
        sealedSegments,
        newLogId,
        history,
        clusterVersion);
  }

  public Layout withClusterVersion(int version) {
    return new Layout(
        epoch,
        tolerance,
        startOffset,
        trimOffset,
        sequencer,
        layoutServers,
        stripes,
        sealedSegments,
        logId,
        history,
        version);
  }

  /** Returns why a program that supports {@code versions} cannot take part in this epoch. */
  public Optional<String> findVersionRefusal(VersionRange versions) {
    return clusterVersion <= versions.highest()
        ? Optional.empty()
        : Optional.of(
            "this release is too old: it supports version=%s, and the cluster has been finalized at clusterVersion=%s"
                .formatted(versions, clusterVersion));
  }

  /** Returns the sealed segment that contains {@code offset}, if any. */
  public @Nullable Segment findSegment(long offset) {
    if (offset < startOffset) {
      for (Segment segment : sealedSegments) {
        if (segment.startOffset() <= offset && offset < segment.endOffset()) {
          return segment;
        }
      }
    }
    return null;
  }
}
