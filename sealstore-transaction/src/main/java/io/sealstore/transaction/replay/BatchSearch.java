package io.sealstore.transaction.replay;

import java.util.Arrays;

/**
 * Looks up all keys of an entry before any record is decided, one generation at a time, because
 * loops over a whole entry overlap their cache misses. The entry's own rows go into the newest
 * generation, so callers search only that one again.
 */
final class BatchSearch {
  static final long NO_VALUE = Long.MIN_VALUE;

  private final Generations<HashGeneration> generations;

  private long addedGenerationCount = -1;

  /** Per key, the position at or below which no generation is of interest. Not negative. */
  private long[] bounds = {};

  private long[] keys = {};
  private long[] values = {};
  private int[] pendingIndexes = {};
  private int[] candidateIndexes = {};
  private int pendingCount;

  /** Keeps the JIT compiler from eliminating the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  BatchSearch(Generations<HashGeneration> generations) {
    this.generations = generations;
  }

  /** Starts a search among {@code newKeys[0, keyCount)}, and prefetches their newest rows. */
  void startSearch(long[] newKeys, int keyCount) {
    if (values.length < keyCount) {
      bounds = new long[2 * keyCount];
      values = new long[2 * keyCount];
      pendingIndexes = new int[2 * keyCount];
      candidateIndexes = new int[2 * keyCount];
    }
    keys = newKeys;
    pendingCount = 0;
    addedGenerationCount = generations.getAddedCount();
    Arrays.fill(values, 0, keyCount, NO_VALUE);
    HashGeneration newest = generations.getNewest();
    if (newest != null) {
      int candidateCount = 0;
      for (int keyIndex = 0; keyIndex != keyCount; keyIndex++) {
        candidateIndexes[candidateCount] = keyIndex;
        candidateCount += newest.testFilter(keys[keyIndex]);
      }
      prefetchCandidates(newest, candidateCount);
    }
  }

  /** Selects the keys in {@code [start, end)} for the generations with rows above {@code bound}. */
  void addKeys(int start, int end, long bound) {
    if (bound < generations.getOlderPosition()) {
      for (int keyIndex = start; keyIndex != end; keyIndex++) {
        bounds[keyIndex] = Math.max(0, bound);
        pendingIndexes[pendingCount++] = keyIndex;
      }
    }
  }

  /** Finds the newest row of each selected key in the generations except the newest. */
  void searchOlderGenerations() {
    for (int age = 1; pendingCount > 0 && generations.hasRowsAbove(age, 0); age++) {
      searchGeneration(generations.getGeneration(age));
      if (generations.hasRowsAbove(age + 1, 0)) {
        retainKeysBelow(generations.getGeneration(age + 1).highestPosition);
      }
    }
  }

  /** Returns whether all rows that were added since the search are in the newest generation. */
  boolean isCurrent() {
    return addedGenerationCount == generations.getAddedCount();
  }

  /** Returns the position of the row that was found for a key, or {@link #NO_VALUE}. */
  long getValue(int keyIndex) {
    return values[keyIndex];
  }

  private void searchGeneration(HashGeneration generation) {
    int candidateCount = 0;
    for (int index = 0; index != pendingCount; index++) {
      int keyIndex = pendingIndexes[index];
      candidateIndexes[candidateCount] = keyIndex;
      candidateCount += generation.testFilter(keys[keyIndex]);
    }
    prefetchCandidates(generation, candidateCount);
    for (int index = 0; index != candidateCount; index++) {
      int keyIndex = candidateIndexes[index];
      int row = generation.findRow(keys[keyIndex], Long.MIN_VALUE);
      if (row != HashGeneration.NO_ROW) {
        values[keyIndex] = generation.getPosition(row);
        bounds[keyIndex] = Long.MAX_VALUE;
      }
    }
  }

  private void prefetchCandidates(HashGeneration generation, int candidateCount) {
    long sum = 0;
    for (int index = 0; index != candidateCount; index++) {
      sum += generation.loadRows(keys[candidateIndexes[index]]);
    }
    prefetchSum = sum;
  }

  /** Keeps the pending keys whose bound is below {@code position}, without a branch per key. */
  private void retainKeysBelow(long position) {
    int retainedCount = 0;
    for (int index = 0; index != pendingCount; index++) {
      int keyIndex = pendingIndexes[index];
      pendingIndexes[retainedCount] = keyIndex;
      retainedCount += (int) ((bounds[keyIndex] - position) >>> (Long.SIZE - 1));
    }
    pendingCount = retainedCount;
  }
}
