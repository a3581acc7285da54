package io.sealstore.transaction.format;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Validity;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes what replay needs of each record. {@link ConflictSection} decodes it.
 *
 * <pre>
 * section = u16 recordCount, record*
 * record  = i64 clientId, i32 slot, i64 sequence, i64 snapshot, u16 hashCount, u16 readEnd,
 *           u16 writeStart, u16 runCount, u8 flags, i64 keyHash*, run*,
 *           [i64 originPosition], [u16 rangeCount, range*], [u16 counterCount, counter*],
 *           [validity]
 * run     = u16 bucket, sortKeyList
 * range   = i64 partitionHash, bytes from, bytes to
 * counter = i64 delta, i64 minimum, [i64 maximum], bytes key
 * bytes   = u16 size, u8*
 * validity = u8 fields, [i64 validUntilMillis], [i64 deadlineMillis, i64 firstCallPosition],
 *            [i64 pinId]
 * </pre>
 *
 * The hashes before {@code readEnd} are read and those from {@code writeStart} on are written, so a
 * key that is both can be listed once. A run holds consecutive mutations of one partition, see
 * {@link SortKeyLists}. A purge reads its keys, and reads and writes a second hash of each, so that
 * it aborts only other purges (rule 13). A record with a time to live has a validity, even one
 * without fields, so that an obsolete stamp aborts it.
 */
final class ConflictSectionWriter {
  static final int HAS_ORIGIN_POSITION = 1;
  static final int HAS_RANGES = 2;
  static final int HAS_COUNTERS = 4;
  static final int HAS_MAXIMUMS = 8;
  static final int IS_MEMORY_FULL = 16;
  static final int HAS_VALIDITY = 32;
  static final int IS_PURGE = 64;
  static final int ALL_FLAGS = 127;
  static final int HASH_COUNT_OFFSET = 28;
  static final int READ_END_OFFSET = 30;
  static final int WRITE_START_OFFSET = 32;
  static final int RUN_COUNT_OFFSET = 34;
  static final int FLAGS_OFFSET = 36;
  static final int FIXED_RECORD_BYTES = 37;

  // The fields of a validity.
  static final int HAS_VALID_UNTIL = 1;
  static final int HAS_DEADLINE = 2;
  static final int HAS_PIN = 4;
  static final int ALL_VALIDITY_FIELDS = 7;

  private static final int MAX_VALIDITY_BYTES = 1 + 4 * Long.BYTES;
  private static final long PURGE_HASH_MASK = 0xA0761D6478BD642FL;

  /** Only this many reads and writes are matched with each other, which takes quadratic time. */
  private static final int MAX_MATCHED_COUNT = Long.SIZE;

  private ConflictSectionWriter() {}

  /** Returns a buffer whose remaining bytes are the section of {@code records}. */
  static ByteBuffer encodeSection(List<TransactionRecord> records, boolean isMemoryFull) {
    Limits.checkLimit("recordCount", records.size(), Position.MAX_RECORDS_PER_ENTRY);
    int maxBytes = Short.BYTES;
    for (TransactionRecord record : records) {
      maxBytes += computeMaxBytes(record);
    }
    ByteBuffer output = Entries.wrap(new byte[maxBytes]).putShort((short) records.size());
    for (TransactionRecord record : records) {
      writeRecord(output, record, isMemoryFull);
    }
    return output.flip();
  }

  /** Returns the index after the run that starts at {@code start}. */
  static int findRunEnd(List<Mutation> mutations, int start) {
    Key first = mutations.get(start).key();
    int listBytes = SortKeyLists.FIRST_KEY_OFFSET + Short.BYTES + first.getSortKeySize();
    int end = start + 1;
    for (; end < mutations.size() && first.getSortKeySize() > 0; end++) {
      Key key = mutations.get(end).key();
      listBytes += Short.BYTES + key.getSortKeySize();
      if (!isInSamePartition(first, key)
          || key.getSortKeySize() == 0
          || listBytes > SortKeyLists.MAX_BYTES) {
        break;
      }
    }
    return end;
  }

  private static boolean isInSamePartition(Key left, Key right) {
    return left.getPartitionHash() == right.getPartitionHash()
        && Arrays.equals(
            left.getEncoded(),
            0,
            left.getSortKeyOffset(),
            right.getEncoded(),
            0,
            right.getSortKeyOffset());
  }

  /** Returns the size of {@code record} if no key is matched and each mutation is a run. */
  private static int computeMaxBytes(TransactionRecord record) {
    int flags = getFlags(record);
    int sizeBytes = FIXED_RECORD_BYTES + record.reads().keyHashes().length * Long.BYTES;
    for (Mutation mutation : record.mutations()) {
      sizeBytes +=
          Long.BYTES
              + 2 * Short.BYTES
              + SortKeyLists.FIRST_KEY_OFFSET
              + mutation.key().getSortKeySize();
    }
    if ((flags & HAS_VALIDITY) != 0) {
      sizeBytes += MAX_VALIDITY_BYTES;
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
        sizeBytes += 3 * Long.BYTES + Short.BYTES + update.key().getEncoded().length;
      }
    }
    return sizeBytes;
  }

  private static void writeRecord(
      ByteBuffer output, TransactionRecord record, boolean isMemoryFull) {
    int flags = getFlags(record);
    if (isMemoryFull && (flags & HAS_COUNTERS) != 0) {
      flags |= IS_MEMORY_FULL;
    }
    int recordOffset = output.position();
    output
        .putLong(record.id().clientId())
        .putInt(record.id().slot())
        .putLong(record.id().sequence())
        .putLong(record.snapshot())
        .position(recordOffset + FIXED_RECORD_BYTES);
    int readCount = record.reads().keyHashes().length;
    int matchCount;
    if ((flags & IS_PURGE) == 0) {
      matchCount = writeHashes(output, record.reads().keyHashes(), record.mutations());
    } else {
      Arrays.stream(record.reads().keyHashes()).forEach(output::putLong);
      record.mutations().forEach(purge -> output.putLong(purge.key().getHash() ^ PURGE_HASH_MASK));
      matchCount = record.mutations().size();
      readCount += matchCount;
    }
    int runCount = writeRuns(output, record.mutations());
    output
        .putShort(
            recordOffset + HASH_COUNT_OFFSET,
            (short) (readCount + record.mutations().size() - matchCount))
        .putShort(recordOffset + READ_END_OFFSET, (short) readCount)
        .putShort(recordOffset + WRITE_START_OFFSET, (short) (readCount - matchCount))
        .putShort(recordOffset + RUN_COUNT_OFFSET, (short) runCount)
        .put(recordOffset + FLAGS_OFFSET, (byte) flags);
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
        output.putLong(update.delta()).putLong(update.minimum());
        if ((flags & HAS_MAXIMUMS) != 0) {
          output.putLong(update.maximum());
        }
        writeBytes(output, update.key().getEncoded());
      }
    }
    if ((flags & HAS_VALIDITY) != 0) {
      writeValidity(output, record.reads().validity());
    }
  }

  private static void writeValidity(ByteBuffer output, Validity validity) {
    int fields =
        (validity.validUntilMillis() == Validity.NEVER ? 0 : HAS_VALID_UNTIL)
            | (validity.deadlineMillis() == Validity.NEVER ? 0 : HAS_DEADLINE)
            | (validity.pinId() == Validity.NO_PIN ? 0 : HAS_PIN);
    output.put((byte) fields);
    if ((fields & HAS_VALID_UNTIL) != 0) {
      output.putLong(validity.validUntilMillis());
    }
    if ((fields & HAS_DEADLINE) != 0) {
      output.putLong(validity.deadlineMillis()).putLong(validity.firstCallPosition());
    }
    if ((fields & HAS_PIN) != 0) {
      output.putLong(validity.pinId());
    }
  }

  /** Returns the number of hashes that stand for both a read and a write. */
  private static int writeHashes(ByteBuffer output, long[] readHashes, List<Mutation> mutations) {
    long matchedReads = 0;
    long matchedWrites = 0;
    for (int write = 0; write < Math.min(mutations.size(), MAX_MATCHED_COUNT); write++) {
      long hash = mutations.get(write).key().getHash();
      for (int read = 0; read < Math.min(readHashes.length, MAX_MATCHED_COUNT); read++) {
        if (readHashes[read] == hash && !hasBit(matchedReads, read)) {
          matchedReads |= 1L << read;
          matchedWrites |= 1L << write;
          break;
        }
      }
    }
    for (int read = 0; read < readHashes.length; read++) {
      if (!hasBit(matchedReads, read)) {
        output.putLong(readHashes[read]);
      }
    }
    for (long bits = matchedReads; bits != 0; bits &= bits - 1) {
      output.putLong(readHashes[Long.numberOfTrailingZeros(bits)]);
    }
    for (int write = 0; write < mutations.size(); write++) {
      if (!hasBit(matchedWrites, write)) {
        output.putLong(mutations.get(write).key().getHash());
      }
    }
    return Long.bitCount(matchedReads);
  }

  private static boolean hasBit(long bits, int index) {
    return index < Long.SIZE && (bits >>> index & 1) != 0;
  }

  /** Returns the number of runs. */
  private static int writeRuns(ByteBuffer output, List<Mutation> mutations) {
    int runCount = 0;
    for (int start = 0, end; start < mutations.size(); start = end, runCount++) {
      end = findRunEnd(mutations, start);
      Key first = mutations.get(start).key();
      output.putShort((short) BucketRange.getBucket(first.getPartitionHash())).putShort((short) 0);
      if (first.getSortKeySize() > 0) {
        int bodyOffset = output.position();
        output.putLong(first.getPartitionHash());
        for (int index = start; index < end; index++) {
          SortKeyLists.writeSortKey(output, mutations.get(index).key());
        }
        output.putShort(bodyOffset - Short.BYTES, (short) (output.position() - bodyOffset));
      }
    }
    return runCount;
  }

  private static void writeBytes(ByteBuffer output, byte[] bytes) {
    output.putShort((short) bytes.length).put(bytes);
  }

  private static int getFlags(TransactionRecord record) {
    return (record.originPosition() == record.snapshot() ? 0 : HAS_ORIGIN_POSITION)
        | (record.reads().ranges().isEmpty() ? 0 : HAS_RANGES)
        | (record.dependsOnTime() || record.hasTimeToLive() ? HAS_VALIDITY : 0)
        | (hasOnlyPurges(record.mutations()) ? IS_PURGE : 0)
        | (record.counterUpdates().isEmpty() ? 0 : getCounterFlags(record.counterUpdates()));
  }

  private static boolean hasOnlyPurges(List<Mutation> mutations) {
    for (int index = 0; index < mutations.size(); index++) {
      if (mutations.get(index).kind() != Mutation.Kind.EXPIRE) {
        return false;
      }
    }
    return !mutations.isEmpty();
  }

  private static int getCounterFlags(List<CounterUpdate> updates) {
    for (CounterUpdate update : updates) {
      if (update.maximum() != Long.MAX_VALUE) {
        return HAS_COUNTERS | HAS_MAXIMUMS;
      }
    }
    return HAS_COUNTERS;
  }
}
