package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.log.Entries;
import io.sealstore.transaction.format.MutationSink;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The mutations of partitions that are not loaded, outside the heap and in log order per bucket.
 *
 * <pre>
 * block = i64 position, i64 expiryMillis, i32 valueSize, i32 keySize, i32 checksum, key, value
 * </pre>
 */
final class DeferredWrites implements AutoCloseable {
  private static final int EXPIRY_MILLIS = 8;
  private static final int VALUE_SIZE = 16;
  private static final int KEY_SIZE = 20;
  private static final int CHECKSUM = 24;
  private static final int KEY = 28;

  private final PagePool pool;
  private final SlabAllocator allocator;

  /** Per bucket, the partition hash and the block of each mutation. */
  private final @Nullable LongList[] listsByBucket = new LongList[BucketRange.BUCKET_COUNT];

  DeferredWrites(StoreSettings settings) {
    this.pool = new PagePool(settings);
    this.allocator = new SlabAllocator(pool);
  }

  long getSizeBytes() {
    return allocator.getAllocatedBytes();
  }

  /** The other parameters are those of {@link MutationSink#applyMutation}. */
  void addWrite(long position, KeySlice key, int valueOffset, int valueSize, long expiryMillis) {
    ByteBuffer write =
        Entries.wrap(new byte[KEY + key.getSize() + Math.max(0, valueSize)])
            .putLong(position)
            .putLong(expiryMillis)
            .putInt(valueSize)
            .putInt(key.getSize())
            .putInt(0)
            .put(key.bytes, key.prefixOffset, key.prefixSize)
            .put(key.bytes, key.sortKeyOffset, key.sortKeySize);
    if (valueSize > 0) {
      write.put(key.bytes, valueOffset, valueSize);
    }
    write.putInt(CHECKSUM, computeChecksum(write.array()));
    long block = allocator.allocateBlock(write.capacity());
    NativeMemory.copyFromArray(write.array(), 0, block, write.capacity());
    int bucket = BucketRange.getBucket(key.partitionHash);
    LongList list = listsByBucket[bucket];
    if (list == null) {
      list = new LongList();
      listsByBucket[bucket] = list;
    }
    list.add(key.partitionHash);
    list.add(block);
  }

  /**
   * Passes the mutations of {@code bucket} whose partition hash passes {@code filter}, in order.
   */
  void removeWrites(int bucket, LongPredicate filter, MutationSink sink) {
    LongList list = listsByBucket[bucket];
    if (list == null) {
      return;
    }
    int keptSize = 0;
    for (int index = 0; index < list.size; index += 2) {
      if (filter.test(list.values[index])) {
        removeWrite(list.values[index + 1], sink);
      } else {
        list.values[keptSize++] = list.values[index];
        list.values[keptSize++] = list.values[index + 1];
      }
    }
    list.size = keptSize;
    listsByBucket[bucket] = keptSize == 0 ? null : list;
  }

  @Override
  public void close() {
    pool.close();
  }

  private void removeWrite(long block, MutationSink sink) {
    int valueSize = NativeMemory.getInt(block + VALUE_SIZE);
    int keySize = NativeMemory.getInt(block + KEY_SIZE);
    byte[] write = new byte[KEY + keySize + Math.max(0, valueSize)];
    NativeMemory.copyToArray(block, write, 0, write.length);
    allocator.freeBlock(block, write.length);
    int checksum = Bytes.getInt(write, CHECKSUM);
    Bytes.putInt(write, CHECKSUM, 0);
    if (checksum != computeChecksum(write)) {
      throw new CorruptRecordException("a deferred write");
    }
    int prefixSize = Key.readPrefixSize(write, KEY);
    sink.applyMutation(
        Bytes.getLong(write, 0),
        write,
        KEY,
        KEY + prefixSize,
        keySize - prefixSize,
        KEY + keySize,
        valueSize,
        Bytes.getLong(write, EXPIRY_MILLIS));
  }

  private static int computeChecksum(byte[] write) {
    return (int) RecordChecksums.hashValue(write, 0, write.length);
  }
}
