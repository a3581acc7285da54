package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Owns the native memory of a store: aligned pages of one size, and large blocks from the C
 * library.
 *
 * <p>Huge pages make random access faster, but the first access to one can pause for milliseconds
 * in a virtual machine, so a large store has its next pages populated
 * (journal/decisions/reader-state.md).
 */
final class PagePool implements AutoCloseable {
  private static final int MAX_CHUNK_BYTES = 32 << 20;
  private static final int LARGE_BLOCK_ALIGNMENT = 16;

  /** The free pages that are kept, and the released ones that are populated ahead of their use. */
  private static final int RESERVE_PAGE_COUNT = 16;

  /** Further free pages are kept up to this share of the pages in use. */
  private static final int RESERVE_DIVISOR = 32;

  final int pageBytes;
  private final Consumer<Runnable> populator;
  private final Set<Long> nativeAllocations = new HashSet<>();
  private final LongList freePages = new LongList();

  /** Free pages whose memory the operating system has taken back. */
  private final LongList releasedPages = new LongList();

  private long chunkCursor;
  private long chunkEnd;
  private long populatedChunk;
  private long totalPageBytes;
  private long largeBlockBytes;

  PagePool(StoreSettings settings) {
    this.pageBytes = settings.pageBytes();
    this.populator = settings.populator();
  }

  /** Returns an uninitialized page. */
  long takePage() {
    if (freePages.size > 0) {
      return freePages.values[--freePages.size];
    }
    if (releasedPages.size == 0) {
      return takePageFromChunk();
    }
    if (releasedPages.size > RESERVE_PAGE_COUNT) {
      long laterPage = releasedPages.values[releasedPages.size - 1 - RESERVE_PAGE_COUNT];
      populator.accept(() -> NativeMemory.populatePages(laterPage, pageBytes));
    }
    return releasedPages.values[--releasedPages.size];
  }

  void returnPage(long page) {
    freePages.add(page);
  }

  /** Gives one free page back to the operating system. Returns false if none is in excess. */
  boolean releasePage() {
    long usedPageCount = totalPageBytes / pageBytes - freePages.size - releasedPages.size;
    if (freePages.size <= RESERVE_PAGE_COUNT + usedPageCount / RESERVE_DIVISOR) {
      return false;
    }
    long page = freePages.values[--freePages.size];
    NativeMemory.releasePages(page, pageBytes);
    releasedPages.add(page);
    return true;
  }

  long allocateLargeBlock(long sizeBytes) {
    largeBlockBytes += sizeBytes;
    return allocateNative(sizeBytes, LARGE_BLOCK_ALIGNMENT);
  }

  void freeLargeBlock(long block, long sizeBytes) {
    if (!nativeAllocations.remove(block)) {
      throw new IllegalStateException("block=" + block + " is not allocated");
    }
    largeBlockBytes -= sizeBytes;
    NativeMemory.freeMemory(block);
  }

  /** Returns the size of the large blocks, and of the pages that were used and not released. */
  long getMemoryBytes() {
    return totalPageBytes - (long) releasedPages.size * pageBytes + largeBlockBytes;
  }

  @Override
  public void close() {
    nativeAllocations.forEach(NativeMemory::freeMemory);
    nativeAllocations.clear();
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
}
