package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Counts the slots that insertions pass, which is their cost. */
class HashIndexTest {
  private static final int ENTRY_COUNT = 20_000;

  @AutoClose private final PagePool pool = new PagePool(StoreSettings.DEFAULT);
  private final SlabAllocator allocator = new SlabAllocator(pool);
  private final HashIndex index = new HashIndex(allocator, /* tableBits= */ 1);
  private final long block = allocator.allocateBlock(Long.BYTES);

  @Test
  void insertsInHashOrderInLinearTime() {
    long[] hashes =
        new SplittableRandom(1).longs(ENTRY_COUNT, 0, Long.MAX_VALUE).sorted().toArray();
    long passedSlotCount = 0;
    for (long hash : hashes) {
      passedSlotCount += insertAndCountPassedSlots(hash & ~1L);
    }

    assertThat(passedSlotCount / ENTRY_COUNT).isLessThan(32);
    assertThat(allocator.getAllocatedBytes() / ENTRY_COUNT).isLessThan(3 * Long.BYTES);
  }

  @Test
  void boundsMemoryForAdjacentHashes() {
    int entryCount = 1000;
    for (long tag = 0; tag < entryCount; tag++) {
      index.insertBlock(tag << 44, block);
    }

    assertThat(allocator.getAllocatedBytes() / entryCount).isLessThan(128 * Long.BYTES);
  }

  private long insertAndCountPassedSlots(long hash) {
    index.insertBlock(hash, block);
    var hashes = new LongList();
    hashes.add(hash);
    var homeSlots = new LongList();
    index.prefetchHomeSlots(hashes, homeSlots);
    return (index.findFirstSlot(hash) - homeSlots.values[0]) / Long.BYTES;
  }
}
