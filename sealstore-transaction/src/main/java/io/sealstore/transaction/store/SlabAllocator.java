package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;
import static io.sealstore.transaction.store.NativeMemory.getInt;
import static io.sealstore.transaction.store.NativeMemory.getLong;
import static io.sealstore.transaction.store.NativeMemory.setInt;
import static io.sealstore.transaction.store.NativeMemory.setLong;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Allocates 8-byte aligned blocks without a per-block header. A page holds blocks of one size class
 * and returns to a common pool when it is empty, so memory moves between classes as value sizes
 * change. Blocks above an eighth of a page come from the C library.
 */
final class SlabAllocator implements AutoCloseable {
  /** This many bytes after any block are mapped, so a prefetch may read them. */
  static final int READABLE_BYTES = 128;

  /** Classes are 8 bytes apart up to this size, and 8 per power of two above it. */
  private static final int LINEAR_BYTES = 512;

  private static final int MAX_CHUNK_BYTES = 32 << 20;
  private static final int LARGE_BLOCK_ALIGNMENT = 16;

  // The fields of a page header.
  private static final int NEXT_PAGE = 0;
  private static final int PREVIOUS_PAGE = 8;
  private static final int FREE_BLOCK = 16;
  private static final int LIVE_COUNT = 24;
  private static final int UNUSED_OFFSET = 28;
  private static final int PAGE_HEADER_BYTES = 64;

  private final int pageBytes;
  private final Consumer<Runnable> populator;
  private final int maxSlabBlockBytes;
  private final Set<Long> nativeAllocations = new HashSet<>();

  /** Per size class, the head of the doubly linked list of pages that have a free block. */
  private final long[] openPages;

  private long freePage;
  private long chunkCursor;
  private long chunkEnd;
  private long populatedChunk;
  private long totalPageBytes;
  private long largeBlockBytes;
  private long allocatedBytes;

  /**
   * Huge pages make random access faster, but the first access to one can pause for milliseconds in
   * a virtual machine, so a large store has its next chunk populated (journal/reader-state.md).
   */
  SlabAllocator(StoreSettings settings) {
    this.pageBytes = settings.pageBytes();
    this.populator = settings.populator();
    this.maxSlabBlockBytes = pageBytes / 8;
    this.openPages = new long[getSizeClass(maxSlabBlockBytes) + 1];
  }

  /** Returns the size of the block that a request for {@code sizeBytes} gets. */
  static int roundUpSize(int sizeBytes) {
    int step = sizeBytes <= LINEAR_BYTES ? Long.BYTES : Integer.highestOneBit(sizeBytes - 1) / 8;
    return (sizeBytes + step - 1) & -step;
  }

  long allocateBlock(int sizeBytes) {
    int blockBytes = roundUpSize(sizeBytes);
    allocatedBytes += blockBytes;
    if (blockBytes > maxSlabBlockBytes) {
      largeBlockBytes += blockBytes;
      return allocateNative((long) blockBytes + READABLE_BYTES, LARGE_BLOCK_ALIGNMENT);
    }
    int sizeClass = getSizeClass(blockBytes);
    if (openPages[sizeClass] == NULL) {
      linkPage(takeEmptyPage(), sizeClass);
    }
    long page = openPages[sizeClass];
    long block = getLong(page + FREE_BLOCK);
    if (block == NULL) {
      int offset = getInt(page + UNUSED_OFFSET);
      setInt(page + UNUSED_OFFSET, offset + blockBytes);
      block = page + offset;
    } else {
      setLong(page + FREE_BLOCK, getLong(block));
    }
    setInt(page + LIVE_COUNT, getInt(page + LIVE_COUNT) + 1);
    if (isFull(page, blockBytes)) {
      unlinkPage(page, sizeClass);
    }
    return block;
  }

  /** {@code sizeBytes} must round up to the same size as when the block was allocated. */
  void freeBlock(long block, int sizeBytes) {
    int blockBytes = roundUpSize(sizeBytes);
    allocatedBytes -= blockBytes;
    if (blockBytes > maxSlabBlockBytes) {
      if (!nativeAllocations.remove(block)) {
        throw new IllegalStateException("block=" + block + " is not allocated");
      }
      largeBlockBytes -= blockBytes;
      NativeMemory.freeMemory(block);
      return;
    }
    long page = block & -pageBytes;
    if (isFull(page, blockBytes)) {
      linkPage(page, getSizeClass(blockBytes));
    }
    setLong(block, getLong(page + FREE_BLOCK));
    setLong(page + FREE_BLOCK, block);
    int liveCount = getInt(page + LIVE_COUNT) - 1;
    setInt(page + LIVE_COUNT, liveCount);
    if (liveCount == 0) {
      unlinkPage(page, getSizeClass(blockBytes));
      setLong(page + NEXT_PAGE, freePage);
      freePage = page;
    }
  }

  /** Returns the size of the largest block that lies in a page. */
  int getMaxSlabBlockBytes() {
    return maxSlabBlockBytes;
  }

  /** Returns the size of the blocks that have not been freed. */
  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the size of the large blocks and of all pages that have ever been used. */
  long getMemoryBytes() {
    return totalPageBytes + largeBlockBytes;
  }

  @Override
  public void close() {
    nativeAllocations.forEach(NativeMemory::freeMemory);
    nativeAllocations.clear();
  }

  private static int getSizeClass(int blockBytes) {
    if (blockBytes <= LINEAR_BYTES) {
      return blockBytes / Long.BYTES;
    }
    int powerOfTwo = Integer.highestOneBit(blockBytes);
    int doublingCount = Integer.numberOfTrailingZeros(powerOfTwo / LINEAR_BYTES);
    return LINEAR_BYTES / Long.BYTES
        + doublingCount * 8
        + (blockBytes - powerOfTwo) * 8 / powerOfTwo;
  }

  private boolean isFull(long page, int blockBytes) {
    return getLong(page + FREE_BLOCK) == NULL
        && getInt(page + UNUSED_OFFSET) + blockBytes > pageBytes - READABLE_BYTES;
  }

  private long takeEmptyPage() {
    long page = freePage;
    if (page == NULL) {
      page = takePageFromChunk();
    } else {
      freePage = getLong(page + NEXT_PAGE);
    }
    setLong(page + FREE_BLOCK, NULL);
    setInt(page + LIVE_COUNT, 0);
    setInt(page + UNUSED_OFFSET, PAGE_HEADER_BYTES);
    return page;
  }

  /** Chunks double in size, so a small store stays small. */
  private long takePageFromChunk() {
    if (chunkCursor == chunkEnd) {
      long chunkBytes = Math.clamp(totalPageBytes, pageBytes, MAX_CHUNK_BYTES);
      long alignment = Math.min(chunkBytes, NativeMemory.HUGE_PAGE_BYTES);
      chunkCursor = populatedChunk != NULL ? populatedChunk : allocateNative(chunkBytes, alignment);
      chunkEnd = chunkCursor + chunkBytes;
      if (chunkBytes == MAX_CHUNK_BYTES) {
        long nextChunk = allocateNative(chunkBytes, alignment);
        populator.accept(() -> NativeMemory.populatePages(nextChunk, chunkBytes));
        populatedChunk = nextChunk;
      }
    }
    totalPageBytes += pageBytes;
    chunkCursor += pageBytes;
    return chunkCursor - pageBytes;
  }

  private long allocateNative(long sizeBytes, long alignment) {
    long address = NativeMemory.allocateMemory(sizeBytes, alignment);
    nativeAllocations.add(address);
    return address;
  }

  private void linkPage(long page, int sizeClass) {
    long next = openPages[sizeClass];
    setLong(page + NEXT_PAGE, next);
    setLong(page + PREVIOUS_PAGE, NULL);
    if (next != NULL) {
      setLong(next + PREVIOUS_PAGE, page);
    }
    openPages[sizeClass] = page;
  }

  private void unlinkPage(long page, int sizeClass) {
    long next = getLong(page + NEXT_PAGE);
    long previous = getLong(page + PREVIOUS_PAGE);
    if (next != NULL) {
      setLong(next + PREVIOUS_PAGE, previous);
    }
    if (previous == NULL) {
      openPages[sizeClass] = next;
    } else {
      setLong(previous + NEXT_PAGE, next);
    }
  }
}
