package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.getLong;

import java.util.Arrays;

/**
 * A reusable list of addresses that can be loaded into the CPU cache together. Java has no prefetch
 * instruction, but the cache misses of a short loop of independent loads overlap.
 */
final class LongList {
  long[] values = new long[64];
  int size;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedBits;

  void add(long value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
    }
    values[size++] = value;
  }

  /** Sets the size, and returns the array whose elements the caller must then write. */
  long[] resize(int newSize) {
    if (values.length < newSize) {
      values = new long[2 * newSize];
    }
    size = newSize;
    return values;
  }

  /** Loads the cache line at each address and the next, into which a probe often continues. */
  void prefetchSlots() {
    long bits = 0;
    for (int index = 0; index < size; index++) {
      bits ^= getLong(values[index]) ^ getLong(values[index] + 56);
    }
    loadedBits = bits;
  }

  /** Loads the cache lines of the first 128 bytes of the block at each address. */
  void prefetchBlocks() {
    long bits = 0;
    for (int index = 0; index < size; index++) {
      long block = values[index];
      bits ^=
          getLong(block)
              ^ getLong(block + 64)
              ^ getLong(block + SlabAllocator.READABLE_BYTES - Long.BYTES);
    }
    loadedBits = bits;
  }
}
