package io.sealstore.protocol.transaction;

import io.sealstore.protocol.transaction.EntryVerdicts.SkippedRecord;
import java.util.List;

/**
 * What one reader knows of a released offset. It has no verdicts and digests for an offset that
 * precedes the checkpoint from which it restored, or that has left its bounded history.
 *
 * @param skippedRecords if {@code hasVerdicts}, all records that did not commit at their position
 * @param digests empty, or one element
 */
public record ReplayedOffset(
    long offset,
    long epoch,
    boolean isNoOp,
    boolean hasVerdicts,
    List<SkippedRecord> skippedRecords,
    List<StateDigests> digests) {}
