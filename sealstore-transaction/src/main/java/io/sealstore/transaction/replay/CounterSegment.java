package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.Bytes;
import io.sealstore.transaction.store.Parity;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * An exact hash table of counters, without an object per counter. Rows are appended, and a rebuild
 * drops those that are 0 or superseded.
 *
 * <pre>
 * row = i64 value, i32 hash, u16 keySize, u16 checksum, key
 * </pre>
 *
 * A row that fails its checksum throws, so that neither a verdict nor a checkpoint depends on it.
 * The sign bit of a hash or a slot is its {@link Parity}.
 */
final class CounterSegment {
  private static final int HASH_OFFSET = 8;
  private static final int KEY_SIZE_OFFSET = 12;
  private static final int CHECKSUM_OFFSET = 14;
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
        Key key = copyKey(rows, row);
        counters.put(key, readValue(rows, row, key));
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
    int row = Parity.decodeInt(slots[findSlot(key)]);
    return row == NO_ROW ? 0 : readValue(rows, row, key);
  }

  /** Returns the previous value. */
  long setValue(Key key, long value) {
    int row = Parity.decodeInt(slots[findSlot(key)]);
    long previous = row == NO_ROW ? 0 : readValue(rows, row, key);
    int rowBytes = KEY_OFFSET + key.getEncoded().length;
    if (row != NO_ROW && row >= sharedEndOffset) {
      writeValue(row, key, value);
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
    int hash = getRowHash(key);
    for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      int row = Parity.decodeInt(slots[slot]);
      if (row == NO_ROW) {
        return slot;
      }
      if (Parity.decodeInt(Bytes.getInt(rows, row + HASH_OFFSET)) == hash) {
        if (Arrays.equals(
            rows, row + KEY_OFFSET, getRowEnd(rows, row), encoded, 0, encoded.length)) {
          return slot;
        }
        var _ = readValue(rows, row, copyKey(rows, row)); // A damaged key must not read as 0.
      }
    }
  }

  private void appendRow(Key key, long value) {
    int slot = findSlot(key);
    usedSlotCount += slots[slot] == NO_ROW ? 1 : 0;
    slots[slot] = Parity.encodeInt(endOffset);
    byte[] encoded = key.getEncoded();
    writeValue(endOffset, key, value);
    Bytes.putInt(rows, endOffset + HASH_OFFSET, Parity.encodeInt(getRowHash(key)));
    Bytes.putUnsignedShort(rows, endOffset + KEY_SIZE_OFFSET, (char) encoded.length);
    System.arraycopy(encoded, 0, rows, endOffset + KEY_OFFSET, encoded.length);
    endOffset += KEY_OFFSET + encoded.length;
  }

  /** Leaves room for a quarter more than the current counters, and for {@code addedBytes}. */
  private void rebuildTable(int addedBytes) {
    byte[] oldRows = rows;
    int[] liveRows =
        Arrays.stream(slots)
            .map(Parity::decodeInt)
            .filter(row -> row != NO_ROW && !isZero(oldRows, row))
            .toArray();
    rows = new byte[Math.toIntExact(FIRST_ROW + liveBytes + liveBytes / 4 + addedBytes)];
    slots = new int[2 * Integer.highestOneBit(2 + liveRows.length * 5 / 3)];
    usedSlotCount = liveRows.length;
    endOffset = FIRST_ROW;
    sharedEndOffset = 0;
    for (int row : liveRows) {
      int slot = Parity.decodeInt(Bytes.getInt(oldRows, row + HASH_OFFSET)) & (slots.length - 1);
      while (slots[slot] != NO_ROW) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = Parity.encodeInt(endOffset);
      int sizeBytes = getRowEnd(oldRows, row) - row;
      System.arraycopy(oldRows, row, rows, endOffset, sizeBytes);
      endOffset += sizeBytes;
    }
  }

  private void writeValue(int row, Key key, long value) {
    Bytes.putLong(rows, row, value);
    Bytes.putUnsignedShort(rows, row + CHECKSUM_OFFSET, computeChecksum(key, value));
  }

  private static long readValue(byte[] rows, int row, Key key) {
    long value = Bytes.getLong(rows, row);
    if (Bytes.getUnsignedShort(rows, row + CHECKSUM_OFFSET) != computeChecksum(key, value)) {
      throw new IllegalStateException(
          "value=" + value + " of counter=" + key + " fails its checksum");
    }
    return value;
  }

  /** A damaged value of 0 throws, because a rebuild would drop its row. */
  private static boolean isZero(byte[] rows, int row) {
    return Bytes.getLong(rows, row) == 0 && readValue(rows, row, copyKey(rows, row)) == 0;
  }

  private static int getRowHash(Key key) {
    return (int) key.getHash() & Integer.MAX_VALUE;
  }

  private static Key copyKey(byte[] rows, int row) {
    return Key.wrapEncoded(Arrays.copyOfRange(rows, row + KEY_OFFSET, getRowEnd(rows, row)));
  }

  private static char computeChecksum(Key key, long value) {
    return Generation.foldWord(key.getHash() ^ value);
  }

  private static int getRowEnd(byte[] rows, int row) {
    return row + KEY_OFFSET + Bytes.getUnsignedShort(rows, row + KEY_SIZE_OFFSET);
  }
}
