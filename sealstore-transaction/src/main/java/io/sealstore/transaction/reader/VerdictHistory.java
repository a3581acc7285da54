package io.sealstore.transaction.reader;

import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.transaction.checkpoint.ArchiveEntries;
import io.sealstore.transaction.checkpoint.ArchiveEntries.ArchiveHeader;
import io.sealstore.transaction.file.VerdictPage;
import io.sealstore.transaction.file.VerdictPage.Archive;
import io.sealstore.transaction.file.VerdictPage.LogMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts and counter results of the untrimmed log, as far as this reader has replayed it. A
 * batch of plain commits takes no memory, and neither does a range that is archived in the log.
 */
final class VerdictHistory {
  /** A page is one block of a file, and ends with the entry that reaches this size in the heap. */
  private static final int PAGE_BYTES = 64 << 10;

  private record StoredVerdicts(EntryVerdicts verdicts, int checksum) {}

  private final long maxBytes;
  private final NavigableMap<Long, StoredVerdicts> verdictsByOffset = new TreeMap<>();

  /** The parts and checkpoint chunks. They are large, and no commit has a position in them. */
  private final NavigableSet<Long> bulkOffsets = new TreeSet<>();

  /** By first offset. They do not overlap, and memory has nothing of their ranges. */
  private final NavigableMap<Long, Archive> archives = new TreeMap<>();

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

  /** Returns the history from {@code fromOffset} on, with {@code marks} in its first page. */
  List<VerdictPage> exportPages(long fromOffset, List<LogMark> marks) {
    long startOffset = Math.max(fromOffset, getFirstOffset());
    List<VerdictPage> pages = new ArrayList<>();
    long[] bulk = bulkOffsets.tailSet(startOffset).stream().mapToLong(Long::longValue).toArray();
    List<Archive> archived =
        archives.values().stream().filter(archive -> archive.toOffset() > startOffset).toList();
    pages.add(new VerdictPage(firstOffset, startOffset, List.of(), bulk, archived, marks));
    Iterator<StoredVerdicts> remaining = verdictsByOffset.tailMap(startOffset).values().iterator();
    while (remaining.hasNext()) {
      List<EntryVerdicts> verdicts = new ArrayList<>();
      for (long pageBytes = 0; pageBytes < PAGE_BYTES && remaining.hasNext(); ) {
        verdicts.add(verifyVerdicts(remaining.next()));
        pageBytes += verdicts.getLast().getHeapBytes();
      }
      pages.add(new VerdictPage(firstOffset, startOffset, verdicts, new long[0]));
    }
    return pages;
  }

  void importPage(VerdictPage page) {
    firstReplayedOffset = page.firstOffset();
    discardBelow(page.firstClusterOffset());
    page.verdicts().forEach(this::addVerdicts);
    Arrays.stream(page.bulkOffsets()).forEach(bulkOffsets::add);
    page.archives().forEach(archive -> archives.put(archive.fromOffset(), archive));
  }

  /** Returns an entry that archives the oldest verdicts in memory, of which there must be some. */
  byte[] createArchiveEntry(long maxPageBytes) {
    long fromOffset = verdictsByOffset.firstKey();
    long toOffset = Math.min(findSourceEnd(fromOffset), verdictsByOffset.lastKey() + 1);
    List<EntryVerdicts> verdicts = new ArrayList<>();
    long pageBytes = 0;
    for (StoredVerdicts stored : verdictsByOffset.headMap(toOffset).values()) {
      if (pageBytes >= maxPageBytes) {
        toOffset = stored.verdicts().offset();
        break;
      }
      verdicts.add(verifyVerdicts(stored));
      pageBytes += stored.verdicts().getHeapBytes();
    }
    long[] bulk =
        bulkOffsets.subSet(fromOffset, toOffset).stream().mapToLong(Long::longValue).toArray();
    return ArchiveEntries.encodeEntry(
        new ArchiveHeader(fromOffset, toOffset), new VerdictPage(0, fromOffset, verdicts, bulk));
  }

  /** Frees the first part of a range that no earlier entry has archived. */
  void addArchive(ArchiveHeader header, long entryOffset) {
    long fromOffset = header.fromOffset();
    while (findArchive(fromOffset) != null) {
      fromOffset = findSourceEnd(fromOffset);
    }
    long toOffset = Math.min(Math.min(header.toOffset(), entryOffset), findSourceEnd(fromOffset));
    if (fromOffset < toOffset) {
      archives.put(fromOffset, new Archive(fromOffset, toOffset, entryOffset));
      removeVerdicts(fromOffset, toOffset);
    }
  }

  /** Returns null if memory has the verdicts of {@code offset}. */
  @Nullable Archive findArchive(long offset) {
    var entry = archives.floorEntry(offset);
    return entry != null && offset < entry.getValue().toOffset() ? entry.getValue() : null;
  }

  /** Returns the end of the archive, or of the range in memory, that contains {@code offset}. */
  long findSourceEnd(long offset) {
    Archive archive = findArchive(offset);
    return archive != null
        ? archive.toOffset()
        : Objects.requireNonNullElse(archives.higherKey(offset), Long.MAX_VALUE);
  }

  void addBulkOffset(long offset) {
    bulkOffsets.add(offset);
  }

  boolean isBulkOffset(long offset) {
    return bulkOffsets.contains(offset);
  }

  void discardBelow(long offset) {
    firstOffset = Math.max(firstOffset, offset);
    removeVerdicts(0, firstOffset);
    while (!archives.isEmpty() && archives.firstEntry().getValue().toOffset() <= firstOffset) {
      archives.pollFirstEntry();
    }
  }

  /** Returns null if {@code offset}, which must be in memory, holds nothing but plain commits. */
  @Nullable EntryVerdicts findVerdicts(long offset) {
    StoredVerdicts stored = verdictsByOffset.get(offset);
    return stored == null ? null : verifyVerdicts(stored);
  }

  private void removeVerdicts(long fromOffset, long toOffset) {
    bulkOffsets.subSet(fromOffset, toOffset).clear();
    Map<Long, StoredVerdicts> removed = verdictsByOffset.subMap(fromOffset, toOffset);
    removed.values().forEach(stored -> sizeBytes -= stored.verdicts().getHeapBytes());
    removed.clear();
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
