package io.sealstore.transaction.format;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Encodes what replay needs of each record. {@link ConflictSection} decodes it.
 *
 * <pre>
 * section = u16 recordCount, record*
 * record  = i64 clientId, i32 slot, i64 sequence, i64 snapshot, u16 readCount, u16 writeCount,
 *           u8 flags, i64 readHash*, write*,
 *           [i64 originPosition], [u16 rangeCount, range*], [u16 counterCount, counter*]
 * write   = i64 partitionHash, bytes sortKey
 * range   = i64 partitionHash, bytes from, bytes to
 * counter = i64 delta, i64 minimum, bytes key
 * bytes   = u16 size, u8*
 * </pre>
 */
final class ConflictSectionWriter {
  static final int HAS_ORIGIN_POSITION = 1;
  static final int HAS_RANGES = 2;
  static final int HAS_COUNTERS = 4;
  static final int FIXED_RECORD_BYTES = 33;

  private ConflictSectionWriter() {}

  static int computeSizeBytes(List<TransactionRecord> records) {
    Limits.checkLimit("recordCount", records.size(), Position.MAX_RECORDS_PER_ENTRY);
    int sizeBytes = Short.BYTES;
    for (TransactionRecord record : records) {
      sizeBytes += computeSizeBytes(record);
    }
    return sizeBytes;
  }

  static void writeSection(ByteBuffer output, List<TransactionRecord> records) {
    output.putShort((short) records.size());
    for (TransactionRecord record : records) {
      writeRecord(output, record);
    }
  }

  private static int computeSizeBytes(TransactionRecord record) {
    int flags = getFlags(record);
    int sizeBytes = FIXED_RECORD_BYTES + record.reads().keyHashes().length * Long.BYTES;
    for (Mutation mutation : record.mutations()) {
      sizeBytes += Long.BYTES + Short.BYTES + mutation.key().getSortKeySize();
    }
    if ((flags & HAS_ORIGIN_POSITION) != 0) {
      sizeBytes += Long.BYTES;
    }
    if ((flags & HAS_RANGES) != 0) {
      sizeBytes += Short.BYTES;
      for (RangeRead read : record.reads().ranges()) {
        sizeBytes +=
            Long.BYTES + 2 * Short.BYTES + read.range().from().length + read.range().to().length;
      }
    }
    if ((flags & HAS_COUNTERS) != 0) {
      sizeBytes += Short.BYTES;
      for (CounterUpdate update : record.counterUpdates()) {
        sizeBytes += 2 * Long.BYTES + Short.BYTES + update.key().getEncoded().length;
      }
    }
    return sizeBytes;
  }

  private static void writeRecord(ByteBuffer output, TransactionRecord record) {
    int flags = getFlags(record);
    output
        .putLong(record.id().clientId())
        .putInt(record.id().slot())
        .putLong(record.id().sequence())
        .putLong(record.snapshot())
        .putShort((short) record.reads().keyHashes().length)
        .putShort((short) record.mutations().size())
        .put((byte) flags);
    for (long hash : record.reads().keyHashes()) {
      output.putLong(hash);
    }
    for (Mutation mutation : record.mutations()) {
      Key key = mutation.key();
      output
          .putLong(key.getPartitionHash())
          .putShort((short) key.getSortKeySize())
          .put(key.getEncoded(), key.getSortKeyOffset(), key.getSortKeySize());
    }
    if ((flags & HAS_ORIGIN_POSITION) != 0) {
      output.putLong(record.originPosition());
    }
    if ((flags & HAS_RANGES) != 0) {
      output.putShort((short) record.reads().ranges().size());
      for (RangeRead read : record.reads().ranges()) {
        writeBytes(output.putLong(read.partitionHash()), read.range().from());
        writeBytes(output, read.range().to());
      }
    }
    if ((flags & HAS_COUNTERS) != 0) {
      output.putShort((short) record.counterUpdates().size());
      for (CounterUpdate update : record.counterUpdates()) {
        writeBytes(
            output.putLong(update.delta()).putLong(update.minimum()), update.key().getEncoded());
      }
    }
  }

  private static void writeBytes(ByteBuffer output, byte[] bytes) {
    output.putShort((short) bytes.length).put(bytes);
  }

  private static int getFlags(TransactionRecord record) {
    return (record.originPosition() == record.snapshot() ? 0 : HAS_ORIGIN_POSITION)
        | (record.reads().ranges().isEmpty() ? 0 : HAS_RANGES)
        | (record.counterUpdates().isEmpty() ? 0 : HAS_COUNTERS);
  }
}
