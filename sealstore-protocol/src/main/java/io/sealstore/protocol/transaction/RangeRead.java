package io.sealstore.protocol.transaction;

/** The part of a partition that a scan covered, including the keys that were absent. */
public record RangeRead(long partitionHash, SortKeyRange range) {
  /** Returns what this read counts towards the size of a record. */
  int getSizeBytes() {
    return Long.BYTES + range.from().length + range.to().length;
  }
}
