package io.sealstore.transaction.checkpoint;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.transaction.StoredValues;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.VerifyingCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies records from a store into chunks and back. A chunk has one fragment per bucket, so a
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
final class RecordChunks implements ChunkSource {
  private static final int VALUE_SIZE_OFFSET = 8;
  private static final int PREFIX_SIZE_OFFSET = 12;
  private static final int SORT_KEY_SIZE_OFFSET = 14;
  private static final int KEY_OFFSET = 16;
  private static final int NO_BUCKET = -1;
  private static final int NO_PREFIX = -1;

  /** Bounds the time of a step: small records take about four steps per chunk. */
  private static final int BYTES_PER_VISIT = 384;

  /** What a step visits with the default size of a chunk. */
  private static final int STEP_RECORD_COUNT = 1024;

  private final VerifyingCursor cursor;

  private ByteBuffer fragments = Entries.wrap(new byte[0]);
  private int chunkBytes;
  private int fragmentBucket;
  private int fragmentOffset;
  private int lastPrefixOffset;
  private int lastPrefixSize;
  private long copiedBytes;
  private boolean isChunkIncomplete;
  private boolean hasMoreRecords = true;

  RecordChunks(VerifyingCursor cursor) {
    this.cursor = cursor;
  }

  static long estimateBytes(long recordCount, long dataBytes) {
    return dataBytes + KEY_OFFSET * recordCount;
  }

  static void restoreRecords(byte[] chunk, RecordStore store) {
    decodeRecords(
        chunk,
        (version,
            bytes,
            prefixOffset,
            sortKeyOffset,
            sortKeySize,
            valueOffset,
            valueSize,
            expiryMillis) ->
            store.restoreRecord(
                bytes,
                prefixOffset,
                sortKeyOffset,
                sortKeySize,
                valueOffset,
                valueSize,
                version,
                expiryMillis));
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

  @Override
  public boolean hasMoreChunks() {
    return hasMoreRecords;
  }

  @Override
  public <T> void submitStep(Supplier<T> step, Consumer<T> onResult) {
    cursor.getStore().submitQuery(STEP_RECORD_COUNT, step, onResult);
  }

  @Override
  public byte @Nullable [] buildChunk(ChunkHeader header, int targetBytes) {
    ByteBuffer copied = copyNextRecords(targetBytes);
    return copied.hasRemaining() ? CheckpointEntries.encodeRecordChunk(header, copied) : null;
  }

  @Override
  public long getCopiedBytes() {
    return copiedBytes;
  }

  @Override
  public boolean matchesDigest() {
    return cursor.matchesDigest();
  }

  /**
   * Returns the fragments of the next chunk in a buffer that is reused, or none if it needs another
   * call.
   */
  ByteBuffer copyNextRecords(int targetBytes) {
    if (!isChunkIncomplete) {
      chunkBytes = targetBytes;
      fragments.clear();
      fragmentBucket = NO_BUCKET;
    }
    hasMoreRecords = cursor.visitRecords(1 + chunkBytes / BYTES_PER_VISIT, this::addRecord);
    isChunkIncomplete = hasMoreRecords && fragments.position() < chunkBytes;
    return isChunkIncomplete ? ByteBuffer.allocate(0) : fragments.flip();
  }

  private boolean addRecord(
      int bucket, byte[] keyAndValue, int keySize, int valueSize, long version, long expiryMillis) {
    int sizeField = StoredValues.encodeSizeField(valueSize, expiryMillis);
    int requiredBytes =
        Entries.FRAGMENT_PREFIX_BYTES + KEY_OFFSET + keySize + StoredValues.getBodySize(sizeField);
    copiedBytes += estimateBytes(1, keySize + StoredValues.getBodySize(sizeField));
    if (fragments.remaining() < requiredBytes) {
      fragments = Entries.wrap(new byte[chunkBytes + requiredBytes]).put(fragments.flip());
    }
    if (bucket != fragmentBucket) {
      Entries.beginFragment(fragments, CheckpointEntries.getRecordTag(bucket), 0);
      fragmentBucket = bucket;
      fragmentOffset = fragments.position();
      lastPrefixOffset = 0;
      lastPrefixSize = 0;
    }
    int prefixSize = Key.readPrefixSize(keyAndValue, 0);
    int sharedSize = prefixSize;
    if (!Arrays.equals(
        keyAndValue,
        0,
        prefixSize,
        fragments.array(),
        lastPrefixOffset,
        lastPrefixOffset + lastPrefixSize)) {
      sharedSize = 0;
      lastPrefixOffset = fragments.position() + KEY_OFFSET;
      lastPrefixSize = prefixSize;
    }
    fragments
        .putLong(version)
        .putInt(sizeField)
        .putShort((short) (prefixSize - sharedSize))
        .putShort((short) (keySize - prefixSize))
        .put(keyAndValue, sharedSize, keySize + valueSize - sharedSize);
    StoredValues.writeExpiry(fragments, expiryMillis);
    fragments.putInt(fragmentOffset - Integer.BYTES, fragments.position() - fragmentOffset);
    return fragments.position() < chunkBytes;
  }
}
