package io.sealstore.transaction.format;

import static io.sealstore.transaction.format.ConflictSectionWriter.FIXED_RECORD_BYTES;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_COUNTERS;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_ORIGIN_POSITION;
import static io.sealstore.transaction.format.ConflictSectionWriter.HAS_RANGES;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable decoder of the format of {@link ConflictSectionWriter}. It validates a whole section
 * before any of it is used, and allocates only for range reads and counter updates. Reads and
 * writes are numbered across the records of the section.
 */
public final class ConflictSection {
  private static final int WRITE_PREFIX_BYTES = Long.BYTES + Short.BYTES;
  private static final int SLOT_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 12;
  private static final int SNAPSHOT_OFFSET = 20;
  private static final int READ_COUNT_OFFSET = 28;
  private static final int WRITE_COUNT_OFFSET = 30;
  private static final int FLAGS_OFFSET = 32;
  private static final int INITIAL_KEY_CAPACITY = 64;

  /** The fields of one record, valid until the next section is decoded. */
  public final class RecordView {
    private int recordOffset;
    private long originPosition;
    private int readStart;
    private int readEnd;
    private int writeStart;
    private int writeEnd;
    private List<RangeRead> ranges = List.of();
    private List<CounterUpdate> counterUpdates = List.of();

    public long getClientId() {
      return Bytes.getLong(bytes, recordOffset);
    }

    public int getSlot() {
      return Bytes.getInt(bytes, recordOffset + SLOT_OFFSET);
    }

    public long getSequence() {
      return Bytes.getLong(bytes, recordOffset + SEQUENCE_OFFSET);
    }

    public TransactionId getId() {
      return new TransactionId(getClientId(), getSlot(), getSequence());
    }

    public long getSnapshot() {
      return Bytes.getLong(bytes, recordOffset + SNAPSHOT_OFFSET);
    }

    public long getOriginPosition() {
      return originPosition;
    }

    public int getReadStart() {
      return readStart;
    }

    public int getReadEnd() {
      return readEnd;
    }

    public int getWriteStart() {
      return writeStart;
    }

    public int getWriteEnd() {
      return writeEnd;
    }

    public List<RangeRead> getRanges() {
      return ranges;
    }

    public List<CounterUpdate> getCounterUpdates() {
      return counterUpdates;
    }

    public boolean isCancellation() {
      return writeStart == writeEnd && counterUpdates.isEmpty();
    }
  }

  private final List<RecordView> records = new ArrayList<>();
  private byte[] bytes = {};
  private int cursor;
  private int recordCount;
  private int readCount;
  private int writeCount;
  private long[] readHashes = new long[INITIAL_KEY_CAPACITY];
  private long[] writeHashes = new long[INITIAL_KEY_CAPACITY];
  private int[] writeOffsets = new int[INITIAL_KEY_CAPACITY];

  /**
   * Decodes the section that starts at {@code offset} of {@code input} and returns its end offset.
   *
   * @throws MalformedDataException if it is invalid
   */
  int decodeSection(byte[] input, int offset) {
    bytes = input;
    cursor = offset;
    readCount = 0;
    writeCount = 0;
    try {
      recordCount = readUnsignedShort();
      Limits.checkLimit("recordCount", recordCount, Position.MAX_RECORDS_PER_ENTRY);
      while (records.size() < recordCount) {
        records.add(new RecordView());
      }
      for (int index = 0; index < recordCount; index++) {
        decodeRecord(records.get(index));
      }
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
    return records.get(index);
  }

  public int getWriteCount() {
    return writeCount;
  }

  /** Returns the key hashes of all reads. The array is reused and longer than their count. */
  public long[] getReadHashes() {
    return readHashes;
  }

  /** Returns the key hashes of all writes. The array is reused and longer than their count. */
  public long[] getWriteHashes() {
    return writeHashes;
  }

  public long getPartitionHash(int writeIndex) {
    return Bytes.getLong(bytes, writeOffsets[writeIndex]);
  }

  /** Returns the array that holds the sort keys of the writes. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getSortKeyOffset(int writeIndex) {
    return writeOffsets[writeIndex] + WRITE_PREFIX_BYTES;
  }

  public int getSortKeySize(int writeIndex) {
    return Bytes.getUnsignedShort(bytes, writeOffsets[writeIndex] + Long.BYTES);
  }

  private void decodeRecord(RecordView record) {
    int recordOffset = cursor;
    int flags = bytes[recordOffset + FLAGS_OFFSET];
    Limits.checkLimit("flags", flags & 0xFF, HAS_ORIGIN_POSITION | HAS_RANGES | HAS_COUNTERS);
    record.recordOffset = recordOffset;
    cursor += FIXED_RECORD_BYTES;
    record.readStart = readCount;
    decodeReads(Bytes.getUnsignedShort(bytes, recordOffset + READ_COUNT_OFFSET));
    record.readEnd = readCount;
    record.writeStart = writeCount;
    decodeWrites(Bytes.getUnsignedShort(bytes, recordOffset + WRITE_COUNT_OFFSET));
    record.writeEnd = writeCount;
    record.originPosition = (flags & HAS_ORIGIN_POSITION) != 0 ? readLong() : record.getSnapshot();
    record.ranges = (flags & HAS_RANGES) != 0 ? decodeRanges() : List.of();
    record.counterUpdates = (flags & HAS_COUNTERS) != 0 ? decodeCounterUpdates() : List.of();
  }

  private void decodeReads(int count) {
    if (readCount + count > readHashes.length) {
      readHashes = Arrays.copyOf(readHashes, 2 * (readCount + count));
    }
    for (int index = 0; index < count; index++) {
      readHashes[readCount++] = readLong();
    }
  }

  private void decodeWrites(int count) {
    if (writeCount + count > writeHashes.length) {
      writeHashes = Arrays.copyOf(writeHashes, 2 * (writeCount + count));
      writeOffsets = Arrays.copyOf(writeOffsets, writeHashes.length);
    }
    for (int index = 0; index < count; index++) {
      writeOffsets[writeCount] = cursor;
      long partitionHash = readLong();
      int sortKeySize = readUnsignedShort();
      Limits.checkLimit("sortKeyBytes", sortKeySize, Limits.MAX_SORT_KEY_BYTES);
      Limits.checkLimit("sortKeyEnd", (long) cursor + sortKeySize, bytes.length);
      writeHashes[writeCount++] = KeyHashes.hashKey(partitionHash, bytes, cursor, sortKeySize);
      cursor += sortKeySize;
    }
  }

  private List<RangeRead> decodeRanges() {
    List<RangeRead> ranges = new ArrayList<>();
    for (int count = readUnsignedShort(); count > 0; count--) {
      ranges.add(new RangeRead(readLong(), new SortKeyRange(readBytes(), readBytes())));
    }
    return ranges;
  }

  private List<CounterUpdate> decodeCounterUpdates() {
    List<CounterUpdate> updates = new ArrayList<>();
    for (int count = readUnsignedShort(); count > 0; count--) {
      long delta = readLong();
      long minimum = readLong();
      updates.add(new CounterUpdate(Key.wrapEncoded(readBytes()), delta, minimum));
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
