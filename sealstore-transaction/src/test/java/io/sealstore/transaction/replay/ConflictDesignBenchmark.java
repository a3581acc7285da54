package io.sealstore.transaction.replay;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.ConflictSection.RecordView;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Compares the conflict table with a 64 MiB set-associative table, in which a scan reads, and a
 * write also writes, the hash of its partition. Times include decoding.
 */
final class ConflictDesignBenchmark {
  private static final int PROBE_COUNT = 100_000;
  private static final long[] NO_HASHES = {};
  private static final BatchEntry BATCH = new BatchEntry(new BucketRange(0, 1));
  private static final ConflictSection SECTION = BATCH.getSection();

  private ConflictDesignBenchmark() {}

  /** Four ways per cache line. The oldest way bounds the position of every evicted key. */
  private static final class SetAssociativeTable {
    private final long[] cells = new long[8 << 20];
    private long prefetchSum;

    long getPositionBound(long hash) {
      int way = findWay(hash);
      return cells[way + 1];
    }

    void putPosition(long hash, long position) {
      int way = findWay(hash);
      cells[way] = hash;
      cells[way + 1] = position;
    }

    int getSet(long hash) {
      return ((int) hash << 3) & (cells.length - 1);
    }

    private int findWay(long hash) {
      int set = getSet(hash);
      int oldest = set;
      for (int way = set; way < set + 8; way += 2) {
        if (cells[way] == hash) {
          return way;
        }
        oldest = cells[way + 1] < cells[oldest + 1] ? way : oldest;
      }
      return oldest;
    }
  }

  static void main() {
    List<byte[]> entries = ReplayBenchmark.createEntries(new BucketRange(0, 1), 2000);
    for (int run = 0; run < 5; run++) {
      var generational = new ConflictTable(ReplayFormat.DEFAULT, 80);
      var associative = new SetAssociativeTable();
      long startNanos = System.nanoTime();
      replayGenerational(entries, generational);
      long middleNanos = System.nanoTime();
      replayAssociative(entries, associative);
      long recordCount = (long) entries.size() * ReplayBenchmark.BATCH_SIZE;
      System.out.printf(
          "nanosPerRecord: generational=%d, associative=%d%n",
          (middleNanos - startNanos) / recordCount,
          (System.nanoTime() - middleNanos) / recordCount);
      if (run == 4) {
        for (int age : new int[] {2000, 25_000, 250_000, 1_000_000}) {
          long snapshot = Position.getSnapshotAt(entries.size() - age / ReplayBenchmark.BATCH_SIZE);
          System.out.print("age=" + age);
          probeKeys(generational, associative, snapshot);
          probeRanges(generational, associative, snapshot);
        }
      }
    }
  }

  private static void replayGenerational(List<byte[]> entries, ConflictTable table) {
    for (int offset = 1; offset <= entries.size(); offset++) {
      BATCH.decodeEntry(entries.get(offset - 1));
      table.prefetchRows(SECTION);
      for (int index = 0; index < SECTION.getRecordCount(); index++) {
        RecordView record = SECTION.getRecord(index);
        if (table.findConflict(
                record.getSnapshot(),
                SECTION.getReadHashes(),
                record.getReadStart(),
                record.getReadEnd(),
                record.getRanges())
            == null) {
          table.insertWrites(SECTION, record, Position.pack(offset, index));
        }
      }
    }
  }

  private static void replayAssociative(List<byte[]> entries, SetAssociativeTable table) {
    for (int offset = 1; offset <= entries.size(); offset++) {
      BATCH.decodeEntry(entries.get(offset - 1));
      for (int write = 0; write < SECTION.getWriteCount(); write++) {
        table.prefetchSum +=
            table.cells[table.getSet(SECTION.getWriteHashes()[write])]
                + table.cells[table.getSet(SECTION.getPartitionHash(write))];
      }
      for (int index = 0; index < SECTION.getRecordCount(); index++) {
        RecordView record = SECTION.getRecord(index);
        boolean hasConflict = false;
        for (int read = record.getReadStart(); read < record.getReadEnd(); read++) {
          hasConflict |=
              table.getPositionBound(SECTION.getReadHashes()[read]) > record.getSnapshot();
        }
        for (int write = record.getWriteStart();
            write < record.getWriteEnd() && !hasConflict;
            write++) {
          table.putPosition(SECTION.getWriteHashes()[write], Position.pack(offset, index));
          if (SECTION.getSortKeySize(write) > 0) {
            table.putPosition(SECTION.getPartitionHash(write), Position.pack(offset, index));
          }
        }
      }
    }
  }

  /** The keys were never written, so every conflict is false. */
  private static void probeKeys(ConflictTable exact, SetAssociativeTable other, long snapshot) {
    long[] hashes = new SplittableRandom(2).longs(PROBE_COUNT).toArray();
    long startNanos = System.nanoTime();
    boolean hasConflict = exact.findConflict(snapshot, hashes, 0, PROBE_COUNT, List.of()) != null;
    long elapsedNanos = System.nanoTime() - startNanos;
    int falseCount = 0;
    for (long hash : hashes) {
      falseCount += other.getPositionBound(hash) > snapshot ? 1 : 0;
    }
    System.out.printf(
        " keys: exact=%b tooOld=%b in %d ns, associative=%.3f%%;",
        hasConflict,
        exact.isSnapshotTooOld(snapshot, true, true),
        elapsedNanos / PROBE_COUNT,
        100.0 * falseCount / PROBE_COUNT);
  }

  /** Each range is one row of 25 seats in a section that is drawn like those of the writes. */
  private static void probeRanges(ConflictTable exact, SetAssociativeTable other, long snapshot) {
    var generator = new OnsaleRecords();
    int exactCount = 0;
    int partitionCount = 0;
    long elapsedNanos = 0;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      String section = generator.pickSection();
      int firstSeat = probe % 20 * 25;
      List<RangeRead> ranges =
          TestRecords.readRange(
                  OnsaleRecords.createSeat(section, firstSeat),
                  OnsaleRecords.createSeat(section, firstSeat + 25))
              .ranges();
      long startNanos = System.nanoTime();
      exactCount += exact.findConflict(snapshot, NO_HASHES, 0, 0, ranges) != null ? 1 : 0;
      elapsedNanos += System.nanoTime() - startNanos;
      partitionCount +=
          other.getPositionBound(ranges.getFirst().partitionHash()) > snapshot ? 1 : 0;
    }
    System.out.printf(
        " ranges: exact=%.2f%% in %d ns, partition=%.2f%%%n",
        100.0 * exactCount / PROBE_COUNT,
        elapsedNanos / PROBE_COUNT,
        100.0 * partitionCount / PROBE_COUNT);
  }
}
