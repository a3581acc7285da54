package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;
import static io.sealstore.transaction.store.NativeMemory.NULL;
import static io.sealstore.transaction.store.NativeMemory.getInt;
import static io.sealstore.transaction.store.NativeMemory.getLong;
import static io.sealstore.transaction.store.NativeMemory.setInt;
import static io.sealstore.transaction.store.NativeMemory.setLong;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;

/**
 * Allocates 8-byte aligned blocks without a per-block header. A page holds blocks of one size class
 * and returns to the {@link PagePool} when it is empty, so memory moves between classes as value
 * sizes change. Blocks above an eighth of a page come from the C library.
 *
 * <p>To empty a sparse page, the owner of the blocks moves those that {@link #findBlockToMove}
 * returns. The second word of such a block must not be 0, which marks a free one.
 */
final class SlabAllocator {
  /** This many bytes after any block are mapped, so a prefetch may read them. */
  static final int READABLE_BYTES = 128;

  /** Classes are 8 bytes apart up to this size, and 8 per power of two above it. */
  private static final int LINEAR_BYTES = 512;

  private static final int MIN_BLOCK_BYTES = 16;

  /** The pages among which the sparsest is evacuated. */
  private static final int CANDIDATE_PAGE_COUNT = 256;

  // The fields of a page header.
  private static final int NEXT_PAGE = 0;
  private static final int PREVIOUS_PAGE = 8;
  private static final int FREE_BLOCK = 16;
  private static final int LIVE_COUNT = 24;
  private static final int UNUSED_OFFSET = 28;
  private static final int PAGE_HEADER_BYTES = 64;

  private static final class SizeClass {
    int blockBytes;
    int blocksPerPage;

    /** The head of the doubly linked list of pages that have a free block. */
    long openPage;

    /** The blocks that this class's pages could still hold. */
    long freeCount;

    /** Returns the size of the free blocks that would make up whole pages. */
    long getReclaimableBytes() {
      return freeCount == 0 ? 0 : (freeCount - freeCount % blocksPerPage) * blockBytes;
    }
  }

  private final PagePool pool;
  private final int pageBytes;
  private final int maxSlabBlockBytes;
  private final SizeClass[] sizeClasses;
  private long allocatedBytes;

  /** The page that is being emptied, or {@code NULL}. It is in no list, so it gets no new block. */
  private long evacuatedPage;

  private int evacuatedBlockBytes;
  private int evacuatedOffset;

  SlabAllocator(PagePool pool) {
    this.pool = pool;
    this.pageBytes = pool.pageBytes;
    this.maxSlabBlockBytes = pageBytes / 8;
    this.sizeClasses = new SizeClass[getClassIndex(maxSlabBlockBytes) + 1];
    Arrays.setAll(sizeClasses, _ -> new SizeClass());
  }

  /** Returns the size of the block that a request for {@code sizeBytes} gets. */
  static int roundUpSize(int sizeBytes) {
    int step = sizeBytes <= LINEAR_BYTES ? Long.BYTES : Integer.highestOneBit(sizeBytes - 1) / 8;
    return Math.max(MIN_BLOCK_BYTES, (sizeBytes + step - 1) & -step);
  }

  long allocateBlock(int sizeBytes) {
    int blockBytes = roundUpSize(sizeBytes);
    allocatedBytes += blockBytes;
    if (blockBytes > maxSlabBlockBytes) {
      return pool.allocateLargeBlock((long) blockBytes + READABLE_BYTES);
    }
    SizeClass sizeClass = sizeClasses[getClassIndex(blockBytes)];
    if (sizeClass.openPage == NULL) {
      addPage(sizeClass, blockBytes);
    }
    long page = sizeClass.openPage;
    long block = getLong(page + FREE_BLOCK);
    if (block == NULL) {
      int offset = getInt(page + UNUSED_OFFSET);
      setInt(page + UNUSED_OFFSET, offset + blockBytes);
      block = page + offset;
    } else {
      setLong(page + FREE_BLOCK, getLong(block));
    }
    sizeClass.freeCount--;
    int liveCount = getInt(page + LIVE_COUNT) + 1;
    setInt(page + LIVE_COUNT, liveCount);
    if (liveCount == sizeClass.blocksPerPage) {
      unlinkPage(page, sizeClass);
    }
    return block;
  }

  /** {@code sizeBytes} must round up to the same size as when the block was allocated. */
  void freeBlock(long block, int sizeBytes) {
    int blockBytes = roundUpSize(sizeBytes);
    allocatedBytes -= blockBytes;
    if (blockBytes > maxSlabBlockBytes) {
      pool.freeLargeBlock(block, (long) blockBytes + READABLE_BYTES);
      return;
    }
    SizeClass sizeClass = sizeClasses[getClassIndex(blockBytes)];
    long page = block & -pageBytes;
    int liveCount = getInt(page + LIVE_COUNT);
    int offset = (int) (block - page);
    if (liveCount <= 0
        || offset >= getInt(page + UNUSED_OFFSET)
        || (offset - PAGE_HEADER_BYTES) % blockBytes != 0) {
      throw createViolation(
          "offset=%d of a page with liveCount=%d is no block of blockBytes=%d",
          offset, liveCount, blockBytes);
    }
    if (liveCount == sizeClass.blocksPerPage) {
      linkPage(page, sizeClass);
    }
    setLong(block, getLong(page + FREE_BLOCK));
    setLong(block + Long.BYTES, 0);
    setLong(page + FREE_BLOCK, block);
    setInt(page + LIVE_COUNT, liveCount - 1);
    sizeClass.freeCount++;
    if (liveCount == 1) {
      if (page == evacuatedPage) {
        evacuatedPage = NULL;
      } else {
        unlinkPage(page, sizeClass);
      }
      sizeClass.freeCount -= sizeClass.blocksPerPage;
      pool.returnPage(page);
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

  /** Returns what moving blocks could give back to the pool. */
  long computeReclaimableBytes() {
    long sizeBytes = 0;
    for (SizeClass sizeClass : sizeClasses) {
      sizeBytes += sizeClass.getReclaimableBytes();
    }
    return sizeBytes;
  }

  /**
   * Selects a sparse page whose blocks fit into the other pages of its class. Some bytes must be
   * reclaimable, and the last evacuation must have ended.
   */
  void startEvacuation() {
    SizeClass sizeClass =
        Collections.max(
            Arrays.asList(sizeClasses), Comparator.comparingLong(SizeClass::getReclaimableBytes));
    if (evacuatedPage != NULL || sizeClass.getReclaimableBytes() == 0) {
      throw new IllegalStateException("no page can be evacuated; evacuatedPage=" + evacuatedPage);
    }
    evacuatedPage = sizeClass.openPage;
    long page = evacuatedPage;
    for (int count = 0; count < CANDIDATE_PAGE_COUNT && page != NULL; count++) {
      if (getInt(page + LIVE_COUNT) < getInt(evacuatedPage + LIVE_COUNT)) {
        evacuatedPage = page;
      }
      page = getLong(page + NEXT_PAGE);
    }
    unlinkPage(evacuatedPage, sizeClass);
    evacuatedBlockBytes = sizeClass.blockBytes;
    evacuatedOffset = PAGE_HEADER_BYTES;
  }

  /** Returns the first block that remains in the evacuated page, or {@code NULL} if none does. */
  long findBlockToMove() {
    if (evacuatedPage == NULL) {
      return NULL;
    }
    while (getLong(evacuatedPage + evacuatedOffset + Long.BYTES) == 0) {
      evacuatedOffset += evacuatedBlockBytes;
    }
    return evacuatedPage + evacuatedOffset;
  }

  private static int getClassIndex(int blockBytes) {
    if (blockBytes <= LINEAR_BYTES) {
      return blockBytes / Long.BYTES;
    }
    int powerOfTwo = Integer.highestOneBit(blockBytes);
    int doublingCount = Integer.numberOfTrailingZeros(powerOfTwo / LINEAR_BYTES);
    return LINEAR_BYTES / Long.BYTES
        + doublingCount * 8
        + (blockBytes - powerOfTwo) * 8 / powerOfTwo;
  }

  private void addPage(SizeClass sizeClass, int blockBytes) {
    long page = pool.takePage();
    setLong(page + FREE_BLOCK, NULL);
    setInt(page + LIVE_COUNT, 0);
    setInt(page + UNUSED_OFFSET, PAGE_HEADER_BYTES);
    sizeClass.blockBytes = blockBytes;
    sizeClass.blocksPerPage = (pageBytes - PAGE_HEADER_BYTES - READABLE_BYTES) / blockBytes;
    sizeClass.freeCount += sizeClass.blocksPerPage;
    linkPage(page, sizeClass);
  }

  private static void linkPage(long page, SizeClass sizeClass) {
    long next = sizeClass.openPage;
    setLong(page + NEXT_PAGE, next);
    setLong(page + PREVIOUS_PAGE, NULL);
    if (next != NULL) {
      setLong(next + PREVIOUS_PAGE, page);
    }
    sizeClass.openPage = page;
  }

  private static void unlinkPage(long page, SizeClass sizeClass) {
    long next = getLong(page + NEXT_PAGE);
    long previous = getLong(page + PREVIOUS_PAGE);
    if (next != NULL) {
      setLong(next + PREVIOUS_PAGE, previous);
    }
    if (previous == NULL) {
      sizeClass.openPage = next;
    } else {
      setLong(previous + NEXT_PAGE, next);
    }
  }
}
