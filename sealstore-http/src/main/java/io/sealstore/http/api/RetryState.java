package io.sealstore.http.api;

import static io.sealstore.protocol.transaction.Contention.NO_RESERVATION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.server.HttpFailure.Retry;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.Starvation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway knows about a transaction whose attempts an HTTP client runs, during one request.
 * Between requests, the client holds it as its {@code retryToken}.
 *
 * <p>Durations are differences of the client's {@code remainingMillis}, because consecutive
 * requests can reach gateways with different clocks.
 */
final class RetryState {
  private static final int FORMAT = 1;
  private static final int SIZE_BYTES = 4 * Long.BYTES + 6 * Integer.BYTES + 1;
  private static final int NOT_STARTED = -1;
  private static final int MAX_BACKOFF_MILLIS = 500;

  /** A lease that has ended too early is extended within these bounds. */
  private static final int MIN_EXTENDED_ATTEMPT_MILLIS = 250;

  private static final int MAX_EXTENDED_ATTEMPT_MILLIS = 2000;

  private final int remainingMillis;

  /** Those of the current attempt's snapshot. */
  private long logId = LogIds.NONE;

  private long passedMillis;
  private long reservationId = NO_RESERVATION;
  private long conflictHash;
  private int timeoutMillis;

  /** The {@code remainingMillis} from which losses count. */
  private int contentionStartMillis;

  /** The {@code remainingMillis} of the current attempt's first read. */
  private int attemptStartMillis = NOT_STARTED;

  private int lossCount;
  private int lostAttemptMillis;
  private int claimedMillis;
  private boolean hasReadExpiringRecord;

  private RetryState(int remainingMillis) {
    if (remainingMillis < 0) {
      throw new IllegalArgumentException("remainingMillis=" + remainingMillis + " is negative");
    }
    this.remainingMillis = remainingMillis;
    this.timeoutMillis = remainingMillis;
    this.contentionStartMillis = remainingMillis;
  }

  /** Returns null unless the request is a part of such a transaction. */
  static @Nullable RetryState parseOptions(@Nullable Options options) {
    if (options == null || options.remainingMillis() == null) {
      if (options != null && options.retryToken() != null) {
        throw new IllegalArgumentException("options.retryToken needs options.remainingMillis");
      }
      return null;
    }
    var state = new RetryState(options.remainingMillis());
    if (options.retryToken() != null) {
      state.readFields(
          OpaqueTokens.decodeToken("options.retryToken", FORMAT, SIZE_BYTES, options.retryToken()));
    }
    return state;
  }

  private void readFields(ByteBuffer fields) {
    logId = fields.getLong();
    passedMillis = fields.getLong();
    reservationId = fields.getLong();
    conflictHash = fields.getLong();
    timeoutMillis = fields.getInt();
    contentionStartMillis = fields.getInt();
    attemptStartMillis = fields.getInt();
    lossCount = fields.getInt();
    lostAttemptMillis = fields.getInt();
    claimedMillis = fields.getInt();
    hasReadExpiringRecord = fields.get() != 0;
  }

  String formatToken() {
    return OpaqueTokens.encodeToken(
        FORMAT,
        ByteBuffer.allocate(SIZE_BYTES)
            .putLong(logId)
            .putLong(passedMillis)
            .putLong(reservationId)
            .putLong(conflictHash)
            .putInt(timeoutMillis)
            .putInt(contentionStartMillis)
            .putInt(attemptStartMillis)
            .putInt(lossCount)
            .putInt(lostAttemptMillis)
            .putInt(claimedMillis)
            .put((byte) (hasReadExpiringRecord ? 1 : 0)));
  }

  boolean hasSnapshot() {
    return attemptStartMillis != NOT_STARTED;
  }

  Snapshot getSnapshotAt(Position position) {
    return new Snapshot(logId, position, passedMillis);
  }

  /** Returns the log of the current attempt's reads, or {@link LogIds#NONE} without any. */
  long getLogId() {
    return logId;
  }

  boolean hasReservation() {
    return reservationId != NO_RESERVATION;
  }

  long getReservationId() {
    return reservationId;
  }

  boolean isConflictKey(Key key) {
    return key.getHash() == conflictHash;
  }

  /** Returns whether an attempt can lose to an expiry, which only a pin prevents. */
  boolean needsPin() {
    return hasReadExpiringRecord;
  }

  Duration getClaimedDuration() {
    return Duration.ofMillis(claimedMillis);
  }

  Duration getRemainingTime() {
    return Duration.ofMillis(remainingMillis);
  }

  void recordRead(Snapshot snapshot, boolean hasExpiringRecord) {
    if (!hasSnapshot()) {
      attemptStartMillis = remainingMillis;
      logId = snapshot.logId();
      passedMillis = snapshot.passedMillis();
    }
    hasReadExpiringRecord |= hasExpiringRecord;
  }

  /** Ends an attempt that a read has failed. It has no claim, and may lack the access to queue. */
  Retry recordFailedRead() {
    endAttempt();
    return createBackoff();
  }

  /**
   * Ends an attempt whose commit has lost {@code conflictKey}. If it {@code hasMetQueue}, it needs
   * a reservation, which alone keeps its rank between requests.
   */
  Retry recordFailedCommit(@Nullable Key conflictKey, boolean hasMetQueue) {
    int attemptMillis = endAttempt();
    // If the attempt has lost in its turn, its requests may have outlasted the lease.
    int extendedMillis =
        hasReservation()
            ? Math.clamp(
                2L * claimedMillis, MIN_EXTENDED_ATTEMPT_MILLIS, MAX_EXTENDED_ATTEMPT_MILLIS)
            : 0;
    claimedMillis = Math.max(attemptMillis, extendedMillis);
    conflictHash = conflictKey == null ? 0 : conflictKey.getHash();
    if (hasMetQueue || isStarving()) {
      reservationId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
      return createRetry(/* isQueued= */ true);
    }
    reservationId = NO_RESERVATION;
    return createBackoff();
  }

  /** A holder has written nothing. If all that starve queued again, the queue would last. */
  void recordDismissal() {
    reservationId = NO_RESERVATION;
    lossCount = 0;
    lostAttemptMillis = 0;
    contentionStartMillis = remainingMillis;
  }

  Retry createRetry(boolean isQueued) {
    return new Retry(formatToken(), isQueued, /* delayMillis= */ 0);
  }

  private Retry createBackoff() {
    int maxDelayMillis = (int) Math.min(MAX_BACKOFF_MILLIS, Math.scalb(1.0, lossCount));
    int delayMillis =
        hasReservation() ? 0 : ThreadLocalRandom.current().nextInt(maxDelayMillis + 1);
    return new Retry(formatToken(), /* queued= */ false, delayMillis);
  }

  /** Counts the attempt as lost, and returns its duration. */
  private int endAttempt() {
    int attemptMillis = Math.max(0, attemptStartMillis - remainingMillis);
    lossCount++;
    lostAttemptMillis += attemptMillis;
    attemptStartMillis = NOT_STARTED;
    logId = LogIds.NONE;
    return attemptMillis;
  }

  private boolean isStarving() {
    return Starvation.isStarving(
        lossCount,
        MILLISECONDS.toNanos(lostAttemptMillis),
        MILLISECONDS.toNanos((long) contentionStartMillis - remainingMillis),
        MILLISECONDS.toNanos(timeoutMillis));
  }
}
