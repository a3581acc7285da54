package io.sealstore.protocol.log;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.LogHistory.Timeline;
import java.time.Instant;
import java.util.List;

/**
 * The role of a cluster in a pair of a primary and its standby (rule 19).
 *
 * @param term that of this primary, or of the primary that this standby follows
 * @param termStartOffset the end of the log when this cluster's term last changed
 * @param history what both clusters share
 * @param peer the other cluster
 * @param peerTimeline the newest timeline of the primary from which this standby may copy. In a
 *     primary, it marks a peer that was replaced by force.
 * @param skipOffset the offset to which this log has last skipped, without the entries below it
 */
public record Replication(
    Mode mode,
    long term,
    long termStartOffset,
    SharedHistory history,
    RemoteCluster peer,
    Timeline peerTimeline,
    long skipOffset,
    @Since(value = 6, isIgnorable = true) Succession succession) {
  /** The first cluster version with a standby. */
  public static final int FIRST_VERSION = 5;

  /** That of a standby that has not yet seen the primary of its term. */
  public static final Timeline NO_TIMELINE = new Timeline(0, 0, 0);

  /** That of a cluster that has never had a standby. */
  public static final Replication NONE =
      new Replication(
          Mode.PRIMARY,
          0,
          0,
          SharedHistory.NONE,
          RemoteCluster.NONE,
          NO_TIMELINE,
          0,
          Succession.NONE);

  /**
   * That of a cluster that was bootstrapped as a standby, and serves nothing before it is paired.
   */
  public static final Replication UNPAIRED_STANDBY =
      new Replication(
          Mode.STANDBY,
          0,
          0,
          SharedHistory.NONE,
          RemoteCluster.NONE,
          NO_TIMELINE,
          0,
          Succession.NONE);

  /**
   * A failover skips the term that a handover may have given to this cluster, and the next one.
   * Each cluster thereby keeps the parity of its terms, so two primaries never have the same.
   */
  private static final int FAILOVER_TERM_STEP = 3;

  /** What a cluster does with its log. */
  public enum Mode {
    /** It grants offsets. */
    PRIMARY,
    /** It copies the log of its peer. */
    STANDBY,
    /** It has learned of a failover, and its log has ended for good. */
    DEPOSED
  }

  /** Returns whether clients may read this log, or take its id. */
  public boolean hasCurrentHistory() {
    return mode == Mode.PRIMARY || (mode == Mode.STANDBY && isPaired());
  }

  public boolean isPaired() {
    return history.id() != LogIds.NONE;
  }

  /** False after {@code standby stop}, which keeps the history. */
  public boolean hasPeer() {
    return peer.logId() != LogIds.NONE;
  }

  /** Returns whether this is a primary whose peer can be promoted by force. */
  public boolean hasStandby() {
    return mode == Mode.PRIMARY && hasPeer() && !peerTimeline.equals(createReplacementMarker());
  }

  /** For the message to a cluster that is no longer this one's standby. */
  public String describeStandby() {
    return hasPeer() ? "another standby, clusterId=" + peer.clusterId() : "no standby";
  }

  /** Returns whether this is {@link #NONE}, the only state that version 4 has. */
  public boolean isStandalone() {
    return mode == Mode.PRIMARY && !isPaired();
  }

  /** Returns whether {@code other} differs at most in what no operator's command changes. */
  public boolean hasSameRole(Replication other) {
    return mode == other.mode && term == other.term && peer.equals(other.peer);
  }

  /** Returns whether this standby may copy the log of the cluster that has {@code other}. */
  public boolean mayFollow(Replication other, long ownLogId) {
    return mode == Mode.STANDBY
        && other.history.id() == history.id()
        && ((other.mode == Mode.PRIMARY && other.term == term) || isSuccessorOf(other, ownLogId));
  }

  /**
   * Returns whether the cluster that has {@code other} has handed the next term to this standby.
   */
  public boolean isSuccessorOf(Replication other, long ownLogId) {
    return mode == Mode.STANDBY
        && other.mode == Mode.STANDBY
        && other.term == term + 1
        && other.history.id() == history.id()
        && other.peer.logId() == ownLogId;
  }

  /**
   * Returns whether the log, applied through {@code offset}, may hold commits that its peer lacks.
   */
  public boolean isFormerPrimary(long offset) {
    return mode == Mode.DEPOSED || (mode == Mode.STANDBY && offset < termStartOffset);
  }

  /** Only a primary shows its term, because its standby is in the same one. */
  public SignedTerm signTerm() {
    return mode == Mode.PRIMARY && isPaired() ? signTerm(term) : SignedTerm.NONE;
  }

  /** Returns whether {@code signed} proves a later term than this cluster's. */
  public boolean isSupersededBy(SignedTerm signed) {
    return isPaired()
        && mode != Mode.DEPOSED
        && signed.term() > term
        && signed.equals(signTerm(signed.term()));
  }

  /** Returns the state of a new standby of this primary, which {@code primary} describes. */
  public Replication createStandby(RemoteCluster primary) {
    return new Replication(
        Mode.STANDBY, term, 0, history, primary, NO_TIMELINE, 0, Succession.NONE);
  }

  /**
   * Both steps of a switchover: a primary hands its term's successor over, and its peer takes it.
   */
  public Replication toNextTerm() {
    Mode nextMode = mode == Mode.PRIMARY ? Mode.STANDBY : Mode.PRIMARY;
    return new Replication(
        nextMode,
        term + 1,
        termStartOffset,
        history,
        peer,
        NO_TIMELINE,
        skipOffset,
        Succession.NONE);
  }

  /**
   * Makes this standby the primary of a new history, without the consent of its peer. If it expects
   * a handover, or has copied no offset in this term, that peer may be a standby of an incomplete
   * switchover. This cluster then needs leases, and {@code time} gives the later of two failovers
   * the higher term.
   */
  public Replication toFailoverTerm(long newHistoryId, long lastCopiedOffset, Instant time) {
    boolean mayPeerFailOver = succession.expectsHandover() || lastCopiedOffset < termStartOffset;
    return new Replication(
        Mode.PRIMARY,
        term + FAILOVER_TERM_STEP + (mayPeerFailOver ? 2 * Math.max(0, time.getEpochSecond()) : 0),
        termStartOffset,
        history.withId(newHistoryId),
        peer,
        mayPeerFailOver ? NO_TIMELINE : createReplacementMarker(),
        skipOffset,
        Succession.NONE);
  }

  /** Gives the term that this standby cannot take up back to its peer, as the one after it. */
  public Replication toDeclinedTerm() {
    return new Replication(
        mode, term + 2, termStartOffset, history, peer, peerTimeline, skipOffset, succession);
  }

  public Replication toDeposed() {
    return new Replication(
        Mode.DEPOSED, term, termStartOffset, history, peer, peerTimeline, skipOffset, succession);
  }

  public Replication withTermStartOffset(long offset) {
    return new Replication(mode, term, offset, history, peer, peerTimeline, skipOffset, succession);
  }

  public Replication withHistory(SharedHistory newHistory) {
    return new Replication(
        mode, term, termStartOffset, newHistory, peer, peerTimeline, skipOffset, succession);
  }

  public Replication withPeer(RemoteCluster newPeer) {
    return new Replication(
        mode, term, termStartOffset, history, newPeer, peerTimeline, skipOffset, succession);
  }

  public Replication withPeerTimeline(Timeline timeline) {
    return new Replication(
        mode, term, termStartOffset, history, peer, timeline, skipOffset, succession);
  }

  public Replication withSkipOffset(long offset) {
    return new Replication(
        mode, term, termStartOffset, history, peer, peerTimeline, offset, succession);
  }

  public Replication withExpectedHandover() {
    return withSuccession(new Succession(true, succession.isReleased(), RemoteCluster.NONE));
  }

  public Replication withRelease(boolean isReleased) {
    return withSuccession(
        new Succession(succession.expectsHandover(), isReleased, RemoteCluster.NONE));
  }

  public Replication withPreviousStandby(RemoteCluster standby) {
    return withSuccession(new Succession(false, false, standby));
  }

  /** Returns the standby that this primary keeps when {@code next} becomes its peer, or none. */
  public RemoteCluster selectPreviousStandby(RemoteCluster next) {
    return listStandbys().stream()
        .filter(standby -> standby.logId() != next.logId())
        .findFirst()
        .orElse(RemoteCluster.NONE);
  }

  /** Returns the clusters that can replace this primary by force, oldest first. */
  public List<RemoteCluster> listStandbys() {
    if (!hasStandby()) {
      return List.of();
    }
    return succession.hasPreviousStandby()
        ? List.of(succession.previousStandby(), peer)
        : List.of(peer);
  }

  private Replication withSuccession(Succession newSuccession) {
    return new Replication(
        mode, term, termStartOffset, history, peer, peerTimeline, skipOffset, newSuccession);
  }

  /** No log has this timeline. It names the peer, so it does not apply to a later standby. */
  private Timeline createReplacementMarker() {
    return new Timeline(0, peer.logId(), 0);
  }

  private SignedTerm signTerm(long signedTerm) {
    return new SignedTerm(signedTerm, Signatures.computeSignature(history.termKey(), signedTerm));
  }
}
