package io.sealstore.protocol.transaction;

/**
 * How a transaction has fared so far. The sequencer's filter uses it to reserve keys for one that
 * keeps conflicting. It never affects a verdict.
 *
 * @param conflictCount the number of earlier attempts that ended in a conflict
 * @param firstSnapshot the snapshot of the first attempt, which orders transactions by age
 * @param attemptMicros the time from this attempt's first read to its commit request
 */
public record Contention(int conflictCount, long firstSnapshot, int attemptMicros) {
  /** A first attempt. */
  public static final Contention NONE = new Contention(0, 0, 0);
}
