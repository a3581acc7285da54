package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.ADDRESS_BITS;
import static io.sealstore.transaction.store.NativeMemory.NULL;
import static io.sealstore.transaction.store.NativeMemory.getLong;
import static io.sealstore.transaction.store.NativeMemory.setLong;

import io.sealstore.Limits;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A multimap from hashes to block addresses. The top bits of a hash select one of many small
 * tables, so a resize moves few entries. The next bits are the tag, which a slot holds beside the
 * address, so a resize reads no block. The lowest bit selects one of two sets of tables.
 *
 * <p>A table uses linear probing without wraparound and keeps its slots sorted by tag. The home
 * slot is monotonic in the tag, so a miss ends early, and the index can be traversed in hash order
 * whatever its size. The last slot of a table is always empty. Methods that return a slot return
 * its address, which is valid until the index next changes.
 */
final class HashIndex {
  private static final int ALIGNMENT_BITS = 3;
  private static final int PARITY_SHIFT = ADDRESS_BITS - ALIGNMENT_BITS;
  private static final int TAG_SHIFT = PARITY_SHIFT + 1;
  private static final int TAG_BITS = Long.SIZE - TAG_SHIFT;
  private static final long ADDRESS_MASK = (1L << PARITY_SHIFT) - 1;
  private static final int SLOT_COUNT_UNIT = 8;
  private static final int MAX_SLOT_COUNT = ((1 << TAG_BITS) - 1) * SLOT_COUNT_UNIT;

  /** A table grows, and does not shrink, if an entry would be further from its home slot. */
  private static final int MAX_DISTANCE_BYTES = 64 * Long.BYTES;

  /** Bounds that growth, because no size separates entries with equal tags. */
  private static final int MAX_SLOTS_PER_ENTRY = 64;

  private static final int SHRUNK_SLOT_COUNT_PER_STEP = 1 << 16;

  private final SlabAllocator allocator;
  private final int tableBits;

  /**
   * Per table, its slot count and address, packed like the tag and address of a slot. Every lookup
   * reads this array, which is faster the more of it stays in the CPU cache.
   */
  private final long[] tables;

  private final int[] entryCounts;

  /** Every table without entries can be this one empty slot. */
  private final long emptyTable;

  /** The tables that a removal has left sparse. */
  private final BitSet sparseTables = new BitSet();

  HashIndex(SlabAllocator allocator, int tableBits) {
    this.allocator = allocator;
    this.tableBits = tableBits;
    this.tables = new long[2 << tableBits];
    this.entryCounts = new int[2 << tableBits];
    this.emptyTable = allocator.allocateBlock(Long.BYTES);
    setLong(emptyTable, 0);
    Arrays.fill(tables, packEntry(0, emptyTable));
  }

  static long getBlock(long slot) {
    return (readEntry(slot) & ADDRESS_MASK) << ALIGNMENT_BITS;
  }

  static void setBlock(long slot, long block) {
    setLong(slot, packEntry(readEntry(slot) >>> TAG_SHIFT, block));
  }

  private static long packEntry(long tag, long address) {
    return Parity.addParity(tag << TAG_SHIFT | address >>> ALIGNMENT_BITS, 1L << PARITY_SHIFT);
  }

  private static long readEntry(long slot) {
    return Parity.verifyParity(getLong(slot));
  }

  /** Returns the slot at which the search for {@code hash} starts, without reading it. */
  private long getHomeSlot(long hash) {
    int table = getTable(hash);
    return getAddress(table) + getHomeOffset(getTag(hash), getSlotCount(table));
  }

  /**
   * Stores the home slot of each of {@code hashes} in {@code slots}, and loads them into the cache.
   */
  void prefetchHomeSlots(LongList hashes, LongList slots) {
    int count = hashes.size;
    long[] input = hashes.values;
    long[] output = slots.resize(count);
    for (int index = 0; index < count; index++) {
      output[index] = tables[getTable(input[index])];
    }
    for (int index = 0; index < count; index++) {
      long table = output[index];
      output[index] =
          unpackAddress(table) + getHomeOffset(getTag(input[index]), unpackSlotCount(table));
    }
    slots.prefetchSlots();
  }

  /** Returns the first slot whose block may have {@code hash}, or {@code NULL}. */
  long findFirstSlot(long hash) {
    return findFirstSlot(hash, getHomeSlot(hash));
  }

  long findFirstSlot(long hash, long homeSlot) {
    long tag = getTag(hash);
    long slot = findLowerBound(homeSlot, tag);
    return hasTag(slot, tag) ? slot : NULL;
  }

  /** Returns the slot after {@code slot} if it has the same tag, or {@code NULL}. */
  static long findNextSlot(long slot) {
    return hasTag(slot + Long.BYTES, readEntry(slot) >>> TAG_SHIFT) ? slot + Long.BYTES : NULL;
  }

  void insertBlock(long hash, long block) {
    int table = getTable(hash);
    long tag = getTag(hash);
    while (!tryInsertEntry(table, hash, packEntry(tag, block))) {
      growTable(table);
    }
    entryCounts[table]++;
  }

  /** Empties {@code slot}, which was found for {@code hash}. */
  void removeSlot(long hash, long slot) {
    int table = getTable(hash);
    int slotCount = getSlotCount(table);
    long gap = slot;
    for (long entry = readEntry(gap + Long.BYTES);
        entry != 0 && getAddress(table) + getHomeOffset(entry >>> TAG_SHIFT, slotCount) <= gap;
        entry = readEntry(gap + Long.BYTES)) {
      setLong(gap, entry);
      gap += Long.BYTES;
    }
    setLong(gap, 0);
    entryCounts[table]--;
    if (isSparse(table)) {
      sparseTables.set(table);
    }
  }

  /** Shrinks a bounded number of sparse tables, and returns whether more remain. */
  boolean shrinkTables() {
    for (int slotCount = 0; slotCount < SHRUNK_SLOT_COUNT_PER_STEP && !sparseTables.isEmpty(); ) {
      int table = sparseTables.nextSetBit(0);
      sparseTables.clear(table);
      slotCount += getSlotCount(table);
      int newSlotCount = entryCounts[table] == 0 ? 0 : roundUpSlotCount(2 * entryCounts[table]);
      if (isSparse(table) && newSlotCount < getSlotCount(table) && canShrink(table, newSlotCount)) {
        resizeTable(table, newSlotCount);
      }
    }
    return !sparseTables.isEmpty();
  }

  /**
   * Adds about {@code blockCount} blocks to {@code blocks}: all whose hash lies between {@code
   * fromHash} and the returned hash, inclusive, and possibly some with a slightly lower hash.
   * Hashes are unsigned, and only the first set of tables is searched.
   */
  long collectBlocks(long fromHash, int blockCount, LongList blocks) {
    int table = getTable(fromHash & ~1L);
    long tableHash = (long) table << (Long.SIZE - tableBits);
    long end = getAddress(table) + (long) getSlotCount(table) * Long.BYTES;
    long previousTag = -1;
    long slot = findLowerBound(getHomeSlot(fromHash & ~1L), getTag(fromHash));
    for (; slot < end; slot += Long.BYTES) {
      long entry = readEntry(slot);
      if (entry != 0) {
        long tag = entry >>> TAG_SHIFT;
        if (blocks.size >= blockCount && tag != previousTag) {
          return (tableHash | tag << (TAG_SHIFT - tableBits)) - 1;
        }
        blocks.add(getBlock(slot));
        previousTag = tag;
      }
    }
    return tableHash | -1L >>> tableBits;
  }

  private boolean tryInsertEntry(int table, long hash, long entry) {
    int slotCount = getSlotCount(table);
    if (entryCounts[table] >= slotCount * 5L / 8) {
      return false;
    }
    long homeSlot = getHomeSlot(hash);
    long slot = findLowerBound(homeSlot, entry >>> TAG_SHIFT);
    // A restore inserts in hash order. It crowds the first slots of a table that is sized for its
    // present entries, which would take quadratic time.
    if (slot - homeSlot > MAX_DISTANCE_BYTES
        && slotCount / MAX_SLOTS_PER_ENTRY < entryCounts[table]
        && slotCount < MAX_SLOT_COUNT / 2) {
      return false;
    }
    long gap = slot;
    while (readEntry(gap) != 0) {
      gap += Long.BYTES;
    }
    if (gap == getAddress(table) + (slotCount - 1L) * Long.BYTES) {
      return false;
    }
    for (; gap > slot; gap -= Long.BYTES) {
      setLong(gap, readEntry(gap - Long.BYTES));
    }
    setLong(slot, entry);
    return true;
  }

  /** No home slot moves closer to the table's end, so the last slot stays empty. */
  private void growTable(int table) {
    int oldSlotCount = getSlotCount(table);
    // After a restore in hash order, a table will have about as many entries as its predecessor.
    int baseCount = oldSlotCount == 0 && table > 0 ? entryCounts[table - 1] : oldSlotCount;
    int slotCount = roundUpSlotCount(baseCount / SLOT_COUNT_UNIT * 3 / 2 * SLOT_COUNT_UNIT);
    Limits.checkLimit("slotCount", slotCount, MAX_SLOT_COUNT);
    resizeTable(table, slotCount);
  }

  /** Returns the smallest size of a table that exceeds {@code slotCount}. */
  private static int roundUpSlotCount(int slotCount) {
    int unitCount = slotCount / SLOT_COUNT_UNIT + 1;
    return SlabAllocator.roundUpSize(unitCount * SLOT_COUNT_UNIT * Long.BYTES) / Long.BYTES;
  }

  private boolean isSparse(int table) {
    return entryCounts[table] < getSlotCount(table) / 4;
  }

  /** Deletes in hash order leave entries with adjacent home slots. */
  private boolean canShrink(int table, int slotCount) {
    long nextOffset = 0;
    for (int index = 0; index < getSlotCount(table); index++) {
      long entry = readEntry(getAddress(table) + (long) index * Long.BYTES);
      if (entry != 0) {
        long homeOffset = getHomeOffset(entry >>> TAG_SHIFT, slotCount);
        long offset = Math.max(nextOffset, homeOffset);
        nextOffset = offset + Long.BYTES;
        if (offset - homeOffset > MAX_DISTANCE_BYTES
            || nextOffset >= (long) slotCount * Long.BYTES) {
          return false;
        }
      }
    }
    return true;
  }

  private void resizeTable(int table, int slotCount) {
    long oldAddress = getAddress(table);
    int oldSlotCount = getSlotCount(table);
    int sizeBytes = slotCount * Long.BYTES;
    long address = slotCount == 0 ? emptyTable : allocator.allocateBlock(sizeBytes);
    NativeMemory.clearBytes(address, sizeBytes);
    long nextOffset = 0;
    for (int index = 0; index < oldSlotCount; index++) {
      long entry = readEntry(oldAddress + (long) index * Long.BYTES);
      if (entry != 0) {
        long offset = Math.max(nextOffset, getHomeOffset(entry >>> TAG_SHIFT, slotCount));
        setLong(address + offset, entry);
        nextOffset = offset + Long.BYTES;
      }
    }
    if (oldSlotCount > 0) {
      allocator.freeBlock(oldAddress, oldSlotCount * Long.BYTES);
    }
    tables[table] = packEntry(slotCount / SLOT_COUNT_UNIT, address);
  }

  /** The last sixteenth of a table has no home slots and takes the overflow. */
  private static long getHomeOffset(long tag, int slotCount) {
    long homeCount = Math.max(0, slotCount - slotCount / 16 - 2);
    return ((tag * homeCount) >>> TAG_BITS) * Long.BYTES;
  }

  private static long findLowerBound(long homeSlot, long tag) {
    long slot = homeSlot;
    for (long entry = readEntry(slot); entry != 0 && (entry >>> TAG_SHIFT) < tag; ) {
      slot += Long.BYTES;
      entry = readEntry(slot);
    }
    return slot;
  }

  private static boolean hasTag(long slot, long tag) {
    long entry = readEntry(slot);
    return entry != 0 && (entry >>> TAG_SHIFT) == tag;
  }

  private int getTable(long hash) {
    return (int) (hash >>> (Long.SIZE - tableBits) | (hash & 1) << tableBits);
  }

  private long getTag(long hash) {
    return hash << tableBits >>> TAG_SHIFT;
  }

  private int getSlotCount(int table) {
    return unpackSlotCount(tables[table]);
  }

  private static int unpackSlotCount(long packedTable) {
    return (int) (packedTable >>> TAG_SHIFT) * SLOT_COUNT_UNIT;
  }

  private long getAddress(int table) {
    return unpackAddress(tables[table]);
  }

  private static long unpackAddress(long packedTable) {
    return (Parity.verifyParity(packedTable) & ADDRESS_MASK) << ALIGNMENT_BITS;
  }
}
