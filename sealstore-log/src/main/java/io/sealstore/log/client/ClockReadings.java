package io.sealstore.log.client;

/** The wall clocks of the replicas that have confirmed one round of the barrier (rule 13). */
public final class ClockReadings {
  /** Readings that are further apart do not count as the same time. */
  public static final long MAX_SPREAD_MILLIS = 100;

  /** The difference of two synchronized clocks that are read at one instant. */
  static final long MAX_SKEW_MILLIS = 10;

  private final int tolerance;

  /** In ascending order. */
  private final long[] readingsMillis;

  private final int[] replicaIndexes;
  private int readingCount;
  private int replicaMask;

  public ClockReadings(int tolerance, int replicaCount) {
    this.tolerance = tolerance;
    this.readingsMillis = new long[replicaCount];
    this.replicaIndexes = new int[replicaCount];
  }

  /** Ignores all but the first reading of a replica. */
  public void addReading(int replicaIndex, long wallClockMillis) {
    if ((replicaMask & 1 << replicaIndex) != 0) {
      return;
    }
    replicaMask |= 1 << replicaIndex;
    int index = readingCount++;
    for (; index > 0 && readingsMillis[index - 1] > wallClockMillis; index--) {
      readingsMillis[index] = readingsMillis[index - 1];
      replicaIndexes[index] = replicaIndexes[index - 1];
    }
    readingsMillis[index] = wallClockMillis;
    replicaIndexes[index] = replicaIndex;
  }

  int getReplicaMask() {
    return replicaMask;
  }

  public boolean hasQuorum() {
    return readingCount > tolerance;
  }

  /** Returns the (f+1)th highest reading, which a correct clock has reached. */
  public long getPassedMillis() {
    return readingsMillis[readingCount - 1 - tolerance];
  }

  /** Returns the (f+1)th lowest reading, which a correct clock has not exceeded. */
  public long getUpperMillis() {
    return readingsMillis[tolerance];
  }

  /** Returns whether taking the readings within {@code durationMillis} explains their bounds. */
  boolean hasAgreement(long durationMillis) {
    return hasQuorum()
        && getUpperMillis() - getPassedMillis() <= computeMaxSpreadMillis(durationMillis);
  }

  /** Returns the f+1 replicas whose readings are closest to each other, or 0 if those disagree. */
  int findClosestQuorumMask(long durationMillis) {
    int bestStart = 0;
    for (int start = 1; start + tolerance < readingCount; start++) {
      if (getSpreadMillis(start) < getSpreadMillis(bestStart)) {
        bestStart = start;
      }
    }
    if (getSpreadMillis(bestStart) > computeMaxSpreadMillis(durationMillis)) {
      return 0;
    }
    int mask = 0;
    for (int index = bestStart; index <= bestStart + tolerance; index++) {
      mask |= 1 << replicaIndexes[index];
    }
    return mask;
  }

  private static long computeMaxSpreadMillis(long durationMillis) {
    return Math.min(MAX_SPREAD_MILLIS, durationMillis + MAX_SKEW_MILLIS);
  }

  private long getSpreadMillis(int start) {
    return readingsMillis[start + tolerance] - readingsMillis[start];
  }
}
