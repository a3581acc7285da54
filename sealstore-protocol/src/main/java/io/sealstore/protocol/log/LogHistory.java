package io.sealstore.protocol.log;

import io.sealstore.protocol.codec.Since;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a {@link Layout} that shows whether the log holds every commit that clients know.
 *
 * @param timelines the newest ones, oldest first
 * @param witnessKey signs each {@link Witness}. Only nodes know it.
 * @param lostWitness proves a loss that no operator has accepted, or is {@link Witness#NONE}
 * @param acceptedLossCount a witness with a lower count no longer stops the cluster
 * @param awaitsRestore whether the log was bootstrapped for a restore that has not begun (rule 12)
 */
public record LogHistory(
    List<Timeline> timelines,
    long witnessKey,
    Witness lostWitness,
    int acceptedLossCount,
    boolean awaitsRestore,
    @Since(5) Replication replication) {

  /** They take 2.4 KB, so that a layout server's state with two layouts fits its reserve file. */
  public static final int MAX_TIMELINE_COUNT = 100;

  /** The key before the first epoch change of this version, and in a status. */
  public static final long NO_KEY = 0;

  public static final LogHistory EMPTY =
      new LogHistory(List.of(), NO_KEY, Witness.NONE, 0, false, Replication.NONE);

  /**
   * The epochs from a bootstrap, or from a seal that depended on disks that may be old copies,
   * until the next such seal. Only there can two histories of one log diverge.
   *
   * @param sequencerIncarnation that of the first epoch, whose number repeats after a rollback
   */
  public record Timeline(long firstEpoch, long sequencerIncarnation, long startOffset) {}

  public boolean hasLoss() {
    return !lostWitness.equals(Witness.NONE);
  }

  /**
   * Returns the witness of a released {@code offset}. It names the timeline of that offset, so the
   * rollback of a later timeline without entries is no loss.
   */
  public Witness issueWitness(long logId, long offset) {
    for (int index = timelines.size() - 1; index >= 0; index--) {
      Timeline timeline = timelines.get(index);
      if (timeline.startOffset() <= offset) {
        return signWitness(logId, timeline, offset, acceptedLossCount);
      }
    }
    return Witness.NONE;
  }

  /**
   * Returns whether the offset of {@code witness} is not in this history. That is final only if the
   * layout is the newest, or has reached the first epoch of the witness's timeline.
   */
  public boolean lacksOffset(Witness witness) {
    int index = timelines.indexOf(witness.timeline());
    if (index < 0) {
      // An earlier one may have been evicted.
      return !timelines.isEmpty()
          && witness.timeline().firstEpoch() >= timelines.get(0).firstEpoch();
    }
    return index + 1 < timelines.size()
        && witness.offset() >= timelines.get(index + 1).startOffset();
  }

  /** Returns whether this log has issued {@code witness}, and no accepted loss has revoked it. */
  public boolean isAuthentic(Witness witness) {
    return witnessKey != NO_KEY
        && witness.acceptedLossCount() >= acceptedLossCount
        && witness.equals(
            signWitness(
                witness.logId(),
                witness.timeline(),
                witness.offset(),
                witness.acceptedLossCount()));
  }

  public LogHistory withTimeline(Timeline timeline) {
    List<Timeline> newTimelines =
        Stream.concat(timelines.stream(), Stream.of(timeline))
            .skip(Math.max(0, timelines.size() + 1 - MAX_TIMELINE_COUNT))
            .toList();
    return new LogHistory(
        newTimelines, witnessKey, lostWitness, acceptedLossCount, awaitsRestore, replication);
  }

  public LogHistory withWitnessKey(long key) {
    return new LogHistory(
        timelines, key, lostWitness, acceptedLossCount, awaitsRestore, replication);
  }

  public LogHistory withLoss(Witness witness) {
    return new LogHistory(
        timelines, witnessKey, witness, acceptedLossCount, awaitsRestore, replication);
  }

  /** Revokes all witnesses so far. The rollback may have undone earlier acceptances too. */
  public LogHistory withAcceptedLoss() {
    int count = Math.max(acceptedLossCount, lostWitness.acceptedLossCount()) + 1;
    return new LogHistory(timelines, witnessKey, Witness.NONE, count, awaitsRestore, replication);
  }

  public LogHistory withAwaitedRestore(boolean isAwaited) {
    return new LogHistory(
        timelines, witnessKey, lostWitness, acceptedLossCount, isAwaited, replication);
  }

  public LogHistory withReplication(Replication newReplication) {
    return new LogHistory(
        timelines, witnessKey, lostWitness, acceptedLossCount, awaitsRestore, newReplication);
  }

  /** Returns this history for a status, which needs only the access to monitor. */
  public LogHistory withoutKeys() {
    return withWitnessKey(NO_KEY)
        .withReplication(replication.withHistory(replication.history().withTermKey(NO_KEY)));
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return "LogHistory[timelines=%s, lostWitness=%s, acceptedLossCount=%s, awaitsRestore=%s, replication=%s]"
        .formatted(timelines, lostWitness, acceptedLossCount, awaitsRestore, replication);
  }

  private Witness signWitness(long logId, Timeline timeline, long offset, int lossCount) {
    long signature =
        Signatures.computeSignature(
            witnessKey,
            logId,
            timeline.firstEpoch(),
            timeline.sequencerIncarnation(),
            timeline.startOffset(),
            offset,
            lossCount);
    return new Witness(logId, timeline, offset, lossCount, signature);
  }
}
