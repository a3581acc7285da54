package io.sealstore.protocol.transaction;

import java.util.List;

/**
 * What replay derived from the batch at {@code offset} and the log does not hold. Every record that
 * is not in {@code skippedRecords} committed at its own position.
 *
 * @param skippedRecords in ascending order of index
 * @param counterValues for each committed record in order, the resulting value of each counter that
 *     it updated, in the order of the counters' first updates in that record
 * @param partOffsets for a split batch that committed, the entries with its mutations, in order
 */
public record EntryVerdicts(
    long offset, List<SkippedRecord> skippedRecords, long[] counterValues, long[] partOffsets) {
  /** A record without effect: an abort, or a later copy with the outcome of the first one. */
  public record SkippedRecord(int index, Outcome outcome) {}

  /** Returns the verdicts of a batch whose records all committed and updated no counter. */
  public static EntryVerdicts ofPlainCommits(long offset) {
    return new EntryVerdicts(offset, List.of(), new long[0], new long[0]);
  }

  /** Returns an estimate of the heap that this object and its map entry occupy. */
  public long getHeapBytes() {
    return 160
        + 72L * skippedRecords.size()
        + (long) Long.BYTES * (counterValues.length + partOffsets.length);
  }
}
