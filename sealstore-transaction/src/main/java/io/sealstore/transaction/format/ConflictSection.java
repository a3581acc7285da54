package io.sealstore.transaction.format;

import static io.sealstore.protocol.transaction.RecordFormat.FIXED_RECORD_BYTES;
import static io.sealstore.protocol.transaction.RecordFormat.FLAGS_OFFSET;
import static io.sealstore.protocol.transaction.RecordFormat.HASH_COUNT_OFFSET;
import static io.sealstore.protocol.transaction.RecordFormat.IS_PURGE;
import static io.sealstore.protocol.transaction.RecordFormat.READ_END_OFFSET;
import static io.sealstore.protocol.transaction.RecordFormat.RUN_COUNT_OFFSET;
import static io.sealstore.protocol.transaction.RecordFormat.WRITE_START_OFFSET;

import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.OptionalFields;
import io.sealstore.protocol.transaction.RecordFormat;
import io.sealstore.protocol.transaction.SortKeyLists;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable decoder of a {@code u16} count and that many {@linkplain RecordFormat conflict
 * records}. It validates a whole section before any of it is used, and allocates only for range
 * reads, counter updates and validities. Key hashes, runs and non-empty sort key lists are each
 * numbered across the records of the section.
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

  static int computeSizeBytes(List<TransactionRecord> records) {
    int sizeBytes = Short.BYTES;
    for (TransactionRecord record : records) {
      sizeBytes += record.getConflictBytes();
    }
    return sizeBytes;
  }

  static ByteBuffer writeSection(
      ByteBuffer output, List<TransactionRecord> records, boolean isMemoryFull) {
    Limits.checkLimit("recordCount", records.size(), Position.MAX_RECORDS_PER_ENTRY);
    output.putShort((short) records.size());
    for (TransactionRecord record : records) {
      record.writeConflictRecord(output, isMemoryFull);
    }
    return output;
  }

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
    } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException e) {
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
    ByteBuffer input = Entries.wrap(bytes).position(cursor);
    OptionalFields fields = OptionalFields.readFields(input, flags, record.getSnapshot());
    cursor = input.position();
    record.originPosition = fields.originPosition();
    record.ranges = fields.ranges();
    record.counterUpdates = fields.counterUpdates();
    record.validity = fields.validity();
    if ((flags & IS_PURGE) != 0) {
      record.listEnd = record.listStart; // A purge conflicts with no range read.
    }
    record.flags = flags;
    if (record.isPin()) {
      int readCount = record.readEnd - record.readStart + record.ranges.size();
      Limits.checkLimit("pinnedReadCount", readCount, Limits.MAX_RECORD_KEYS);
    }
  }

  private int readUnsignedShort() {
    cursor += Short.BYTES;
    return Bytes.getUnsignedShort(bytes, cursor - Short.BYTES);
  }
}
