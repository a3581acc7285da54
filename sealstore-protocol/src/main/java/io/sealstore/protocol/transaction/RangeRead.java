package io.sealstore.protocol.transaction;

/** The part of a partition that a scan covered, including the keys that were absent. */
public record RangeRead(long partitionHash, SortKeyRange range) {}
