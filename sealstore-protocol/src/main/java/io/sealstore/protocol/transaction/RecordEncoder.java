package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.log.Entries;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Writes one record in its {@link RecordFormat}, into an array of exactly that size. */
final class RecordEncoder {
  /** Only this many reads and writes are matched with each other, which takes quadratic time. */
  private static final int MAX_MATCHED_COUNT = Long.SIZE;

  private static final ByteBuffer NO_FIELDS = ByteBuffer.allocate(0);

  final byte[] output;
  final int conflictBytes;

  private final long[] readHashes;
  private final List<Mutation> mutations;
  private long matchedReads;
  private long matchedWrites;
  private int cursor = RecordFormat.FIXED_RECORD_BYTES;

  RecordEncoder(
      TransactionId id,
      long snapshot,
      long[] readHashes,
      List<Mutation> mutations,
      OptionalFields fields,
      int flags) {
    this.readHashes = readHashes;
    this.mutations = mutations;
    boolean isPurge = (flags & RecordFormat.IS_PURGE) != 0;
    if (!isPurge) {
      matchHashes();
    }
    int writeStart = readHashes.length - Long.bitCount(matchedReads);
    int hashCount = writeStart + mutations.size();
    int runCount = 0;
    int runBytes = 0;
    int fragmentBytes = 0;
    for (int start = 0, end; start < mutations.size(); start = end, runCount++) {
      end = findRunEnd(start);
      Key first = mutations.get(start).key();
      runBytes += 2 * Short.BYTES + (first.getSortKeySize() == 0 ? 0 : Long.BYTES);
      fragmentBytes += Entries.FRAGMENT_PREFIX_BYTES + first.getSortKeyOffset();
      for (int index = start; index < end; index++) {
        int sortKeySize = mutations.get(index).key().getSortKeySize();
        runBytes += sortKeySize == 0 ? 0 : Short.BYTES + sortKeySize;
        fragmentBytes += StoredValues.computeSizeBytes(mutations.get(index));
      }
    }
    ByteBuffer encodedFields = flags == 0 ? NO_FIELDS : fields.encodeFields(flags);
    conflictBytes = cursor + hashCount * Long.BYTES + runBytes + encodedFields.limit();
    output = new byte[conflictBytes + fragmentBytes];

    Bytes.putLong(output, 0, id.clientId());
    Bytes.putInt(output, RecordFormat.SLOT_OFFSET, id.slot());
    Bytes.putLong(output, RecordFormat.SEQUENCE_OFFSET, id.sequence());
    Bytes.putLong(output, RecordFormat.SNAPSHOT_OFFSET, snapshot);
    putSize(RecordFormat.HASH_COUNT_OFFSET, hashCount);
    putSize(RecordFormat.READ_END_OFFSET, isPurge ? hashCount : readHashes.length);
    putSize(RecordFormat.WRITE_START_OFFSET, writeStart);
    putSize(RecordFormat.RUN_COUNT_OFFSET, runCount);
    output[RecordFormat.FLAGS_OFFSET] = (byte) flags;
    writeHashes(isPurge ? RecordFormat.PURGE_HASH_MASK : 0);
    for (int start = 0, end, fragmentOffset = conflictBytes;
        start < mutations.size();
        start = end) {
      end = findRunEnd(start);
      writeRun(start, end);
      fragmentOffset = writeFragment(start, end, fragmentOffset);
    }
    System.arraycopy(encodedFields.array(), 0, output, cursor, encodedFields.limit());
  }

  private void matchHashes() {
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
  }

  private void writeHashes(long writeMask) {
    for (int read = 0; read < readHashes.length; read++) {
      if (!hasBit(matchedReads, read)) {
        writeLong(readHashes[read]);
      }
    }
    for (long bits = matchedWrites; bits != 0; bits &= bits - 1) {
      writeLong(mutations.get(Long.numberOfTrailingZeros(bits)).key().getHash());
    }
    for (int write = 0; write < mutations.size(); write++) {
      if (!hasBit(matchedWrites, write)) {
        writeLong(mutations.get(write).key().getHash() ^ writeMask);
      }
    }
  }

  /** Returns the index after the run that starts at {@code start}. */
  private int findRunEnd(int start) {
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

  private void writeRun(int start, int end) {
    Key first = mutations.get(start).key();
    putSize(cursor, BucketRange.getBucket(first.getPartitionHash()));
    cursor += 2 * Short.BYTES;
    if (first.getSortKeySize() > 0) {
      int bodyOffset = cursor;
      writeLong(first.getPartitionHash());
      for (int index = start; index < end; index++) {
        Key key = mutations.get(index).key();
        putSize(cursor, key.getSortKeySize());
        System.arraycopy(
            key.getEncoded(),
            key.getSortKeyOffset(),
            output,
            cursor + Short.BYTES,
            key.getSortKeySize());
        cursor += Short.BYTES + key.getSortKeySize();
      }
      putSize(bodyOffset - Short.BYTES, cursor - bodyOffset);
    }
  }

  /** Returns the end of the fragment at {@code offset}. */
  private int writeFragment(int start, int end, int offset) {
    Key first = mutations.get(start).key();
    int prefixOffset = offset + Entries.FRAGMENT_PREFIX_BYTES;
    System.arraycopy(first.getEncoded(), 0, output, prefixOffset, first.getSortKeyOffset());
    int endOffset = prefixOffset + first.getSortKeyOffset();
    for (int index = start; index < end; index++) {
      endOffset = StoredValues.writeValue(output, endOffset, mutations.get(index));
    }
    putSize(offset, BucketRange.getBucket(first.getPartitionHash()));
    Bytes.putInt(output, offset + Short.BYTES, endOffset - prefixOffset);
    return endOffset;
  }

  private void writeLong(long value) {
    Bytes.putLong(output, cursor, value);
    cursor += Long.BYTES;
  }

  private void putSize(int offset, int size) {
    Bytes.putUnsignedShort(output, offset, (char) size);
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

  private static boolean hasBit(long bits, int index) {
    return index < Long.SIZE && (bits >>> index & 1) != 0;
  }
}
