package io.sealstore.transaction.format;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.transaction.SortKeyLists;
import io.sealstore.protocol.transaction.StoredValues;
import java.util.Arrays;

/**
 * The fragments of a batch: one for each run of the conflict section, in order, tagged with its
 * bucket. The sort keys are only in the section. An instance is a reusable decoder for one shard.
 *
 * <pre>
 * fragment = keyPrefix, (i32 sizeField, body)+
 * </pre>
 *
 * The size field is that of {@link StoredValues}, -1 for a delete or -2 for an expiry.
 */
final class Payload {
  // The fields of a write.
  private static final int PREFIX_OFFSET = 0;
  private static final int SORT_KEY_OFFSET = 1;
  private static final int VALUE_OFFSET = 2;
  private static final int WRITE_WIDTH = 3;

  private final BucketRange buckets;
  private final ConflictSection section;

  /** The numbers of this shard's runs. */
  private int[] shardRuns = {};

  /** For each run and for the end of the section, the number of this shard's runs before it. */
  private int[] shardRunStarts = {};

  /** For each of this shard's runs and for their end, the index of its first write. */
  private int[] writeStarts = {};

  /** The offsets of the parts of this shard's writes. */
  private int[] writes = {};

  private int writesEnd;

  Payload(BucketRange buckets, ConflictSection section) {
    this.buckets = buckets;
    this.section = section;
  }

  /** Validates this shard's fragments of {@code entry}, whose section has been decoded. */
  void decodeFragments(byte[] entry) {
    int expectedCount = listShardRuns();
    int fragmentCount = 0;
    writesEnd = 0;
    for (var cursor = new FragmentCursor(entry); cursor.advance(); ) {
      if (buckets.contains(cursor.getTag())) {
        if (fragmentCount == expectedCount
            || cursor.getTag() != section.getBucket(shardRuns[fragmentCount])) {
          throw new MalformedDataException(
              "tag=" + cursor.getTag() + " is not that of the next run of " + buckets);
        }
        int listOffset = section.getRunListOffset(shardRuns[fragmentCount]);
        decodeFragment(entry, listOffset, cursor.getOffset(), cursor.getSize());
        writeStarts[++fragmentCount] = writesEnd;
      }
    }
    if (fragmentCount != expectedCount) {
      throw new MalformedDataException(
          "fragmentCount=%d of %s is below runCount=%d"
              .formatted(fragmentCount, buckets, expectedCount));
    }
  }

  void emitMutations(RecordView record, long position, MutationSink sink) {
    byte[] entry = section.getBytes();
    int end = writeStarts[shardRunStarts[record.getRunEnd()]];
    for (int write = writeStarts[shardRunStarts[record.getRunStart()]];
        write != end;
        write += WRITE_WIDTH) {
      int sortKeyOffset = writes[write + SORT_KEY_OFFSET];
      int valueOffset = writes[write + VALUE_OFFSET];
      int sizeField = Bytes.getInt(entry, valueOffset - Integer.BYTES);
      sink.applyMutation(
          position,
          entry,
          writes[write + PREFIX_OFFSET],
          sortKeyOffset,
          Bytes.getUnsignedShort(entry, sortKeyOffset - Short.BYTES),
          valueOffset,
          StoredValues.getValueSize(sizeField),
          StoredValues.readExpiryMillis(entry, valueOffset, sizeField));
    }
  }

  /** Returns their count. Has no branch on a run's shard, which the CPU could not predict. */
  private int listShardRuns() {
    int runCount = section.getRunCount();
    if (shardRunStarts.length <= runCount) {
      shardRuns = new int[2 * runCount];
      shardRunStarts = new int[2 * runCount + 1];
      writeStarts = new int[2 * runCount + 1];
    }
    int shardRunCount = 0;
    for (int run = 0; run < runCount; run++) {
      int bucket = section.getBucket(run);
      int signBitIfContained = (bucket - buckets.to()) & ~(bucket - buckets.from());
      shardRuns[shardRunCount] = run;
      shardRunCount += signBitIfContained >>> (Integer.SIZE - 1);
      shardRunStarts[run + 1] = shardRunCount;
    }
    return shardRunCount;
  }

  private void decodeFragment(byte[] entry, int listOffset, int fragmentOffset, int size) {
    int prefixSize = Key.readPrefixSize(entry, fragmentOffset);
    Key.checkPrefixSize(prefixSize);
    int listEnd = SortKeyLists.getEndOffset(entry, listOffset);
    // The size of an empty list also serves as that of the empty sort key.
    int keyCursor =
        listOffset + (listEnd == listOffset + Short.BYTES ? 0 : SortKeyLists.FIRST_KEY_OFFSET);
    int valueCursor = fragmentOffset + prefixSize;
    do {
      int sortKeySize = Bytes.getUnsignedShort(entry, keyCursor);
      int sizeField = Bytes.getInt(entry, valueCursor);
      int valueSize = StoredValues.getValueSize(sizeField);
      if (sortKeySize > Limits.MAX_SORT_KEY_BYTES
          || valueSize < MutationSink.EXPIRE
          || valueSize > Limits.MAX_VALUE_BYTES) {
        throw new MalformedDataException(
            "sortKeySize=" + sortKeySize + " or valueSize=" + valueSize + " is invalid");
      }
      addWrite(fragmentOffset, keyCursor + Short.BYTES, valueCursor + Integer.BYTES);
      keyCursor += Short.BYTES + sortKeySize;
      valueCursor += Integer.BYTES + StoredValues.getBodySize(sizeField);
    } while (keyCursor < listEnd);
    if (keyCursor != listEnd || valueCursor != fragmentOffset + size) {
      throw new MalformedDataException(
          "the values of fragmentOffset=%d do not match the sort keys of listOffset=%d"
              .formatted(fragmentOffset, listOffset));
    }
  }

  private void addWrite(int prefixOffset, int sortKeyOffset, int valueOffset) {
    if (writesEnd == writes.length) {
      writes = Arrays.copyOf(writes, 2 * writesEnd + WRITE_WIDTH);
    }
    writes[writesEnd + PREFIX_OFFSET] = prefixOffset;
    writes[writesEnd + SORT_KEY_OFFSET] = sortKeyOffset;
    writes[writesEnd + VALUE_OFFSET] = valueOffset;
    writesEnd += WRITE_WIDTH;
  }
}
