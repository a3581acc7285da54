package io.sealstore.transaction.reader;

import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.transaction.checkpoint.VerdictArchive;
import io.sealstore.transaction.file.VerdictPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts and counter results of the untrimmed log, as far as this reader has replayed it. A
 * batch of plain commits takes no memory.
 */
final class VerdictHistory implements VerdictArchive {
  private static final int PAGE_ENTRY_COUNT = 256;

  private record StoredVerdicts(EntryVerdicts verdicts, int checksum) {}

  private final long maxBytes;
  private final NavigableMap<Long, StoredVerdicts> verdictsByOffset = new TreeMap<>();

  /** The parts and checkpoint chunks. They are large, and no commit has a position in them. */
  private final NavigableSet<Long> bulkOffsets = new TreeSet<>();

  private long firstOffset;
  private long firstReplayedOffset;
  private long sizeBytes;

  VerdictHistory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the offset below which every reader has discarded the verdicts. */
  long getFirstClusterOffset() {
    return firstOffset;
  }

  /**
   * Returns the lowest offset whose verdicts are known, which is higher after a restored
   * checkpoint.
   */
  long getFirstOffset() {
    return Math.max(firstOffset, firstReplayedOffset);
  }

  /** Has no effect if a checkpoint has supplied the verdicts before {@code offset}. */
  void setFirstReplayedOffset(long offset) {
    if (firstReplayedOffset == 0) {
      firstReplayedOffset = offset;
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addVerdicts(EntryVerdicts verdicts) {
    verdictsByOffset.put(
        verdicts.offset(), new StoredVerdicts(verdicts, computeChecksum(verdicts)));
    sizeBytes += verdicts.getHeapBytes();
    while (sizeBytes > maxBytes) {
      discardBelow(verdictsByOffset.firstKey() + 1);
    }
  }

  @Override
  public List<VerdictPage> exportPages(long fromOffset) {
    long startOffset = Math.max(fromOffset, getFirstOffset());
    List<VerdictPage> pages = new ArrayList<>();
    long[] bulk = bulkOffsets.tailSet(startOffset).stream().mapToLong(Long::longValue).toArray();
    pages.add(new VerdictPage(firstOffset, startOffset, List.of(), bulk));
    verdictsByOffset.tailMap(startOffset).values().stream()
        .map(VerdictHistory::verifyVerdicts)
        .gather(Gatherers.windowFixed(PAGE_ENTRY_COUNT))
        .forEach(verdicts ->
            pages.add(new VerdictPage(firstOffset, startOffset, verdicts, new long[0])));
    return pages;
  }

  @Override
  public void importPage(VerdictPage page) {
    firstReplayedOffset = page.firstOffset();
    discardBelow(page.firstClusterOffset());
    page.verdicts().forEach(this::addVerdicts);
    Arrays.stream(page.bulkOffsets()).forEach(bulkOffsets::add);
  }

  void addBulkOffset(long offset) {
    bulkOffsets.add(offset);
  }

  boolean isBulkOffset(long offset) {
    return bulkOffsets.contains(offset);
  }

  void discardBelow(long offset) {
    firstOffset = Math.max(firstOffset, offset);
    bulkOffsets.headSet(firstOffset).clear();
    while (!verdictsByOffset.isEmpty() && verdictsByOffset.firstKey() < firstOffset) {
      sizeBytes -= verdictsByOffset.pollFirstEntry().getValue().verdicts().getHeapBytes();
    }
  }

  /** Returns null if {@code offset}, which must be known, holds nothing but plain commits. */
  @Nullable EntryVerdicts findVerdicts(long offset) {
    StoredVerdicts stored = verdictsByOffset.get(offset);
    return stored == null ? null : verifyVerdicts(stored);
  }

  private static EntryVerdicts verifyVerdicts(StoredVerdicts stored) {
    if (stored.checksum() != computeChecksum(stored.verdicts())) {
      throw new IllegalStateException(
          "the verdicts of offset=" + stored.verdicts().offset() + " changed in memory");
    }
    return stored.verdicts();
  }

  /** Every step multiplies by an odd number, so one flipped bit always changes the result. */
  private static int computeChecksum(EntryVerdicts verdicts) {
    return Objects.hash(
        verdicts.offset(),
        verdicts.skippedRecords(),
        Arrays.hashCode(verdicts.counterValues()),
        Arrays.hashCode(verdicts.partOffsets()));
  }
}
