package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import io.sealstore.transaction.format.MutationSink;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The mutations of partitions that are not loaded, outside the heap and in log order per bucket.
 *
 * <pre>
 * block = i64 position, i64 expiryMillis, i32 valueSize, i32 keySize, key, value, i32 checksum
 * </pre>
 */
final class DeferredWrites implements AutoCloseable {
  private static final int EXPIRY_MILLIS = 8;
  private static final int VALUE_SIZE = 16;
  private static final int KEY_SIZE = 20;
  private static final int KEY = 24;

  /** Mutations enter and leave the lists in groups, so that their cache misses overlap. */
  private static final int GROUP_SIZE = 64;

  private final PagePool pool;
  private final SlabAllocator allocator;

  /** Per bucket, the partition hash and the block of each mutation. */
  private final @Nullable LongList[] bucketLists = new LongList[BucketRange.BUCKET_COUNT];

  /** The same pairs for the newest mutations, which {@link #findList} moves to the lists. */
  private final LongList newWrites = new LongList();

  private byte[] buffer = {};

  DeferredWrites(StoreSettings settings) {
    this.pool = new PagePool(settings);
    this.allocator = new SlabAllocator(pool);
  }

  long getSizeBytes() {
    return allocator.getAllocatedBytes();
  }

  /** The other parameters are those of {@link MutationSink#applyMutation}. */
  void addWrite(long position, KeySlice key, int valueOffset, int valueSize, long expiryMillis) {
    int sizeBytes = computeSizeBytes(key.getSize(), valueSize);
    if (buffer.length < sizeBytes) {
      buffer = new byte[sizeBytes];
    }
    Bytes.putLong(buffer, 0, position);
    Bytes.putLong(buffer, EXPIRY_MILLIS, expiryMillis);
    Bytes.putInt(buffer, VALUE_SIZE, valueSize);
    Bytes.putInt(buffer, KEY_SIZE, key.getSize());
    System.arraycopy(key.bytes, key.prefixOffset, buffer, KEY, key.prefixSize);
    System.arraycopy(key.bytes, key.sortKeyOffset, buffer, KEY + key.prefixSize, key.sortKeySize);
    if (valueSize > 0) {
      System.arraycopy(key.bytes, valueOffset, buffer, KEY + key.getSize(), valueSize);
    }
    Bytes.putInt(buffer, sizeBytes - Integer.BYTES, computeChecksum(buffer, 0, sizeBytes));
    long block = allocator.allocateBlock(sizeBytes);
    NativeMemory.copyFromArray(buffer, 0, block, sizeBytes);
    newWrites.add(key.partitionHash);
    newWrites.add(block);
    if (newWrites.size == 2 * GROUP_SIZE) {
      distributeNewWrites();
    }
  }

  /**
   * Passes the mutations of {@code bucket} whose partition hash passes {@code filter}, in order.
   */
  void removeWrites(int bucket, LongPredicate filter, MutationSink sink) {
    LongList list = findList(bucket);
    if (list == null) {
      return;
    }
    var group = new LongList();
    int keptSize = 0;
    for (int index = 0; index < list.size; index += 2) {
      if (!filter.test(list.values[index])) {
        list.values[keptSize++] = list.values[index];
        list.values[keptSize++] = list.values[index + 1];
        continue;
      }
      group.add(list.values[index + 1]);
      if (group.size == GROUP_SIZE) {
        removeGroup(group, sink);
      }
    }
    removeGroup(group, sink);
    list.size = keptSize;
    bucketLists[bucket] = keptSize == 0 ? null : list;
  }

  /** Returns {@link ColdPartitions#NO_POSITION} if {@code bucket} has no mutation. */
  long findFirstPosition(int bucket) {
    LongList list = findList(bucket);
    return list == null ? ColdPartitions.NO_POSITION : NativeMemory.getLong(list.values[1]);
  }

  /** As {@link #findFirstPosition}, for the last mutation through {@code maxPosition}. */
  long findLastPosition(int bucket, long maxPosition) {
    LongList list = findList(bucket);
    for (int index = list == null ? -1 : list.size - 1; list != null && index > 0; index -= 2) {
      long position = NativeMemory.getLong(list.values[index]);
      if (position <= maxPosition) {
        return position;
      }
    }
    return ColdPartitions.NO_POSITION;
  }

  /** Visits the partition hash of each mutation in order, while {@code visitor} returns true. */
  void visitHashes(int bucket, LongPredicate visitor) {
    LongList list = findList(bucket);
    int index = 0;
    while (list != null && index < list.size && visitor.test(list.values[index])) {
      index += 2;
    }
  }

  @Override
  public void close() {
    pool.close();
  }

  private @Nullable LongList findList(int bucket) {
    distributeNewWrites();
    return bucketLists[bucket];
  }

  private void distributeNewWrites() {
    for (int index = 0; index < newWrites.size; index += 2) {
      int bucket = BucketRange.getBucket(newWrites.values[index]);
      LongList list = bucketLists[bucket];
      if (list == null) {
        list = new LongList();
        bucketLists[bucket] = list;
      }
      list.add(newWrites.values[index]);
      list.add(newWrites.values[index + 1]);
    }
    newWrites.size = 0;
  }

  /** Empties {@code blocks}. The sink may keep the array of their mutations. */
  private void removeGroup(LongList blocks, MutationSink sink) {
    blocks.prefetchBlocks();
    int totalBytes = 0;
    for (int index = 0; index < blocks.size; index++) {
      totalBytes += readSizeBytes(blocks.values[index]);
    }
    byte[] writes = new byte[totalBytes];
    int offset = 0;
    for (int index = 0; index < blocks.size; index++) {
      long block = blocks.values[index];
      int sizeBytes = readSizeBytes(block);
      NativeMemory.copyToArray(block, writes, offset, sizeBytes);
      if (Bytes.getInt(writes, offset + sizeBytes - Integer.BYTES)
          != computeChecksum(writes, offset, sizeBytes)) {
        throw new CorruptRecordException("a deferred write");
      }
      allocator.freeBlock(block, sizeBytes);
      emitWrite(writes, offset, sink);
      offset += sizeBytes;
    }
    blocks.size = 0;
  }

  private static void emitWrite(byte[] writes, int offset, MutationSink sink) {
    int keyOffset = offset + KEY;
    int keySize = Bytes.getInt(writes, offset + KEY_SIZE);
    int prefixSize = Key.readPrefixSize(writes, keyOffset);
    sink.applyMutation(
        Bytes.getLong(writes, offset),
        writes,
        keyOffset,
        keyOffset + prefixSize,
        keySize - prefixSize,
        keyOffset + keySize,
        Bytes.getInt(writes, offset + VALUE_SIZE),
        Bytes.getLong(writes, offset + EXPIRY_MILLIS));
  }

  private static int readSizeBytes(long block) {
    return computeSizeBytes(
        NativeMemory.getInt(block + KEY_SIZE), NativeMemory.getInt(block + VALUE_SIZE));
  }

  private static int computeSizeBytes(int keySize, int valueSize) {
    return KEY + keySize + Math.max(0, valueSize) + Integer.BYTES;
  }

  private static int computeChecksum(byte[] writes, int offset, int sizeBytes) {
    return (int) RecordChecksums.hashValue(writes, offset, sizeBytes - Integer.BYTES);
  }
}
