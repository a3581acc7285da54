package io.sealstore.transaction.file;

import io.sealstore.protocol.transaction.EntryVerdicts;
import java.util.List;

/**
 * A part of a reader's history of verdicts. Without it, a change feed could not continue across a
 * restart of all readers.
 *
 * @param firstClusterOffset below it, every reader has discarded the verdicts
 * @param firstOffset from it on, the pages of the file together are complete
 * @param bulkOffsets those of parts and of checkpoint chunks
 */
public record VerdictPage(
    long firstClusterOffset, long firstOffset, List<EntryVerdicts> verdicts, long[] bulkOffsets) {}
