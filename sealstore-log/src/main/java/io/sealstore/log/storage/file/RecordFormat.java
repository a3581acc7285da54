package io.sealstore.log.storage.file;

import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.LogIds;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The format of one record in a log file. All buffers are little-endian.
 *
 * <pre>
 * record = u64 salt, u64 epoch, u64 offset, u32 size, u32 crc32c, entry, padding to 8 bytes
 * </pre>
 *
 * <p>The checksum covers the fields before it and the entry. A marker has size 0. Each group starts
 * with a record that holds the {@link FileSummary} of the groups before it and, since version 4,
 * the log id. Its offset is the number of further records in the group, or 0 if an earlier build
 * wrote it.
 */
final class RecordFormat {
  static final int HEADER_BYTES = 32;
  static final int ALIGNMENT_BYTES = Long.BYTES;

  /** The epoch of a record that holds a summary. */
  static final long SUMMARY_EPOCH = -1;

  private static final int EPOCH_INDEX = 8;
  private static final int OFFSET_INDEX = 16;
  private static final int SIZE_INDEX = 24;
  private static final int CHECKSUM_INDEX = 28;

  private static final int SUMMARY_BYTES = 48;

  private RecordFormat() {}

  static int getRecordSize(int entrySize) {
    return (HEADER_BYTES + entrySize + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  static LogRecord createSummaryRecord(FileSummary summary, long logId, int groupRecordCount) {
    ByteBuffer entry = Entries.wrap(new byte[SUMMARY_BYTES + Long.BYTES]);
    entry.put(RecordCodec.encode(summary)).putLong(logId);
    return new LogRecord(SUMMARY_EPOCH, groupRecordCount, entry.array(), false);
  }

  /** {@code index} is that of an intact summary record. */
  static FileSummary getSummary(ByteBuffer input, int index) {
    byte[] bytes = new byte[SUMMARY_BYTES];
    input.get(index + HEADER_BYTES, bytes);
    return RecordCodec.decode(FileSummary.class, bytes);
  }

  /** Returns the log id of an intact summary record, or {@link LogIds#NONE} before version 4. */
  static long getLogId(ByteBuffer input, int index) {
    return getEntrySize(input, index) > SUMMARY_BYTES
        ? input.getLong(index + HEADER_BYTES + SUMMARY_BYTES)
        : LogIds.NONE;
  }

  /** Fills the heap buffer {@code header}, which has exactly {@link #HEADER_BYTES}. */
  static void encodeHeader(ByteBuffer header, long salt, LogRecord record) {
    byte[] entry = record.entry();
    header.clear().putLong(salt).putLong(record.epoch()).putLong(record.offset());
    header.putInt(entry.length);
    header.putInt(computeChecksum(header.array(), 0, entry, 0, entry.length));
  }

  /** Returns whether an intact record starts at {@code index} and ends within the limit. */
  static boolean isIntact(ByteBuffer input, int index, long salt) {
    int maxEntrySize = input.limit() - index - HEADER_BYTES;
    if (maxEntrySize < 0 || input.getLong(index) != salt) {
      return false;
    }
    int size = getEntrySize(input, index);
    return size >= 0
        && size <= maxEntrySize
        && input.getInt(index + CHECKSUM_INDEX)
            == computeChecksum(input.array(), index, input.array(), index + HEADER_BYTES, size);
  }

  static long getEpoch(ByteBuffer input, int index) {
    return input.getLong(index + EPOCH_INDEX);
  }

  static long getOffset(ByteBuffer input, int index) {
    return input.getLong(index + OFFSET_INDEX);
  }

  static int getEntrySize(ByteBuffer input, int index) {
    return input.getInt(index + SIZE_INDEX);
  }

  private static int computeChecksum(
      byte[] header, int headerIndex, byte[] entry, int entryIndex, int entrySize) {
    var checksum = new CRC32C();
    checksum.update(header, headerIndex, CHECKSUM_INDEX);
    checksum.update(entry, entryIndex, entrySize);
    return (int) checksum.getValue();
  }
}
