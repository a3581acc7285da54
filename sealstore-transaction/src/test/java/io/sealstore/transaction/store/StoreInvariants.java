package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/** Checks that the indexes, the totals and the allocator of a store describe the same records. */
final class StoreInvariants {
  private StoreInvariants() {}

  static void checkStore(RecordStore store) {
    store.flushWrites();
    long blockBytes = 0;
    long digest = 0;
    long recordCount = 0;
    long expiringCount = 0;
    for (long record : listRecords(store.getIndex())) {
      KeySlice key = new KeySlice().wrapRecord(record);
      assertThat(store.getIndex().findRecord(key)).isEqualTo(record);
      // Follows and verifies the versions down to the oldest readable one.
      var _ = store.getUndoLog().findLastWrite(record, key, store.getHorizon());
      blockBytes += SlabAllocator.roundUpSize(Records.getSizeBytes(record));
      if (!Records.isTombstone(record)) {
        recordCount++;
        expiringCount += Records.hasExpiry(record) ? 1 : 0;
        digest +=
            RecordStore.computeDigest(
                key.copyKey(),
                Records.getVersion(record),
                RecordChecksums.copyValue(record),
                Records.getExpiryMillis(record));
      }
    }
    assertThat(store.getRecordAllocator().getAllocatedBytes()).isEqualTo(blockBytes);
    assertThat(store.getDigest()).isEqualTo(digest);
    assertThat(store.getRecordCount()).isEqualTo(recordCount);
    assertThat(store.getExpiringRecordCount()).isEqualTo(expiringCount);
  }

  /** Returns the records and tombstones that the partition index and its trees lead to. */
  private static List<Long> listRecords(RecordIndex index) {
    List<Long> records = new ArrayList<>();
    long nextHash = 0;
    do {
      var blocks = new LongList();
      nextHash = index.getHashIndex().collectBlocks(nextHash, Integer.MAX_VALUE, blocks) + 1;
      for (int blockIndex = 0; blockIndex < blocks.size; blockIndex++) {
        long block = blocks.values[blockIndex];
        records.addAll(
            RecordIndex.isPartitionHeader(block) ? listTree(index, block) : List.of(block));
      }
    } while (nextHash != 0);
    return records;
  }

  private static List<Long> listTree(RecordIndex index, long header) {
    List<Long> records = new ArrayList<>();
    index
        .getOrderedIndex()
        .visitRecords(
            RecordIndex.getRoot(header),
            /* start= */ null,
            /* isReverse= */ false,
            /* snapshot= */ 0,
            records::add);
    assertThat(records)
        .isNotEmpty()
        .allMatch(record -> Records.getPartitionHeader(record) == header)
        .map(record -> new KeySlice().wrapRecord(record).copyKey())
        .isSorted()
        .doesNotHaveDuplicates();
    return records;
  }
}
