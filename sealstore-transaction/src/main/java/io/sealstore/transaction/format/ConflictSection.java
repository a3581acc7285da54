package io.sealstore.transaction.format;

import static io.sealstore.transaction.format.ConflictSectionWriter.ALL_FLAGS;
import static io.sealstore.transaction.format.ConflictSectionWriter.ALL_VALIDITY_FIELDS;
import static io.sealstore.transaction.format.ConflictSectionWriter.FIXED_RECORD_BYTES;
import static io.sealstore.transaction.format.ConflictSectionWriter.FLAGS_OFFSET;
import static io.sealstore.transaction.format.ConflictSectionWriter.HASH_COUNT_OFFSET;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_COUNTERS;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_DEADLINE;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_MAXIMUMS;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_ORIGIN_POSITION;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_PIN;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_RANGES;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_VALIDITY;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_VALID_UNTIL;
import static io.sealstore.transaction.format.ConflictSectionWriter.IS_PURGE;
import static io.sealstore.transaction.format.ConflictSectionWriter.READ_END_OFFSET;
import static io.sealstore.transaction.format.ConflictSectionWriter.RUN_COUNT_OFFSET;
import static io.sealstore.transaction.format.ConflictSectionWriter.WRITE_START_OFFSET;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable decoder of the format of {@link ConflictSectionWriter}. It validates a whole section
 * before any of it is used, and allocates only for range reads, counter updates and validities. Key
 * hashes, runs and non-empty sort key lists are each numbered across the records of the section.
 */
public final class ConflictSection {
  private static final int INITIAL_KEY_CAPACITY = 64;

  private RecordView[] records = {};
  private byte[] bytes = {};
  private int cursor;
  private int recordCount;
  private int hashCount;
  private int runCount;
  private int listCount;
  private long[] hashes = new long[INITIAL_KEY_CAPACITY];
  private int[] runOffsets = new int[INITIAL_KEY_CAPACITY];
  private int[] listOffsets = new int[INITIAL_KEY_CAPACITY];

  /**
   * Decodes the section that starts at {@code offset} of {@code input} and returns its end offset.
   *
   * @throws MalformedDataException if it is invalid
   */
  int decodeSection(byte[] input, int offset) {
    bytes = input;
    cursor = offset;
    hashCount = 0;
    runCount = 0;
    listCount = 0;
    try {
      recordCount = readUnsignedShort();
      Limits.checkLimit("recordCount", recordCount, Position.MAX_RECORDS_PER_ENTRY);
      if (records.length < recordCount) {
        records = new RecordView[2 * recordCount];
        Arrays.setAll(records, _ -> new RecordView(this));
      }
      for (int index = 0; index < recordCount; index++) {
        decodeRecord(records[index]);
      }
      Limits.checkLimit("sectionEnd", cursor, input.length);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException(
          "invalid conflict section at byteOffset=" + cursor + ": " + e.getMessage(), e);
    }
    return cursor;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public RecordView getRecord(int index) {
    return records[index];
  }

  public int getHashCount() {
    return hashCount;
  }

  /** Returns the key hashes of all records. The array is reused and longer than their count. */
  public long[] getHashes() {
    return hashes;
  }

  /** Returns the array that holds the section. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getListCount() {
    return listCount;
  }

  /** Returns the offset of a non-empty list, whose sort keys are not validated. */
  public int getListOffset(int listIndex) {
    return listOffsets[listIndex];
  }

  int getRunCount() {
    return runCount;
  }

  int getBucket(int runIndex) {
    return Bytes.getUnsignedShort(bytes, runOffsets[runIndex]);
  }

  int getRunListOffset(int runIndex) {
    return runOffsets[runIndex] + Short.BYTES;
  }

  private void decodeRecord(RecordView record) {
    int recordOffset = cursor;
    int flags = bytes[recordOffset + FLAGS_OFFSET];
    record.recordOffset = recordOffset;
    cursor += FIXED_RECORD_BYTES;
    decodeHashes(record);
    decodeRuns(record);
    record.originPosition = record.getSnapshot();
    if ((flags | record.flags) != 0) {
      decodeOptionalFields(record, flags);
    }
    record.endOffset = cursor;
  }

  private void decodeHashes(RecordView record) {
    int count = Bytes.getUnsignedShort(bytes, record.recordOffset + HASH_COUNT_OFFSET);
    int readEnd = Bytes.getUnsignedShort(bytes, record.recordOffset + READ_END_OFFSET);
    int writeStart = Bytes.getUnsignedShort(bytes, record.recordOffset + WRITE_START_OFFSET);
    Limits.checkLimit("readEnd", readEnd, count);
    Limits.checkLimit("writeStart", writeStart, readEnd);
    int end = hashCount + count;
    if (end > hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * end);
    }
    record.readStart = hashCount;
    record.readEnd = hashCount + readEnd;
    record.writeStart = hashCount + writeStart;
    record.writeEnd = end;
    int offset = cursor;
    for (int index = hashCount; index != end; index++, offset += Long.BYTES) {
      hashes[index] = Bytes.getLong(bytes, offset);
    }
    cursor = offset;
    hashCount = end;
  }

  /** Has no branch on whether a list is empty, which the CPU could not predict. */
  private void decodeRuns(RecordView record) {
    int end = runCount + Bytes.getUnsignedShort(bytes, record.recordOffset + RUN_COUNT_OFFSET);
    if (end > runOffsets.length) {
      runOffsets = Arrays.copyOf(runOffsets, 2 * end);
      listOffsets = Arrays.copyOf(listOffsets, 2 * end);
    }
    int offset = cursor;
    int listEnd = listCount;
    for (int index = runCount; index != end; index++) {
      int bodySize = Bytes.getUnsignedShort(bytes, offset + Short.BYTES);
      SortKeyLists.checkBodySize(bodySize);
      runOffsets[index] = offset;
      listOffsets[listEnd] = offset + Short.BYTES;
      listEnd += -bodySize >>> (Integer.SIZE - 1);
      offset += 2 * Short.BYTES + bodySize;
    }
    record.runStart = runCount;
    record.runEnd = end;
    record.listStart = listCount;
    record.listEnd = listEnd;
    cursor = offset;
    runCount = end;
    listCount = listEnd;
  }

  private void decodeOptionalFields(RecordView record, int flags) {
    Limits.checkLimit("flags", flags & 0xFF, ALL_FLAGS);
    // The lists of a reused view are empty while its flags are 0, even after an exception.
    record.flags |= flags;
    if ((flags & HAS_ORIGIN_POSITION) != 0) {
      record.originPosition = readLong();
    }
    record.ranges = (flags & HAS_RANGES) != 0 ? decodeRanges() : List.of();
    record.counterUpdates =
        (flags & HAS_COUNTERS) != 0 ? decodeCounterUpdates((flags & HAS_MAXIMUMS) != 0) : List.of();
    record.validity = (flags & HAS_VALIDITY) != 0 ? decodeValidity() : Validity.UNLIMITED;
    if ((flags & IS_PURGE) != 0) {
      record.listEnd = record.listStart; // A purge conflicts with no range read.
    }
    record.flags = flags;
    if (record.isPin()) {
      int readCount = record.readEnd - record.readStart + record.ranges.size();
      Limits.checkLimit("pinnedReadCount", readCount, Limits.MAX_RECORD_KEYS);
    }
  }

  private Validity decodeValidity() {
    int fields = bytes[cursor++] & 0xFF;
    Limits.checkLimit("validityFields", fields, ALL_VALIDITY_FIELDS);
    return new Validity(
        (fields & HAS_VALID_UNTIL) != 0 ? readLong() : Validity.NEVER,
        (fields & HAS_DEADLINE) != 0 ? readLong() : Validity.NEVER,
        (fields & HAS_DEADLINE) != 0 ? readLong() : 0,
        (fields & HAS_PIN) != 0 ? readLong() : Validity.NO_PIN);
  }

  private List<RangeRead> decodeRanges() {
    List<RangeRead> ranges = new ArrayList<>();
    for (int count = readUnsignedShort(); count > 0; count--) {
      ranges.add(new RangeRead(readLong(), new SortKeyRange(readBytes(), readBytes())));
    }
    return ranges;
  }

  private List<CounterUpdate> decodeCounterUpdates(boolean hasMaximums) {
    List<CounterUpdate> updates = new ArrayList<>();
    for (int count = readUnsignedShort(); count > 0; count--) {
      long delta = readLong();
      long minimum = readLong();
      long maximum = hasMaximums ? readLong() : Long.MAX_VALUE;
      updates.add(new CounterUpdate(Key.wrapEncoded(readBytes()), delta, minimum, maximum));
    }
    return updates;
  }

  private long readLong() {
    cursor += Long.BYTES;
    return Bytes.getLong(bytes, cursor - Long.BYTES);
  }

  private int readUnsignedShort() {
    cursor += Short.BYTES;
    return Bytes.getUnsignedShort(bytes, cursor - Short.BYTES);
  }

  private byte[] readBytes() {
    byte[] result = new byte[readUnsignedShort()];
    System.arraycopy(bytes, cursor, result, 0, result.length);
    cursor += result.length;
    return result;
  }
}
