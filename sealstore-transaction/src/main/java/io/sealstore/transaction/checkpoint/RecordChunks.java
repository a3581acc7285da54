package io.sealstore.transaction.checkpoint;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.transaction.StoredValues;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.store.RecordStore;

/**
 * Reads the records in the chunks of older formats. A chunk has one fragment per bucket, so a
 * reader with different shard boundaries fetches only its own records.
 *
 * <pre>
 * fragment = (i64 version, i32 sizeField, u16 prefixSize, u16 sortKeySize, prefix, sortKey,
 *             body)*
 * </pre>
 *
 * A {@code prefixSize} of 0 stands for the prefix of the previous record of the fragment. The size
 * field and the body are those of {@link StoredValues}.
 */
final class RecordChunks {
  private static final int VALUE_SIZE_OFFSET = 8;
  private static final int PREFIX_SIZE_OFFSET = 12;
  private static final int SORT_KEY_SIZE_OFFSET = 14;
  private static final int KEY_OFFSET = 16;

  private static final int NO_PREFIX = -1;

  private RecordChunks() {}

  static void restoreRecords(byte[] chunk, RecordStore store) {
    decodeRecords(chunk, store.getRestoreSink());
    store.flushWrites();
  }

  /** Throws where {@link #restoreRecords} would. */
  static void checkRecords(byte[] chunk) {
    decodeRecords(chunk, (_, _, _, _, _, _, _, _) -> {});
  }

  private static void decodeRecords(byte[] chunk, MutationSink sink) {
    for (var fragment = new FragmentCursor(chunk); fragment.advance(); ) {
      int offset = fragment.getOffset();
      int prefixOffset = NO_PREFIX;
      while (offset < fragment.getOffset() + fragment.getSize()) {
        int sizeField = Bytes.getInt(chunk, offset + VALUE_SIZE_OFFSET);
        int prefixSize = Bytes.getUnsignedShort(chunk, offset + PREFIX_SIZE_OFFSET);
        int sortKeySize = Bytes.getUnsignedShort(chunk, offset + SORT_KEY_SIZE_OFFSET);
        prefixOffset = prefixSize > 0 ? offset + KEY_OFFSET : prefixOffset;
        int sortKeyOffset = offset + KEY_OFFSET + prefixSize;
        int valueOffset = sortKeyOffset + sortKeySize;
        long version = Bytes.getLong(chunk, offset);
        int valueSize = StoredValues.getValueSize(sizeField);
        offset = valueOffset + StoredValues.getBodySize(sizeField);
        if (version <= 0
            || prefixOffset == NO_PREFIX
            || (prefixSize > 0 && Key.readPrefixSize(chunk, prefixOffset) != prefixSize)) {
          throw new MalformedDataException(
              "version=" + version + " or prefixSize=" + prefixSize + " is invalid");
        }
        Key.checkPrefixSize(Key.readPrefixSize(chunk, prefixOffset));
        Limits.checkLimit("sortKeySize", sortKeySize, Limits.MAX_SORT_KEY_BYTES);
        Limits.checkLimit("valueSize", valueSize, Limits.MAX_VALUE_BYTES);
        Limits.checkLimit("recordEnd", offset, fragment.getOffset() + fragment.getSize());
        sink.applyMutation(
            version,
            chunk,
            prefixOffset,
            sortKeyOffset,
            sortKeySize,
            valueOffset,
            valueSize,
            StoredValues.readExpiryMillis(chunk, valueOffset, sizeField));
      }
    }
  }
}
