package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.getInt;
import static io.sealstore.transaction.store.NativeMemory.getLong;
import static io.sealstore.transaction.store.NativeMemory.setInt;
import static io.sealstore.transaction.store.NativeMemory.setLong;

/**
 * The memory layout of a node of an {@link OrderedIndex}. Nodes hold no keys: an inner entry refers
 * to the lowest record below its child.
 *
 * <pre>
 * header = i32 count, u32 (sizeBytes:24, height:8), i64 deletePosition
 * leaf   = header, record*
 * inner  = header, (record, child)*
 * </pre>
 *
 * The sign bit of each field is its {@link Parity}.
 */
final class TreeNodes {
  /** The {@code deletePosition} of a node that may have a live record. */
  static final long NOT_DELETED = 0;

  private static final int HEADER_BYTES = 16;
  private static final int SHAPE = 4;
  private static final int DELETE_POSITION = 8;

  private TreeNodes() {}

  static long allocateNode(SlabAllocator allocator, int sizeBytes, int height) {
    long node = allocator.allocateBlock(sizeBytes);
    setCount(node, 0);
    setDeletePosition(node, NOT_DELETED);
    setInt(node + SHAPE, Parity.encodeInt(sizeBytes << Byte.SIZE | height));
    return node;
  }

  static int getCount(long node) {
    return Parity.decodeInt(getInt(node));
  }

  static int getSizeBytes(long node) {
    return Parity.decodeInt(getInt(node + SHAPE)) >>> Byte.SIZE;
  }

  /** Returns 0 for a leaf. */
  static int getHeight(long node) {
    return Parity.decodeInt(getInt(node + SHAPE)) & 0xFF;
  }

  /** Returns a position since which all records below {@code node} have been tombstones. */
  static long getDeletePosition(long node) {
    return Parity.decodeLong(getLong(node + DELETE_POSITION));
  }

  static void setDeletePosition(long node, long position) {
    setLong(node + DELETE_POSITION, Parity.encodeLong(position));
  }

  static int getCapacity(long node) {
    return (getSizeBytes(node) - HEADER_BYTES) / getEntryBytes(node);
  }

  static long getRecord(long node, int index) {
    return Parity.decodeLong(getLong(getEntry(node, index)));
  }

  static void setRecord(long node, int index, long record) {
    setLong(getEntry(node, index), Parity.encodeLong(record));
  }

  static long getChild(long node, int index) {
    return Parity.decodeLong(getLong(getEntry(node, index) + Long.BYTES));
  }

  /** Returns the index of the last entry at or below {@code key}, or -1. */
  static int findFloor(long node, KeySlice key) {
    int low = -1;
    int high = getCount(node) - 1;
    // Restores and most loads insert in ascending order.
    if (key.compareSortKey(getRecord(node, high)) >= 0) {
      return high;
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (key.compareSortKey(getRecord(node, middle)) >= 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the index of {@code record} in {@code leaf}, or -1. */
  static int findRecord(long leaf, long record) {
    long word = Parity.encodeLong(record);
    int index = getCount(leaf) - 1;
    while (index >= 0 && getLong(leaf + HEADER_BYTES + (long) index * Long.BYTES) != word) {
      index--;
    }
    return index;
  }

  /** The node must have a free entry. A leaf ignores {@code child}. */
  static void insertEntry(long node, int index, long record, long child) {
    int count = getCount(node);
    long entry = getEntry(node, index);
    NativeMemory.copyBytes(entry, getEntry(node, index + 1), getEntry(node, count) - entry);
    setLong(entry, Parity.encodeLong(record));
    if (getHeight(node) > 0) {
      setLong(entry + Long.BYTES, Parity.encodeLong(child));
    }
    setCount(node, count + 1);
  }

  /** {@code leaf} must have a free entry. */
  static void appendRecord(long leaf, long record) {
    int count = getCount(leaf);
    setRecord(leaf, count, record);
    setCount(leaf, count + 1);
  }

  static void removeEntry(long node, int index) {
    int count = getCount(node);
    long next = getEntry(node, index + 1);
    NativeMemory.copyBytes(next, getEntry(node, index), getEntry(node, count) - next);
    setCount(node, count - 1);
  }

  /** Moves the entries of {@code source} from {@code fromIndex} to the end of {@code target}. */
  static void moveEntries(long source, int fromIndex, long target) {
    int movedCount = getCount(source) - fromIndex;
    NativeMemory.copyBytes(
        getEntry(source, fromIndex),
        getEntry(target, getCount(target)),
        (long) movedCount * getEntryBytes(source));
    setCount(source, fromIndex);
    setCount(target, getCount(target) + movedCount);
  }

  private static void setCount(long node, int count) {
    setInt(node, Parity.encodeInt(count));
  }

  private static int getEntryBytes(long node) {
    return getHeight(node) == 0 ? Long.BYTES : 2 * Long.BYTES;
  }

  static long getEntry(long node, int index) {
    return node + HEADER_BYTES + (long) index * getEntryBytes(node);
  }
}
