package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Validity;
import java.util.function.LongPredicate;

/**
 * The hashes of the evicted partitions of one bucket, in 8 bytes each. The set is exact, so a new
 * partition never needs a lookup. A partition with an expiring record takes 16 bytes more, and so
 * does a large one.
 *
 * <pre>
 * entry = 52 bits of the hash without its bucket, 11 bits of the digest of the partition's records
 * </pre>
 */
final class EvictedBucket {
  private static final long SUFFIX_MASK = BucketRange.getFirstHash(1) - 1;

  private static final int DIGEST_BITS = Long.numberOfLeadingZeros(SUFFIX_MASK) - 1;

  /** Hashes are uniform, so two interpolations end within a few values of the result. */
  private static final int INTERPOLATION_COUNT = 2;

  /** Smaller partitions share one bound of their size. */
  private static final int MIN_LARGE_BYTES = 16 << 10;

  private final long firstHash;

  /** In ascending order. */
  private final NativeLongs entries;

  /** Pairs of a suffix and the earliest expiry time in its partition. */
  private final NativeLongs dueTimes;

  /** Pairs of a suffix and the size of its large partition. */
  private final NativeLongs largeSizes;

  private long minDueMillis = Validity.NEVER;
  private long maxSmallBytes;

  EvictedBucket(SlabAllocator allocator, int bucket) {
    this.firstHash = BucketRange.getFirstHash(bucket);
    this.entries = new NativeLongs(allocator);
    this.dueTimes = new NativeLongs(allocator);
    this.largeSizes = new NativeLongs(allocator);
  }

  static long encodeEntry(long hash, long digest) {
    return ((hash & SUFFIX_MASK) << DIGEST_BITS) | (digest >>> (Long.SIZE - DIGEST_BITS));
  }

  int getPartitionCount() {
    return entries.getSize();
  }

  long getMinDueMillis() {
    return minDueMillis;
  }

  boolean containsHash(long hash) {
    int index = countSuffixesBelow(hash & SUFFIX_MASK, entries.getSize());
    return index < entries.getSize() && getSuffix(index) == (hash & SUFFIX_MASK);
  }

  /** {@code newEntries} ascend, and none of their hashes is in the set. */
  void addEntries(LongList newEntries) {
    int endIndex = entries.getSize();
    int[] indexes = new int[newEntries.size];
    for (int added = 0; added < newEntries.size; added++) {
      indexes[added] = countSuffixesBelow(newEntries.values[added] >>> DIGEST_BITS, endIndex);
    }
    entries.setSize(endIndex + newEntries.size);
    for (int added = newEntries.size - 1; added >= 0; added--) {
      int index = indexes[added];
      entries.moveValues(index, index + added + 1, endIndex - index);
      entries.setValue(index + added, newEntries.values[added]);
      endIndex = index;
    }
  }

  void addDueTime(long hash, long dueMillis) {
    addPair(dueTimes, hash, dueMillis);
    minDueMillis = Math.min(minDueMillis, dueMillis);
  }

  void addSize(long hash, long sizeBytes) {
    if (sizeBytes < MIN_LARGE_BYTES) {
      maxSmallBytes = Math.max(maxSmallBytes, sizeBytes);
    } else {
      addPair(largeSizes, hash, sizeBytes);
    }
  }

  /** Returns at least the memory that the partition with {@code hash} had. */
  long getMaxBytes(long hash) {
    int index = findLargeSize(hash);
    return index < 0 ? maxSmallBytes : largeSizes.getValue(index + 1);
  }

  /** {@code hash} must be in the set, and {@code digest} that of the records that were evicted. */
  void removePartition(long hash, long digest) {
    int entryIndex = countSuffixesBelow(hash & SUFFIX_MASK, entries.getSize());
    if (entries.getValue(entryIndex) != encodeEntry(hash, digest)) {
      throw createViolation(
          "the reloaded records of partitionHash=%d differ from the evicted ones", hash);
    }
    entries.removeValues(entryIndex, 1);
    int sizeIndex = findLargeSize(hash);
    if (sizeIndex >= 0) {
      largeSizes.removeValues(sizeIndex, 2);
    }
    minDueMillis = Validity.NEVER;
    for (int index = dueTimes.getSize() - 2; index >= 0; index -= 2) {
      if (dueTimes.getValue(index) == (hash & SUFFIX_MASK)) {
        dueTimes.removeValues(index, 2);
      } else {
        minDueMillis = Math.min(minDueMillis, dueTimes.getValue(index + 1));
      }
    }
  }

  void clearHashes() {
    entries.setSize(0);
    dueTimes.setSize(0);
    largeSizes.setSize(0);
    minDueMillis = Validity.NEVER;
  }

  /**
   * Visits the partitions that are due by {@code timeMillis} while {@code visitor} returns true.
   */
  void visitDueHashes(long timeMillis, LongPredicate visitor) {
    for (int index = 0; index < dueTimes.getSize(); index += 2) {
      if (dueTimes.getValue(index + 1) <= timeMillis
          && !visitor.test(firstHash | dueTimes.getValue(index))) {
        return;
      }
    }
  }

  /** Lowers the due times through {@code maxMillis} to {@code dueMillis}. */
  void lowerDueTimes(long maxMillis, long dueMillis) {
    for (int index = 1; index < dueTimes.getSize(); index += 2) {
      if (dueTimes.getValue(index) <= maxMillis && dueTimes.getValue(index) > dueMillis) {
        dueTimes.setValue(index, dueMillis);
        minDueMillis = Math.min(minDueMillis, dueMillis);
      }
    }
  }

  private static void addPair(NativeLongs pairs, long hash, long value) {
    int index = pairs.getSize();
    pairs.setSize(index + 2);
    pairs.setValue(index, hash & SUFFIX_MASK);
    pairs.setValue(index + 1, value);
  }

  private int findLargeSize(long hash) {
    for (int index = 0; index < largeSizes.getSize(); index += 2) {
      if (largeSizes.getValue(index) == (hash & SUFFIX_MASK)) {
        return index;
      }
    }
    return -1;
  }

  private long getSuffix(int index) {
    return entries.getValue(index) >>> DIGEST_BITS;
  }

  private int countSuffixesBelow(long suffix, int size) {
    if (size == 0) {
      return 0;
    }
    double density = size / (double) SUFFIX_MASK;
    int index = Math.min((int) (suffix * density), size - 1);
    for (int count = 0; count < INTERPOLATION_COUNT; count++) {
      index = Math.clamp(index + (long) ((suffix - getSuffix(index)) * density), 0, size - 1);
    }
    while (index < size && getSuffix(index) < suffix) {
      index++;
    }
    while (index > 0 && getSuffix(index - 1) >= suffix) {
      index--;
    }
    return index;
  }
}
