package io.sealstore.client.internal.transaction;

import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;

/**
 * Selects the snapshots of one transaction's attempts and knows if they need validation (rule 10).
 */
final class SnapshotPolicy {
  private final Session session;
  private final boolean allowsStaleReads;
  private final long callerPosition;
  private long logId = LogIds.NONE;
  private long minimumPosition;
  private long preferredPosition;
  private boolean needsBarrier;

  /** The snapshot that the caller has chosen, if any. */
  private long fixedSnapshot = RecentPosition.NO_POSITION;

  /** A time that had passed at the call's first barrier, or 0. */
  private long passedMillis;

  /** Whether {@link #minimumPosition} includes a barrier taken during this transaction. */
  private boolean hasBarrier;

  private boolean coversAllRecords;
  private long reservationId = Contention.NO_RESERVATION;

  SnapshotPolicy(Session session, TransactionOptions options) {
    this.session = session;
    this.allowsStaleReads = options.readMode() == ReadMode.STALE;
    this.needsBarrier = options.readMode() == ReadMode.BARRIER;
    this.callerPosition = options.minimumPosition().value();
    this.minimumPosition = callerPosition;
  }

  /**
   * Makes every attempt read at {@code snapshot}, which the log has reached, as a continuation of a
   * call with {@code passedMillis}.
   */
  void fixSnapshot(long snapshot, long passedMillis) {
    this.fixedSnapshot = snapshot;
    this.passedMillis = passedMillis;
    needsBarrier = false;
  }

  /** Returns the position of a call without reads that needs no barrier. */
  long selectUnreadPosition(long minimumPosition) {
    return fixedSnapshot == RecentPosition.NO_POSITION ? minimumPosition : fixedSnapshot;
  }

  /** Selects a snapshot without any overdue record, because other calls will read at it. */
  void coverAllRecords() {
    coversAllRecords = !allowsStaleReads;
  }

  long getPassedMillis() {
    return passedMillis;
  }

  /** Returns the selector of an attempt's first read. */
  SnapshotSelector createSelector() {
    if (fixedSnapshot != RecentPosition.NO_POSITION) {
      return new SnapshotSelector(Mode.EXACT, fixedSnapshot, 0, callerPosition);
    }
    if (LogIds.areConflicting(logId, session.environment.getLogId())) {
      logId = LogIds.NONE;
      minimumPosition = callerPosition;
      preferredPosition = 0;
      needsBarrier = true;
    }
    return new SnapshotSelector(
            needsBarrier ? Mode.FRESH : Mode.AT_LEAST,
            Math.max(minimumPosition, session.getKnownPosition()),
            preferredPosition,
            callerPosition)
        .withCoverage(coversAllRecords);
  }

  /** Records the snapshot that the last selector has led to. */
  void acceptSnapshot(long snapshot, long replyPassedMillis) {
    preferredPosition = 0;
    if (needsBarrier) { // A later barrier finds an earlier time only after wrong clocks were
      // corrected.
      passedMillis =
          passedMillis == 0 ? replyPassedMillis : Math.min(passedMillis, replyPassedMillis);
      acceptBarrierSnapshot(snapshot);
    }
    session.advanceKnownPosition(snapshot);
  }

  void acceptBarrierSnapshot(long snapshot) {
    needsBarrier = false;
    hasBarrier = true;
    logId = session.environment.getLogId();
    minimumPosition = Math.max(minimumPosition, snapshot);
    session.recordRecentPosition(snapshot);
  }

  /** Returns whether an attempt that writes nothing may return without a validation. */
  boolean isFreshEnough() {
    return hasBarrier || allowsStaleReads || fixedSnapshot != RecentPosition.NO_POSITION;
  }

  /** Makes the next snapshot one that needs no validation. */
  void avoidValidation() {
    needsBarrier |= !isFreshEnough();
  }

  void startRetry(long newReservationId) {
    reservationId = newReservationId;
    // Others wait for a holder, which is likely to write.
    if (reservationId == Contention.NO_RESERVATION) {
      avoidValidation();
    }
  }

  /** Returns the reservation that the current attempt was granted, which may have ended. */
  long getReservationId() {
    return reservationId;
  }

  /** Makes the next snapshot current, even if a lagging reader serves it. */
  void requireBarrier() {
    needsBarrier = true;
  }

  /** Makes the next read wait briefly for a position that may never be released (rule 9). */
  void preferPosition(long position) {
    preferredPosition = position;
  }
}
