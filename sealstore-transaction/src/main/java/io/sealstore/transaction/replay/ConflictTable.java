package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.SortKeyLists;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The recent writes, against which replay and the sequencer's filter check reads (rule 8). */
public final class ConflictTable {

  private static final int FIRST_GROUPING_VERSION = 3;
  private static final long NO_WRITE = 0;
  private static final byte[] EMPTY_SORT_KEY = {};

  private final Generations<HashGeneration> writes;
  private final BatchSearch olderWrites;

  /** Holds no empty sort keys: a partition has only one, which {@link #writes} finds. */
  private final Generations<SortKeyGeneration> sortKeys;

  private final int maxRangeSteps;
  private int remainingRangeSteps;

  public ConflictTable(ReplayFormat format, int generationCount, int maxRangeSteps) {
    this.writes =
        new Generations<>(generationCount, () -> new HashGeneration(format.writesPerGeneration()));
    this.olderWrites = new BatchSearch(writes);
    this.sortKeys =
        new Generations<>(
            generationCount, () -> new SortKeyGeneration(format.sortKeyBytesPerGeneration()));
    this.maxRangeSteps = maxRangeSteps;
  }

  /** Returns the generations, for checkpoints. */
  List<Generations<?>> getTables() {
    return List.of(writes, sortKeys);
  }

  /** Looks up the keys of a whole section. A table that does so must do it for every section. */
  public void searchSection(ConflictSection section) {
    olderWrites.startSearch(section.getHashes(), section.getHashCount());
    for (int index = 0; index < section.getRecordCount(); index++) {
      RecordView record = section.getRecord(index);
      olderWrites.addKeys(record.getReadStart(), record.getReadEnd(), record.getSnapshot());
    }
    olderWrites.searchOlderGenerations();
    SortKeyGeneration newestSortKeys = sortKeys.getNewest();
    if (newestSortKeys != null) {
      newestSortKeys.prefetchChains(section);
    }
  }

  /** Returns the position of the last write of any key, or 0. */
  long getLastWritePosition() {
    HashGeneration newest = writes.getNewest();
    return newest == null ? NO_WRITE : newest.highestPosition;
  }

  /** Returns whether writes that these reads may conflict with have been evicted. */
  public boolean isSnapshotTooOld(long snapshot, boolean hasKeyReads, boolean hasRangeReads) {
    return ((hasKeyReads || hasRangeReads) && snapshot < writes.getEvictedPosition())
        || (hasRangeReads && snapshot < sortKeys.getEvictedPosition());
  }

  /** As the other overload, for a record of the current section. */
  public @Nullable Outcome findConflict(
      ConflictSection section, RecordView record, int formatVersion) {
    long snapshot = record.getSnapshot();
    long[] hashes = section.getHashes();
    int end = record.getReadEnd();
    HashGeneration newest = writes.getNewest();
    if (newest != null && olderWrites.isCurrent() && record.getRanges().isEmpty()) {
      int index = record.getReadStart();
      while (index != end
          && olderWrites.getValue(index) <= snapshot
          && newest.findRow(hashes[index], snapshot) == HashGeneration.NO_ROW) {
        index++;
      }
      if (index == end) {
        return null;
      }
    }
    return findConflict(
        snapshot, hashes, record.getReadStart(), end, record.getRanges(), formatVersion);
  }

  /**
   * Checks {@code hashes[start, end)} and {@code ranges} against the writes that are not evicted.
   *
   * @return null if none above {@code snapshot} conflicts; a conflict; or {@code SNAPSHOT_TOO_OLD}
   *     with position 0 if the ranges need more than {@code maxRangeSteps}
   */
  @Nullable Outcome findConflict(
      long snapshot, long[] hashes, int start, int end, List<RangeRead> ranges, int formatVersion) {
    // The latest conflict is reported, so that a retry that waits for it sees all of them.
    long latestPosition = snapshot;
    long causeHash = 0;
    // Generations are the outer loop, so that many reads share the cached index of each.
    for (int age = 0; start < end && writes.hasRowsAbove(age, latestPosition); age++) {
      HashGeneration generation = writes.getGeneration(age);
      for (int index = start; index < end; index++) {
        long position = findPosition(generation, hashes[index], latestPosition);
        if (position != NO_WRITE) {
          latestPosition = position;
          causeHash = hashes[index];
        }
      }
    }
    remainingRangeSteps = maxRangeSteps;
    List<PartitionRanges> groups = groupRanges(ranges, formatVersion);
    for (int index = 0; index < groups.size() && remainingRangeSteps >= 0; index++) {
      long position = findRangeWrite(groups.get(index), latestPosition);
      if (position != NO_WRITE) {
        latestPosition = position;
        causeHash = groups.get(index).getPartitionHash();
      }
    }
    if (latestPosition > snapshot) {
      return new Outcome(Verdict.CONFLICT, latestPosition, causeHash);
    }
    return remainingRangeSteps < 0 ? new Outcome(Verdict.SNAPSHOT_TOO_OLD, 0, 0) : null;
  }

  /** Returns the steps that the ranges took in the last check of explicit reads. */
  int getRangeStepCount() {
    return maxRangeSteps - remainingRangeSteps;
  }

  public void insertWrites(ConflictSection section, RecordView record, long position) {
    insertHashes(section.getHashes(), record.getWriteStart(), record.getWriteEnd(), position);
    for (int index = record.getListStart(); index != record.getListEnd(); index++) {
      sortKeys
          .prepareInsert(position)
          .appendList(position, section.getBytes(), section.getListOffset(index));
    }
  }

  public void insertWrite(Key key, long position) {
    insertHashes(new long[] {key.getHash()}, 0, 1, position);
    if (key.getSortKeySize() > 0) {
      sortKeys.prepareInsert(position).appendList(position, SortKeyLists.encodeKey(key), 0);
    }
  }

  /** Every write gets a row, which costs less than looking for an earlier row of its key. */
  private void insertHashes(long[] hashes, int start, int end, long position) {
    for (int index = start; index != end; ) {
      index = writes.prepareInsert(position).addRows(hashes, index, end, position);
    }
  }

  /** Returns the position of the last write of {@code hash} if it is above {@code snapshot}. */
  private long findWrite(long hash, long snapshot) {
    for (int age = 0; writes.hasRowsAbove(age, snapshot); age++) {
      long position = findPosition(writes.getGeneration(age), hash, snapshot);
      if (position != NO_WRITE) {
        return position;
      }
    }
    return NO_WRITE;
  }

  private static long findPosition(HashGeneration generation, long hash, long snapshot) {
    int row = generation.findRow(hash, snapshot);
    return row == HashGeneration.NO_ROW ? NO_WRITE : generation.getPosition(row);
  }

  /** Entries of earlier versions spend the steps of a partition's writes on each of its ranges. */
  private static List<PartitionRanges> groupRanges(List<RangeRead> ranges, int formatVersion) {
    if (ranges.isEmpty()) {
      return List.of();
    }
    return formatVersion >= FIRST_GROUPING_VERSION
        ? PartitionRanges.groupReads(ranges)
        : ranges.stream().map(PartitionRanges::wrapRead).toList();
  }

  private long findRangeWrite(PartitionRanges read, long snapshot) {
    long position = findSortKeyWrite(read, snapshot);
    if (!read.containsEmptySortKey()) {
      return position;
    }
    long hash = KeyHashes.hashKey(read.getPartitionHash(), EMPTY_SORT_KEY, 0, 0);
    return Math.max(position, findWrite(hash, snapshot));
  }

  private long findSortKeyWrite(PartitionRanges read, long snapshot) {
    for (int age = 0; sortKeys.hasRowsAbove(age, snapshot); age++) {
      SortKeyGeneration generation = sortKeys.getGeneration(age);
      int node = generation.getNewestNode(read.getPartitionHash());
      for (; node != SortKeyGeneration.NO_NODE; node = generation.getPreviousNode(node)) {
        generation.verifyNode(node);
        if (generation.getPosition(node) <= snapshot) {
          return NO_WRITE;
        }
        int stepCount = generation.searchNode(node, read);
        if (stepCount == SortKeyGeneration.IN_RANGE) {
          return generation.getPosition(node);
        }
        remainingRangeSteps -= stepCount;
        if (remainingRangeSteps < 0) {
          return NO_WRITE;
        }
      }
    }
    return NO_WRITE;
  }
}
