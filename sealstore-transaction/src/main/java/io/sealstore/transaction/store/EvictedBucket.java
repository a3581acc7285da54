package io.sealstore.transaction.store;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Validity;
import java.util.function.LongPredicate;

/**
 * The hashes of the evicted partitions of one bucket, in 8 bytes each. The set is exact, so a new
 * partition never needs a lookup. A partition with an expiring record takes 16 bytes more.
 */
final class EvictedBucket {
  private static final long SUFFIX_MASK = BucketRange.getFirstHash(1) - 1;

  /** Hashes are uniform, so two interpolations end within a few values of the result. */
  private static final int INTERPOLATION_COUNT = 2;

  private final long firstHash;

  /** The hashes without their bucket, ascending. */
  private final NativeLongs suffixes;

  /** Pairs of a suffix and the earliest expiry time in its partition. */
  private final NativeLongs dueTimes;

  private long minDueMillis = Validity.NEVER;

  EvictedBucket(SlabAllocator allocator, int bucket) {
    this.firstHash = BucketRange.getFirstHash(bucket);
    this.suffixes = new NativeLongs(allocator);
    this.dueTimes = new NativeLongs(allocator);
  }

  int getPartitionCount() {
    return suffixes.getSize();
  }

  long getMinDueMillis() {
    return minDueMillis;
  }

  boolean containsHash(long hash) {
    int index = countSuffixesBelow(hash & SUFFIX_MASK, suffixes.getSize());
    return index < suffixes.getSize() && suffixes.getValue(index) == (hash & SUFFIX_MASK);
  }

  /** {@code hashes} ascend, and none is in the set. */
  void addHashes(LongList hashes) {
    int endIndex = suffixes.getSize();
    int[] indexes = new int[hashes.size];
    for (int added = 0; added < hashes.size; added++) {
      indexes[added] = countSuffixesBelow(hashes.values[added] & SUFFIX_MASK, endIndex);
    }
    suffixes.setSize(endIndex + hashes.size);
    for (int added = hashes.size - 1; added >= 0; added--) {
      int index = indexes[added];
      suffixes.moveValues(index, index + added + 1, endIndex - index);
      suffixes.setValue(index + added, hashes.values[added] & SUFFIX_MASK);
      endIndex = index;
    }
  }

  void addDueTime(long hash, long dueMillis) {
    int index = dueTimes.getSize();
    dueTimes.setSize(index + 2);
    dueTimes.setValue(index, hash & SUFFIX_MASK);
    dueTimes.setValue(index + 1, dueMillis);
    minDueMillis = Math.min(minDueMillis, dueMillis);
  }

  /** {@code hash} must be in the set. */
  void removeHash(long hash) {
    suffixes.removeValues(countSuffixesBelow(hash & SUFFIX_MASK, suffixes.getSize()), 1);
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
    suffixes.setSize(0);
    dueTimes.setSize(0);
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

  private int countSuffixesBelow(long suffix, int size) {
    if (size == 0) {
      return 0;
    }
    double density = size / (double) SUFFIX_MASK;
    int index = Math.min((int) (suffix * density), size - 1);
    for (int count = 0; count < INTERPOLATION_COUNT; count++) {
      index =
          Math.clamp(index + (long) ((suffix - suffixes.getValue(index)) * density), 0, size - 1);
    }
    while (index < size && suffixes.getValue(index) < suffix) {
      index++;
    }
    while (index > 0 && suffixes.getValue(index - 1) >= suffix) {
      index--;
    }
    return index;
  }
}
