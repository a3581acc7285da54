package io.sealstore.transaction.file;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.FeedKeys;
import java.util.List;

/**
 * A part of a reader's history of verdicts. Without it, a change feed could not continue across a
 * restart of all readers.
 *
 * @param firstClusterOffset below it, every reader has discarded the verdicts
 * @param firstOffset from it on, the pages of the file together are complete
 * @param bulkOffsets those of parts and of checkpoint chunks
 * @param archives the ranges whose verdicts are in the log instead (rule 18)
 * @param marks the offsets at which a named feed lets the log be trimmed
 */
public record VerdictPage(
    long firstClusterOffset,
    long firstOffset,
    List<EntryVerdicts> verdicts,
    long[] bulkOffsets,
    @Since(5) List<Archive> archives,
    @Since(5) List<LogMark> marks) {
  /** The entry at {@code entryOffset} has the verdicts of {@code [fromOffset, toOffset)}. */
  public record Archive(long fromOffset, long toOffset, long entryOffset) {}

  /** The state of replay after {@code offset}, at which no part awaited its record. */
  public record LogMark(long offset, long logBytes, long timeMillis) {}

  /** Creates a page that version 4 can express. */
  public VerdictPage(
      long firstClusterOffset, long firstOffset, List<EntryVerdicts> verdicts, long[] bulkOffsets) {
    this(firstClusterOffset, firstOffset, verdicts, bulkOffsets, List.of(), List.of());
  }

  int getRequiredVersion() {
    return archives.isEmpty() && marks.isEmpty()
        ? VersionRange.FIRST_VERSION
        : FeedKeys.FIRST_VERSION;
  }
}
