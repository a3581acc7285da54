package io.sealstore.transaction.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The keys that were deleted since each bucket's last checkpoint, for the tombstones of its next
 * one. A bucket's list is dropped when memory runs out or the list is damaged. That is safe,
 * because the next checkpoint then copies the whole bucket.
 *
 * <pre>
 * row = u32 checksum, i64 position, u16 keySize, key
 * </pre>
 */
final class DeletedKeys {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int POSITION = 4;
  private static final int KEY_SIZE = 12;
  private static final int KEY = 14;
  private static final int PREFETCH_BYTES = 56;

  private static final class Rows {
    byte[] bytes = KeySlice.NO_BYTES;
    int size;
    long maxPosition;

    /** The list may lack deletes through this position. */
    long droppedPosition;
  }

  private final Rows[] rowsByBucket = new Rows[BucketRange.BUCKET_COUNT];
  private final long maxBytes;
  private long allocatedBytes;

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private int loadedBits;

  DeletedKeys(long maxBytes) {
    this.maxBytes = maxBytes;
    Arrays.setAll(rowsByBucket, _ -> new Rows());
  }

  /** Loads the end of the list of each of {@code partitionHashes} into the CPU cache. */
  void prefetchRows(LongList partitionHashes) {
    int bits = 0;
    for (int index = 0; index < partitionHashes.size; index++) {
      Rows rows = rowsByBucket[BucketRange.getBucket(partitionHashes.values[index])];
      int lastOffset = rows.bytes.length - 1;
      if (lastOffset >= 0) {
        bits ^=
            rows.bytes[Math.min(rows.size, lastOffset)]
                ^ rows.bytes[Math.min(rows.size + PREFETCH_BYTES, lastOffset)];
      }
    }
    loadedBits = bits;
  }

  void addKey(KeySlice key, long position) {
    Rows rows = rowsByBucket[BucketRange.getBucket(key.partitionHash)];
    rows.maxPosition = Math.max(rows.maxPosition, position);
    int offset = rows.size;
    int endOffset = offset + KEY + key.getSize();
    if (endOffset > rows.bytes.length) {
      int capacity = Math.max(endOffset, offset + offset / 2);
      if (allocatedBytes + capacity > maxBytes) {
        dropRows(rows);
        return;
      }
      resizeRows(rows, capacity);
    }
    Bytes.putLong(rows.bytes, offset + POSITION, position);
    Bytes.putUnsignedShort(rows.bytes, offset + KEY_SIZE, (char) key.getSize());
    System.arraycopy(key.bytes, key.prefixOffset, rows.bytes, offset + KEY, key.prefixSize);
    System.arraycopy(
        key.bytes, key.sortKeyOffset, rows.bytes, endOffset - key.sortKeySize, key.sortKeySize);
    Bytes.putInt(rows.bytes, offset, computeChecksum(rows, offset, endOffset));
    rows.size = endOffset;
  }

  /** Returns whether the list of {@code bucket} has every delete after {@code snapshot}. */
  boolean isComplete(int bucket, long snapshot) {
    return rowsByBucket[bucket].droppedPosition <= snapshot;
  }

  /**
   * Visits the keys of {@code bucket} that were deleted after {@code snapshot}.
   *
   * @param fromOffset 0, or the result of the previous call, which skips the rows that it examined
   */
  int visitKeys(int bucket, int fromOffset, long snapshot, Consumer<KeySlice> visitor) {
    Rows rows = rowsByBucket[bucket];
    for (int offset = fromOffset, endOffset; offset < rows.size; offset = endOffset) {
      endOffset = findRowEnd(rows, offset);
      if (endOffset < 0) {
        dropRows(rows);
        break;
      }
      if (Bytes.getLong(rows.bytes, offset + POSITION) > snapshot) {
        byte[] key = Arrays.copyOfRange(rows.bytes, offset + KEY, endOffset);
        visitor.accept(new KeySlice().wrapEncoded(key, key.length));
      }
    }
    return rows.size;
  }

  /** Removes the deletes through {@code snapshot}. It invalidates the offsets of the list. */
  void discardKeys(int bucket, long snapshot) {
    Rows rows = rowsByBucket[bucket];
    rows.droppedPosition = Math.max(rows.droppedPosition, snapshot);
    int keptBytes = 0;
    for (int offset = 0, endOffset; offset < rows.size; offset = endOffset) {
      endOffset = findRowEnd(rows, offset);
      if (endOffset < 0) {
        dropRows(rows);
        return;
      }
      if (Bytes.getLong(rows.bytes, offset + POSITION) > snapshot) {
        System.arraycopy(rows.bytes, offset, rows.bytes, keptBytes, endOffset - offset);
        keptBytes += endOffset - offset;
      }
    }
    rows.size = keptBytes;
    resizeRows(rows, keptBytes);
  }

  private void dropRows(Rows rows) {
    rows.droppedPosition = Math.max(rows.droppedPosition, rows.maxPosition);
    rows.size = 0;
    resizeRows(rows, 0);
  }

  private void resizeRows(Rows rows, int capacity) {
    if (capacity != rows.bytes.length) {
      allocatedBytes += capacity - rows.bytes.length;
      rows.bytes = Arrays.copyOf(rows.bytes, capacity);
    }
  }

  /** Returns -1 if the row is damaged. */
  private static int findRowEnd(Rows rows, int offset) {
    int endOffset = offset + KEY + Bytes.getUnsignedShort(rows.bytes, offset + KEY_SIZE);
    boolean isIntact =
        endOffset <= rows.size
            && Bytes.getInt(rows.bytes, offset) == computeChecksum(rows, offset, endOffset);
    return isIntact ? endOffset : -1;
  }

  private static int computeChecksum(Rows rows, int offset, int endOffset) {
    return HASHER.hashBytesToInt(rows.bytes, offset + POSITION, endOffset - offset - POSITION);
  }
}
