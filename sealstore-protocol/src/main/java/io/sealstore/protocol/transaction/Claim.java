package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import java.util.List;

/**
 * What the next attempt of a transaction expects to do, judging by its last one.
 *
 * @param reads what others must not write during the attempt, with the validity of the last
 *     attempt, which shows whether they need a {@link Pin}
 * @param writes some of the keys that it will write, so that it waits for their readers
 * @param refusedHashes keys and partitions for which a reservation has refused its record. It waits
 *     for their readers too, because {@code writes} may lack the key.
 * @param attemptMicros the time from the first read to the commit request
 * @param isStarving whether the transaction has lost often, and not just met a reservation
 */
public record Claim(
    ReadSet reads, List<Key> writes, long[] refusedHashes, int attemptMicros, boolean isStarving) {
  /** A claim with more has one range in each partition, because a check searches those linearly. */
  public static final int MAX_RANGE_COUNT = 128;

  /** Bounds the sequencer's work for the waiters of one claim. */
  public static final int MAX_WRITE_COUNT = 32;

  public Claim {
    if (reads.ranges().size() > MAX_RANGE_COUNT) {
      long partitionCount =
          reads.ranges().stream().map(RangeRead::partitionHash).distinct().count();
      Limits.checkLimit("claimedRangeCount", reads.ranges().size(), partitionCount);
    }
    Limits.checkLimit("claimedWriteCount", writes.size(), MAX_WRITE_COUNT);
    Limits.checkLimit("refusedHashCount", refusedHashes.length, MAX_WRITE_COUNT);
    if (attemptMicros < 0) {
      throw new IllegalArgumentException("attemptMicros=" + attemptMicros + " is negative");
    }
  }

  /** Creates a claim without {@code refusedHashes}. */
  public Claim(ReadSet reads, List<Key> writes, int attemptMicros, boolean isStarving) {
    this(reads, writes, new long[0], attemptMicros, isStarving);
  }
}
