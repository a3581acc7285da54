package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.ReserveFiles;
import io.sealstore.protocol.log.Entries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * The intact records of one log file, compared with the summaries of what was once durable in it. A
 * record that a summary counts and the scan lacks is damaged. After the last summary it is torn,
 * and so was never acknowledged.
 */
final class FileScan {
  /**
   * What happens to the intact records after the last summary. Their fsync may have failed, so that
   * only a cache of the device holds them (rule 3).
   */
  enum TailPolicy {
    /** They were never acknowledged. */
    IGNORE,
    /** A lost summary may have counted them, so they count after another write and its fsync. */
    REWRITE,
    /** An earlier format version may have acknowledged them without a summary. */
    KEEP
  }

  private final FileIndex index;
  private final Queue<FileSummary> summaries =
      new PriorityQueue<>(Comparator.comparingLong(FileSummary::endPosition));
  private FileSummary lastSummary;
  private int lastGroupPosition;
  private long lastGroupRecordCount;
  private boolean hasCompleteTail;
  private boolean hasReadError;
  private int lostEntryCount;
  private int lostMarkerCount;
  private Position lostEntryBound = Position.NONE;
  private Position lostMarkerBound = Position.NONE;

  private FileScan(LogFile file) {
    this.index = new FileIndex(file);
    this.lastSummary = index.getSummary();
  }

  /** {@code storedSummary} is the newest summary of its log file that another file holds. */
  static FileScan scanFile(
      BlockReader reader, DiskOwner owner, FileSummary storedSummary, TailPolicy tailPolicy)
      throws IOException {
    LogFile file = storedSummary.file();
    var scan = new FileScan(file);
    ByteBuffer contents = readDevice(reader, file);
    scan.hasReadError = reader.getErrorsByFileName().containsKey(file.getName());
    // A partial write to an unreadable block would fail at every start.
    if (tailPolicy == TailPolicy.REWRITE && !scan.hasReadError) {
      TailCopy.restoreTail(reader.getDirectory(), owner, file, contents);
    }
    List<StoredRecord> records = scan.parseRecords(contents, file.salt());
    long tailPosition =
        scan.summaries.stream()
            .mapToLong(FileSummary::endPosition)
            .reduce(storedSummary.endPosition(), Math::max);
    // The caller reports a truncation, which needs no bound of the lost records.
    if (contents.limit() >= storedSummary.endPosition()) {
      scan.summaries.add(storedSummary);
    }
    Predicate<StoredRecord> isInTail =
        record -> Extents.getPosition(record.extent()) >= tailPosition;
    scan.hasCompleteTail =
        scan.lastGroupPosition >= tailPosition
            && scan.lastGroupRecordCount > 0
            && scan.lastGroupRecordCount == records.stream().filter(isInTail).count();
    switch (tailPolicy) {
      case IGNORE -> records.removeIf(isInTail);
      case REWRITE -> {
        List<Long> extents = new ArrayList<>();
        if (scan.lastGroupPosition >= Math.max(tailPosition, LogFile.HEADER_BYTES)) {
          extents.add(
              Extents.pack(
                  scan.lastGroupPosition,
                  RecordFormat.getEntrySize(contents, scan.lastGroupPosition)));
        }
        records.stream().filter(isInTail).map(StoredRecord::extent).forEach(extents::add);
        rewriteRecords(reader.getDirectory(), owner, file, contents, extents);
      }
      case KEEP -> {}
    }
    for (StoredRecord record : records) {
      scan.compareSummariesThrough(Extents.getPosition(record.extent()));
      scan.index.addRecord(record.epoch(), record.offset(), record.extent());
    }
    scan.compareSummariesThrough(Long.MAX_VALUE);
    return scan;
  }

  FileIndex getIndex() {
    return index;
  }

  /** Returns whether exactly one group, with all of its records, follows the last summary. */
  boolean hasCompleteTail() {
    return hasCompleteTail;
  }

  Optional<FileDamage> findDamage() {
    int lostCount = lostEntryCount + lostMarkerCount;
    return lostCount == 0
        ? Optional.empty()
        : Optional.of(
            new FileDamage(
                createSummary(), lostCount, lostEntryBound, lostMarkerBound, hasReadError));
  }

  /** Counts the lost records too, so that every later scan misses them again. */
  FileSummary createSummary() {
    FileSummary found = index.getSummary();
    return new FileSummary(
        found.file(),
        Math.max(found.endPosition(), lastSummary.endPosition()),
        found.entryCount() + lostEntryCount,
        found.markerCount() + lostMarkerCount,
        Math.max(found.highestEpoch(), lastSummary.highestEpoch()),
        Math.max(found.highestOffset(), lastSummary.highestOffset()));
  }

  private record StoredRecord(long epoch, long offset, long extent) {}

  private static void rewriteRecords(
      Directory directory, DiskOwner owner, LogFile file, ByteBuffer contents, List<Long> extents)
      throws IOException {
    if (extents.isEmpty()) {
      return;
    }
    int startPosition = extents.stream().mapToInt(FileScan::getStartPosition).min().orElseThrow();
    int endPosition = extents.stream().mapToInt(FileScan::getEndPosition).max().orElseThrow();
    byte[] bytes = new byte[endPosition - startPosition];
    contents.get(startPosition, bytes);
    new TailCopy(startPosition, bytes).writeIfSpaceAllows(directory, owner, file);
    ReserveFiles.runWrite(
        directory,
        () -> {
          try (DiskFile handle = directory.openFile(file.getName())) {
            for (long extent : extents) {
              int position = getStartPosition(extent);
              handle.write(contents.slice(position, getEndPosition(extent) - position), position);
            }
            handle.sync();
          }
        });
  }

  private static int getStartPosition(long extent) {
    return Math.toIntExact(Extents.getPosition(extent));
  }

  private static int getEndPosition(long extent) {
    return getStartPosition(extent) + RecordFormat.HEADER_BYTES + Extents.getEntrySize(extent);
  }

  /** Bypasses the page cache, which hides damage. */
  private static ByteBuffer readDevice(BlockReader reader, LogFile file) throws IOException {
    try (DiskFile handle = reader.getDirectory().openUncachedFile(file.getName())) {
      // After a crash of an earlier format version, the last group may not have reached the medium
      // yet.
      handle.sync();
      ByteBuffer contents = Entries.wrap(new byte[Math.toIntExact(handle.getSize())]);
      reader.readRange(file.getName(), handle, contents, 0);
      return contents.flip();
    }
  }

  /** After padding or a bad record, it continues at the next aligned occurrence of the salt. */
  private List<StoredRecord> parseRecords(ByteBuffer contents, long salt) {
    List<StoredRecord> records = new ArrayList<>();
    int position = LogFile.HEADER_BYTES;
    while (position < contents.limit()) {
      if (!RecordFormat.isIntact(contents, position, salt)) {
        position += RecordFormat.ALIGNMENT_BYTES;
        continue;
      }
      long epoch = RecordFormat.getEpoch(contents, position);
      int size = RecordFormat.getEntrySize(contents, position);
      if (epoch == RecordFormat.SUMMARY_EPOCH) {
        summaries.add(RecordFormat.getSummary(contents, position));
        lastGroupPosition = position;
        lastGroupRecordCount = RecordFormat.getOffset(contents, position);
      } else {
        long offset = RecordFormat.getOffset(contents, position);
        records.add(new StoredRecord(epoch, offset, Extents.pack(position, size)));
      }
      position += RecordFormat.getRecordSize(size);
    }
    return records;
  }

  /** The first summary that counts a lost record gives the lowest bound of its position. */
  private void compareSummariesThrough(long position) {
    FileSummary found = index.getSummary();
    while (!summaries.isEmpty() && summaries.element().endPosition() <= position) {
      lastSummary = summaries.remove();
      if (lastSummary.entryCount() - found.entryCount() > lostEntryCount) {
        lostEntryCount = lastSummary.entryCount() - found.entryCount();
        lostEntryBound = lastSummary.getHighestPosition();
      }
      if (lastSummary.markerCount() - found.markerCount() > lostMarkerCount) {
        lostMarkerCount = lastSummary.markerCount() - found.markerCount();
        lostMarkerBound = lastSummary.getHighestPosition();
      }
    }
  }
}
