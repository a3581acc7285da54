package io.sealstore.log.sequencer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.runtime.Timing;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/**
 * What the sequencer knows about one gateway incarnation that stages batches. One batch that does
 * not reach the replicas turns the whole merged entry into a hole, and the sequencer cannot tell
 * which. So each gateway of that entry gets offsets of its own for a random time, which doubles for
 * the gateway that fails whenever it returns. It can still stage at other stripes, because a grant
 * could name the one that it does not reach.
 */
final class StagingGateway {
  /** A hole within this time after an exclusion doubles the next one. */
  private static final long BACKOFF_RESET_NANOS = SECONDS.toNanos(1);

  /** A request that waited for its transfer arrives after later ones. */
  private static final int RECENT_REQUEST_COUNT = 1024;

  private final BitSet excludedStripes = new BitSet();

  /** Ascending, so a request nearly always goes to the end. */
  private final long[] recentRequestIds = new long[2 * RECENT_REQUEST_COUNT];

  private int recentCount;
  private long forgottenRequestId = Long.MIN_VALUE;
  private long exclusionNanos;
  private long exclusionEndNanos = Long.MIN_VALUE;

  /** Rules 1 and 9: the filter could refuse a duplicate while the original commits. */
  boolean tryAcceptRequest(long requestId) {
    int index = recentCount;
    while (index > 0 && recentRequestIds[index - 1] > requestId) {
      index--;
    }
    if (requestId <= forgottenRequestId
        || (index > 0 && recentRequestIds[index - 1] == requestId)) {
      return false;
    }
    System.arraycopy(recentRequestIds, index, recentRequestIds, index + 1, recentCount++ - index);
    recentRequestIds[index] = requestId;
    if (recentCount == recentRequestIds.length) {
      recentCount = RECENT_REQUEST_COUNT;
      forgottenRequestId = recentRequestIds[recentCount - 1];
      System.arraycopy(recentRequestIds, recentCount, recentRequestIds, 0, recentCount);
    }
    return true;
  }

  boolean isExcluded(int stripeIndex, long nowNanos) {
    return nowNanos < exclusionEndNanos && excludedStripes.get(stripeIndex);
  }

  void recordHole(int stripeIndex, long nowNanos, RandomGenerator random) {
    if (nowNanos >= exclusionEndNanos) {
      excludedStripes.clear();
      boolean isRepeated = nowNanos < exclusionEndNanos + BACKOFF_RESET_NANOS;
      exclusionNanos = Timing.FAULT_BACKOFF.getNextDelayNanos(isRepeated ? exclusionNanos : 0);
      exclusionEndNanos = nowNanos + random.nextLong(exclusionNanos, 3 * exclusionNanos);
    }
    excludedStripes.set(stripeIndex);
  }
}
