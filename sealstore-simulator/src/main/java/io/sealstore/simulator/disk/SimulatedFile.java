package io.sealstore.simulator.disk;

import static io.sealstore.simulator.disk.SimulatedDirectory.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The contents of one file in the page cache and on the medium. Bytes past a size are zero. */
final class SimulatedFile {
  private static final double GARBAGE_RATE = 0.3;

  private final BitSet dirtySectors = new BitSet();

  /** Sectors that the device's cache serves, although a failed flush never wrote them. */
  private final BitSet volatileSectors = new BitSet();

  /** Sectors whose reads fail until they are written again. */
  private final BitSet unreadableSectors = new BitSet();

  private byte[] cachedBytes = {};
  private byte[] durableBytes = {};
  private int size;
  private int durableSize;

  /** The size with the allocated zeros, which take no memory. */
  private int allocatedSize;

  private int durableAllocatedSize;

  int getSize() {
    return Math.max(size, allocatedSize);
  }

  void allocate(int newSize) {
    allocatedSize = Math.max(allocatedSize, newSize);
  }

  /** Returns the size without trailing zeros, which is where damage has an effect. */
  int getContentSize() {
    int contentSize = size;
    while (contentSize > 0 && cachedBytes[contentSize - 1] == 0) {
      contentSize--;
    }
    return contentSize;
  }

  boolean isReadable(int position, int sizeBytes) {
    int sector = unreadableSectors.nextSetBit(position / SECTOR_BYTES);
    return sector < 0 || sector * SECTOR_BYTES >= Math.min(size, position + sizeBytes);
  }

  void read(ByteBuffer target, int position) {
    if (position < size) {
      target.put(cachedBytes, position, Math.min(target.remaining(), size - position));
    }
  }

  /** Continues a read that has reached {@code position}. */
  void readAllocatedZeros(ByteBuffer target, int position) {
    target.put(new byte[Math.clamp(getSize() - position, 0, target.remaining())]);
  }

  /** Like a read with {@code O_DIRECT}, which first writes dirty pages to the device's cache. */
  void readDevice(ByteBuffer target, int startPosition) {
    for (int position = startPosition; position < size && target.hasRemaining(); ) {
      int sector = position / SECTOR_BYTES;
      int endPosition = Math.min(size, (sector + 1) * SECTOR_BYTES);
      int count = Math.min(target.remaining(), endPosition - position);
      boolean isCached = dirtySectors.get(sector) || volatileSectors.get(sector);
      target.put(isCached ? cachedBytes : durableBytes, position, count);
      position += count;
    }
  }

  void evictCleanSectors() {
    readDevice(ByteBuffer.wrap(cachedBytes), 0);
  }

  void write(ByteBuffer source, int position) {
    int end = position + source.remaining();
    if (end > cachedBytes.length) {
      int capacity = Math.ceilDiv(Math.max(end, 2 * size), SECTOR_BYTES) * SECTOR_BYTES;
      cachedBytes = Arrays.copyOf(cachedBytes, capacity);
      durableBytes = Arrays.copyOf(durableBytes, capacity);
    }
    source.get(cachedBytes, position, source.remaining());
    dirtySectors.set(position / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
    unreadableSectors.andNot(dirtySectors);
    size = Math.max(size, end);
  }

  void sync() {
    for (int from = dirtySectors.nextSetBit(0); from >= 0; ) {
      int to = dirtySectors.nextClearBit(from);
      persistSectors(from, to);
      from = dirtySectors.nextSetBit(to);
    }
    volatileSectors.andNot(dirtySectors);
    dirtySectors.clear();
    durableSize = size;
    durableAllocatedSize = allocatedSize;
  }

  /** Like {@link #persistPartially}, but the device serves the new bytes until a power loss. */
  void failFlush(RandomGenerator random) {
    volatileSectors.or(dirtySectors);
    persistPartially(random);
  }

  /**
   * Writes or garbles some dirty sectors and, as Linux does after a failed fsync, marks all as
   * clean.
   */
  void persistPartially(RandomGenerator random) {
    double keepRate = random.nextInt(3) / 2.0;
    for (int sector : dirtySectors.stream().toArray()) {
      if (random.nextDouble() < keepRate) {
        persistSectors(sector, sector + 1);
      } else if (random.nextDouble() < GARBAGE_RATE) {
        byte[] garbage = new byte[Math.clamp(size - sector * SECTOR_BYTES, 0, SECTOR_BYTES)];
        random.nextBytes(garbage);
        System.arraycopy(garbage, 0, durableBytes, sector * SECTOR_BYTES, garbage.length);
      }
    }
    dirtySectors.clear();
  }

  /** Returns whether the file had unsynced writes. */
  boolean losePower(RandomGenerator random) {
    boolean wasDirty = !dirtySectors.isEmpty();
    persistPartially(random);
    volatileSectors.clear();
    if (size > durableSize && random.nextBoolean()) {
      durableSize = random.nextBoolean() ? size : random.nextInt(durableSize, size);
    }
    if (random.nextBoolean()) {
      allocatedSize = Math.min(allocatedSize, durableAllocatedSize);
    }
    durableAllocatedSize = allocatedSize;
    Arrays.fill(durableBytes, durableSize, durableBytes.length, (byte) 0);
    cachedBytes = durableBytes.clone();
    size = durableSize;
    return wasDirty;
  }

  void flipBit(int position, int bitIndex) {
    cachedBytes[position] ^= (byte) (1 << bitIndex);
    flipBitOnDevice(position, bitIndex);
  }

  void flipBitOnDevice(int position, int bitIndex) {
    durableBytes[position] ^= (byte) (1 << bitIndex);
  }

  void makeSectorUnreadable(int position) {
    unreadableSectors.set(position / SECTOR_BYTES);
  }

  boolean hasUnreadableSector() {
    return !isReadable(0, size);
  }

  void endReadErrors() {
    unreadableSectors.clear();
  }

  void truncate(int newSize) {
    Arrays.fill(cachedBytes, newSize, cachedBytes.length, (byte) 0);
    Arrays.fill(durableBytes, newSize, durableBytes.length, (byte) 0);
    size = newSize;
    allocatedSize = 0;
    durableSize = Math.min(durableSize, newSize);
  }

  SimulatedFile createCopy() {
    var copy = new SimulatedFile();
    copy.write(ByteBuffer.wrap(cachedBytes, 0, size), 0);
    copy.allocatedSize = allocatedSize;
    copy.sync();
    return copy;
  }

  private void persistSectors(int from, int to) {
    int position = from * SECTOR_BYTES;
    System.arraycopy(cachedBytes, position, durableBytes, position, (to - from) * SECTOR_BYTES);
  }
}
