package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.LogIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * A checksum of every intact entry in the log files of a directory, trimmed ones included. A
 * position has one candidate entry in a log (rule 1), so these tell the directories of two logs
 * apart.
 *
 * @param logId that the groups name: {@link LogIds#NONE} if none does, and {@link LogIds#LEGACY} if
 *     they differ
 * @param highestEpoch of an entry or a marker, or 0
 * @param highestOffset likewise
 * @param hasReadError whether a failed read may have hidden entries that a later one finds
 */
public record EntryFingerprints(
    List<Range> ranges, long logId, long highestEpoch, long highestOffset, boolean hasReadError) {
  /** A batch without records is smaller, and can be equal in two logs. A record has random ids. */
  private static final int MIN_UNIQUE_ENTRY_BYTES = 64;

  private static final long UNIQUE_FLAG = 1;
  private static final long RANGE_OFFSET_COUNT = 1L << 31;

  /** The position of an entry. */
  public record Location(long epoch, long offset) {}

  /**
   * Entries of one epoch, in ascending order. The high half of a fingerprint is the entry's
   * distance from {@code start}, and the low half its checksum with {@link #UNIQUE_FLAG}.
   */
  public record Range(Location start, long[] fingerprints) {}

  private interface PairPredicate {
    boolean test(long fingerprint, long otherFingerprint);
  }

  /**
   * Reads all log files, and changes nothing. Blocks.
   *
   * @throws io.sealstore.log.disk.IncompatibleDiskException if a file has another owner
   */
  public static EntryFingerprints readDirectory(Directory directory, DiskOwner owner)
      throws IOException {
    var collector = new Collector(new BlockReader(directory));
    for (String name : directory.listFiles()) {
      Optional<LogFile> file = LogFile.parseName(name);
      if (file.isPresent()) {
        ByteBuffer contents = collector.readFile(name);
        var _ = LogFile.createHeaderEnvelope(owner).decode(name, contents.array());
        collector.addRecords(contents, file.get().salt());
      }
    }
    return collector.createFingerprints();
  }

  /** Returns a position that proves {@code other} to be of another log. */
  public Optional<Location> findDifferentEntry(EntryFingerprints other) {
    return findPair(other, (fingerprint, otherFingerprint) -> fingerprint != otherFingerprint);
  }

  /** Returns whether an entry proves {@code other} to be of the same log. */
  public boolean sharesUniqueEntry(EntryFingerprints other) {
    return findPair(
            other,
            (fingerprint, otherFingerprint) ->
                fingerprint == otherFingerprint && (fingerprint & UNIQUE_FLAG) != 0)
        .isPresent();
  }

  private Optional<Location> findPair(EntryFingerprints other, PairPredicate predicate) {
    return ranges.stream()
        .flatMap(range ->
            other.ranges.stream()
                .filter(otherRange -> otherRange.start().equals(range.start()))
                .flatMap(otherRange -> findPair(range, otherRange, predicate).stream()))
        .findFirst();
  }

  private static Optional<Location> findPair(Range range, Range other, PairPredicate predicate) {
    int index = 0;
    int otherIndex = 0;
    while (index < range.fingerprints().length && otherIndex < other.fingerprints().length) {
      long fingerprint = range.fingerprints()[index];
      long otherFingerprint = other.fingerprints()[otherIndex];
      long distance = fingerprint >>> Integer.SIZE;
      long otherDistance = otherFingerprint >>> Integer.SIZE;
      if (distance == otherDistance && predicate.test(fingerprint, otherFingerprint)) {
        return Optional.of(new Location(range.start().epoch(), range.start().offset() + distance));
      }
      if (distance <= otherDistance) {
        index++;
      } else {
        otherIndex++;
      }
    }
    return Optional.empty();
  }

  private static final class Collector {
    private final BlockReader reader;
    private final Map<Location, LongStream.Builder> fingerprintsByStart =
        new TreeMap<>(
            Comparator.comparingLong(Location::epoch).thenComparingLong(Location::offset));
    private long logId = LogIds.NONE;
    private long highestEpoch;
    private long highestOffset;

    Collector(BlockReader reader) {
      this.reader = reader;
    }

    ByteBuffer readFile(String name) throws IOException {
      try (DiskFile handle = reader.getDirectory().openUncachedFile(name)) {
        ByteBuffer contents = Entries.wrap(new byte[Math.toIntExact(handle.getSize())]);
        reader.readRange(name, handle, contents, 0);
        return contents.flip();
      }
    }

    void addRecords(ByteBuffer contents, long salt) {
      int position = LogFile.HEADER_BYTES;
      while (position < contents.limit()) {
        if (RecordFormat.isIntact(contents, position, salt)) {
          addRecord(contents, position);
          position += RecordFormat.getRecordSize(RecordFormat.getEntrySize(contents, position));
        } else {
          position += RecordFormat.ALIGNMENT_BYTES;
        }
      }
    }

    EntryFingerprints createFingerprints() {
      List<Range> ranges =
          fingerprintsByStart.entrySet().stream()
              .map(entry -> new Range(entry.getKey(), entry.getValue().build().sorted().toArray()))
              .toList();
      return new EntryFingerprints(
          ranges, logId, highestEpoch, highestOffset, !reader.getErrorsByFileName().isEmpty());
    }

    private void addRecord(ByteBuffer contents, int position) {
      long epoch = RecordFormat.getEpoch(contents, position);
      long offset = RecordFormat.getOffset(contents, position);
      int size = RecordFormat.getEntrySize(contents, position);
      if (epoch == RecordFormat.SUMMARY_EPOCH) {
        long groupLogId = RecordFormat.getLogId(contents, position);
        if (groupLogId != LogIds.NONE && groupLogId != logId) {
          logId = logId == LogIds.NONE ? groupLogId : LogIds.LEGACY;
        }
        return;
      }
      highestEpoch = Math.max(highestEpoch, epoch);
      highestOffset = Math.max(highestOffset, offset);
      if (size > 0) {
        var checksum = new CRC32C();
        checksum.update(contents.array(), position + RecordFormat.HEADER_BYTES, size);
        long distance = offset % RANGE_OFFSET_COUNT;
        long flag = size >= MIN_UNIQUE_ENTRY_BYTES ? UNIQUE_FLAG : 0;
        fingerprintsByStart
            .computeIfAbsent(new Location(epoch, offset - distance), _ -> LongStream.builder())
            .add(distance << Integer.SIZE | (checksum.getValue() & ~UNIQUE_FLAG) | flag);
      }
    }
  }
}
