package io.sealstore.transaction.replay;

import java.util.Arrays;

/**
 * Looks up all keys of an entry in a table's older generations before any record is decided. Those
 * generations are immutable, and loops over a whole entry overlap their cache misses. It only lets
 * a record skip a search that would find nothing relevant, so it changes no verdict.
 */
final class BatchSearch {
  /** Bounds what one very old snapshot adds to the cost of the other records in its entry. */
  static final int MAX_AGE = 8;

  private final Generations<HashGeneration> generations;
  private final int column;
  private long[] maxValues = {};
  private int[] candidateIndexes = {};
  private long addedGenerationCount = -1;

  /** The highest position of any row that was not searched, except in the newest generation. */
  private long unsearchedPosition;

  /** Keeps the JIT compiler from eliminating the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  BatchSearch(Generations<HashGeneration> generations, int column) {
    this.generations = generations;
    this.column = column;
  }

  /**
   * Searches the older generations with rows above {@code lowestPosition} for {@code keys[0,
   * keyCount)}, and prefetches their rows in the newest generation.
   */
  void searchKeys(long[] keys, int keyCount, long lowestPosition) {
    if (maxValues.length < keyCount) {
      maxValues = new long[2 * keyCount];
      candidateIndexes = new int[2 * keyCount];
    }
    Arrays.fill(maxValues, 0, keyCount, Long.MIN_VALUE);
    int age = 1;
    for (; age <= MAX_AGE && generations.hasRowsAbove(age, lowestPosition); age++) {
      searchGeneration(generations.getGeneration(age), keys, keyCount);
    }
    unsearchedPosition =
        generations.hasRowsAbove(age, 0) ? generations.getGeneration(age).highestPosition : 0;
    addedGenerationCount = generations.getAddedCount();
    HashGeneration newest = generations.getNewest();
    if (newest != null) {
      prefetchCandidates(newest, keys, keyCount);
    }
  }

  /**
   * Returns whether each row above {@code position} was searched or is in the newest generation.
   */
  boolean coversRowsAbove(long position) {
    return addedGenerationCount == generations.getAddedCount() && position >= unsearchedPosition;
  }

  /**
   * Returns the highest value in the column among the rows that were found for the key at {@code
   * keyIndex}, or {@link Long#MIN_VALUE}.
   */
  long getMaxValue(int keyIndex) {
    return maxValues[keyIndex];
  }

  private void searchGeneration(HashGeneration generation, long[] keys, int keyCount) {
    int candidateCount = prefetchCandidates(generation, keys, keyCount);
    for (int index = 0; index != candidateCount; index++) {
      int keyIndex = candidateIndexes[index];
      int row = generation.findRow(keys[keyIndex]);
      if (row != HashGeneration.NO_ROW) {
        maxValues[keyIndex] = Math.max(maxValues[keyIndex], generation.getValue(row, column));
      }
    }
  }

  /** Lists the keys that pass the Bloom filters, loads their rows and returns their count. */
  private int prefetchCandidates(HashGeneration generation, long[] keys, int keyCount) {
    int[] indexes = candidateIndexes;
    int candidateCount = 0;
    for (int keyIndex = 0; keyIndex != keyCount; keyIndex++) {
      indexes[candidateCount] = keyIndex;
      candidateCount += generation.testFilter(keys[keyIndex]);
    }
    long sum = 0;
    for (int index = 0; index != candidateCount; index++) {
      sum += generation.loadRows(keys[indexes[index]]);
    }
    prefetchSum = sum;
    return candidateCount;
  }
}
