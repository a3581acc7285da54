package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.transaction.format.Bytes;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * An exact hash table of counters, without an object per counter. Rows are appended, and a rebuild
 * drops those that are 0 or superseded.
 *
 * <pre>
 * row = i64 value, i32 hash, i32 keySize, key
 * </pre>
 */
final class CounterSegment {
  private static final int HASH_OFFSET = 8;
  private static final int KEY_SIZE_OFFSET = 12;
  private static final int KEY_OFFSET = 16;
  private static final int NO_ROW = 0;
  private static final int FIRST_ROW = 1;
  private static final int SLOT_BYTES_PER_COUNTER = 10;

  /** Rows that no later write changes. Of several rows of one key, the last one counts. */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(byte[] rows, int endOffset) {
    /** Returns the counters that are not 0, in an order that does not depend on the history. */
    Map<Key, Long> collectCounters() {
      Map<Key, Long> counters = new TreeMap<>();
      for (int row = FIRST_ROW; row < endOffset; row = getRowEnd(rows, row)) {
        Key key = Key.wrapEncoded(Arrays.copyOfRange(rows, row + KEY_OFFSET, getRowEnd(rows, row)));
        counters.put(key, Bytes.getLong(rows, row));
      }
      counters.values().removeIf(value -> value == 0);
      return counters;
    }
  }

  private byte[] rows = new byte[FIRST_ROW];

  /** Open addressing with linear probing. The size is a power of two. */
  private int[] slots = new int[1];

  private int usedSlotCount;
  private int endOffset = FIRST_ROW;

  /** The rows below this offset belong to a snapshot, so a write supersedes them. */
  private int sharedEndOffset;

  private long liveBytes;

  long getValue(Key key) {
    int row = slots[findSlot(key)];
    return row == NO_ROW ? 0 : Bytes.getLong(rows, row);
  }

  /** Returns the previous value. */
  long setValue(Key key, long value) {
    int row = slots[findSlot(key)];
    long previous = row == NO_ROW ? 0 : Bytes.getLong(rows, row);
    int rowBytes = KEY_OFFSET + key.getEncoded().length;
    if (row != NO_ROW && row >= sharedEndOffset) {
      Bytes.putLong(rows, row, value);
    } else if (value != previous) {
      if (endOffset + rowBytes > rows.length || 4 * (usedSlotCount + 1) > 3 * slots.length) {
        rebuildTable(rowBytes);
      }
      appendRow(key, value);
    }
    liveBytes += (value != 0 ? rowBytes : 0) - (previous != 0 ? rowBytes : 0);
    if (value == 0 && 5 * liveBytes < 3L * rows.length) {
      rebuildTable(0);
    }
    return previous;
  }

  /** Returns the heap that a counter occupies on average after a rebuild. */
  static int computeCounterBytes(Key key) {
    return (KEY_OFFSET + key.getEncoded().length) * 5 / 4 + SLOT_BYTES_PER_COUNTER;
  }

  long getMemoryBytes() {
    return rows.length + (long) Integer.BYTES * slots.length;
  }

  Snapshot takeSnapshot() {
    sharedEndOffset = endOffset;
    return new Snapshot(rows, endOffset);
  }

  /** Returns the slot of {@code key}, or else the empty slot that it would get. */
  private int findSlot(Key key) {
    byte[] encoded = key.getEncoded();
    int hash = (int) key.getHash();
    for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      int row = slots[slot];
      if (row == NO_ROW
          || (Bytes.getInt(rows, row + HASH_OFFSET) == hash
              && Arrays.equals(
                  rows, row + KEY_OFFSET, getRowEnd(rows, row), encoded, 0, encoded.length))) {
        return slot;
      }
    }
  }

  private void appendRow(Key key, long value) {
    int slot = findSlot(key);
    usedSlotCount += slots[slot] == NO_ROW ? 1 : 0;
    slots[slot] = endOffset;
    byte[] encoded = key.getEncoded();
    Bytes.putLong(rows, endOffset, value);
    Bytes.putInt(rows, endOffset + HASH_OFFSET, (int) key.getHash());
    Bytes.putInt(rows, endOffset + KEY_SIZE_OFFSET, encoded.length);
    System.arraycopy(encoded, 0, rows, endOffset + KEY_OFFSET, encoded.length);
    endOffset += KEY_OFFSET + encoded.length;
  }

  /** Leaves room for a quarter more than the current counters, and for {@code addedBytes}. */
  private void rebuildTable(int addedBytes) {
    byte[] oldRows = rows;
    int[] liveRows =
        Arrays.stream(slots)
            .filter(row -> row != NO_ROW && Bytes.getLong(oldRows, row) != 0)
            .toArray();
    rows = new byte[Math.toIntExact(FIRST_ROW + liveBytes + liveBytes / 4 + addedBytes)];
    slots = new int[2 * Integer.highestOneBit(2 + liveRows.length * 5 / 3)];
    usedSlotCount = liveRows.length;
    endOffset = FIRST_ROW;
    sharedEndOffset = 0;
    for (int row : liveRows) {
      int slot = Bytes.getInt(oldRows, row + HASH_OFFSET) & (slots.length - 1);
      while (slots[slot] != NO_ROW) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = endOffset;
      int sizeBytes = getRowEnd(oldRows, row) - row;
      System.arraycopy(oldRows, row, rows, endOffset, sizeBytes);
      endOffset += sizeBytes;
    }
  }

  private static int getRowEnd(byte[] rows, int row) {
    return row + KEY_OFFSET + Bytes.getInt(rows, row + KEY_SIZE_OFFSET);
  }
}
