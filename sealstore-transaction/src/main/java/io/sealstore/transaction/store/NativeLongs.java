package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

/** A list of non-negative values outside the heap, each with its {@link Parity}. */
final class NativeLongs {
  private final SlabAllocator allocator;
  private long address = NULL;
  private int size;

  NativeLongs(SlabAllocator allocator) {
    this.allocator = allocator;
  }

  int getSize() {
    return size;
  }

  long getValue(int index) {
    return Parity.decodeLong(NativeMemory.getLong(getAddress(index)));
  }

  void setValue(int index, long value) {
    NativeMemory.setLong(getAddress(index), Parity.encodeLong(value));
  }

  /** Copies {@code count} values to a range that may overlap them. */
  void moveValues(int fromIndex, int toIndex, int count) {
    NativeMemory.copyBytes(getAddress(fromIndex), getAddress(toIndex), (long) count * Long.BYTES);
  }

  void removeValues(int fromIndex, int count) {
    moveValues(fromIndex + count, fromIndex, size - fromIndex - count);
    setSize(size - count);
  }

  /** The caller must set the values that this adds. */
  void setSize(int newSize) {
    if (getBlockBytes(newSize) != getBlockBytes(size)) {
      long newAddress = newSize == 0 ? NULL : allocator.allocateBlock(getBlockBytes(newSize));
      if (address != NULL) {
        NativeMemory.copyBytes(address, newAddress, (long) Math.min(size, newSize) * Long.BYTES);
        allocator.freeBlock(address, getBlockBytes(size));
      }
      address = newAddress;
    }
    size = newSize;
  }

  private long getAddress(int index) {
    return address + (long) index * Long.BYTES;
  }

  private static int getBlockBytes(int valueCount) {
    return valueCount == 0
        ? 0
        : SlabAllocator.roundUpSize(Math.multiplyExact(valueCount, Long.BYTES));
  }
}
