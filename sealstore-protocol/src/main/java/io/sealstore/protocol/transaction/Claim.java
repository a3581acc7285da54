package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import java.util.List;

/**
 * What the next attempt of a transaction expects to do, judging by its last one.
 *
 * @param reads what others must not write during the attempt
 * @param writes some of the keys that it will write, so that it waits for their readers
 * @param attemptMicros the time from the first read to the commit request
 * @param isStarving whether the transaction has lost often, and not just met a reservation
 * @param isExpiry whether a reader deletes expired records, which waits only for the current
 *     holders
 */
public record Claim(
    ReadSet reads, List<Key> writes, int attemptMicros, boolean isStarving, boolean isExpiry) {
  /** A longer attempt would make the writers that wait for it time out. */
  public static final int MAX_ATTEMPT_MICROS = 2_000_000;

  // These bound the sequencer's work for one claim.
  public static final int MAX_READ_COUNT = 4096;
  public static final int MAX_RANGE_COUNT = 128;
  public static final int MAX_WRITE_COUNT = 32;

  public Claim {
    Limits.checkLimit("claimedReadCount", reads.getCount(), MAX_READ_COUNT);
    Limits.checkLimit("claimedRangeCount", reads.ranges().size(), MAX_RANGE_COUNT);
    Limits.checkLimit("claimedWriteCount", writes.size(), MAX_WRITE_COUNT);
    if (attemptMicros < 0 || attemptMicros > MAX_ATTEMPT_MICROS) {
      throw new IllegalArgumentException(
          "attemptMicros=" + attemptMicros + " is outside 0 to " + MAX_ATTEMPT_MICROS);
    }
  }

  /** Creates the claim of a client's transaction. */
  public Claim(ReadSet reads, List<Key> writes, int attemptMicros, boolean isStarving) {
    this(reads, writes, attemptMicros, isStarving, /* isExpiry= */ false);
  }

  /** Returns whether an attempt with these properties may reserve its reads. */
  public static boolean isWithinLimits(ReadSet reads, long attemptMicros) {
    return reads.getCount() <= MAX_READ_COUNT
        && reads.ranges().size() <= MAX_RANGE_COUNT
        && attemptMicros <= MAX_ATTEMPT_MICROS;
  }
}
