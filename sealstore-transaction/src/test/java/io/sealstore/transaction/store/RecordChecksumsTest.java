package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecordChecksumsTest {
  private static final Key KEY = Key.of("seat", "section", "17");
  private static final byte[] VALUE = {1, 2, 3, 4};
  private static final long VERSION = 10;

  @AutoClose
  private final RecordStore store =
      new RecordStore(StoreSettings.ofTinySizes(/* maxUndoBytes= */ 4096));

  /** The value, the sort key, the partition key, the version and the tombstone flag. */
  static Stream<LongUnaryOperator> listAddressGetters() {
    return Stream.of(
        Records::getValueAddress,
        Records::getSortKeyAddress,
        record -> Records.getValueAddress(Records.getPartitionHeader(record)) - 1,
        record -> record,
        record -> record + Long.BYTES + Integer.BYTES);
  }

  @ParameterizedTest
  @MethodSource("listAddressGetters")
  void failsEveryReadOfRecordWithFlippedBit(LongUnaryOperator addressGetter) {
    store.applyMutation(VERSION, KEY, VALUE);
    store.flushWrites();
    long address =
        addressGetter.applyAsLong(store.getIndex().findRecord(new KeySlice().wrapKey(KEY)));
    NativeMemory.setInt(address, NativeMemory.getInt(address) ^ 2);

    assertReadsFail();
  }

  @Test
  void failsReadsOfDamagedVersionAfterItIsOverwritten() {
    store.applyMutation(VERSION, KEY, VALUE);
    StoreFaults.flipValueBit(store, KEY);
    store.applyMutation(VERSION + 1, KEY, VALUE);

    assertReadsFail();
    assertThat(store.getValue(KEY, VERSION + 1).value()).isEqualTo(VALUE);
  }

  @Test
  void failsReadWhoseHashSlotChanged() {
    store.applyMutation(VERSION, KEY, VALUE);
    store.flushWrites();
    long slot = store.getIndex().getHashIndex().findFirstSlot(RecordIndex.getLocator(KEY));
    NativeMemory.setLong(slot, NativeMemory.getLong(slot) ^ Long.MIN_VALUE);

    assertThatThrownBy(() -> store.getValue(KEY, VERSION))
        .isInstanceOf(CorruptRecordException.class);
  }

  @Test
  void hidesNoRecordAfterAnyFlippedBitOfAnIndex() {
    for (int index = 0; index < 10; index++) {
      store.applyMutation(VERSION, KEY.withSortKey(new byte[] {(byte) index}), VALUE);
    }
    store.flushWrites();
    long root = store.getIndex().findRoot(new KeySlice().wrapKey(KEY));
    long leaf = TreeNodes.getChild(root, 0);
    long slot = store.getIndex().getHashIndex().findFirstSlot(KEY.getPartitionHash() & ~1L);
    long rootReference = Records.getValueAddress(HashIndex.getBlock(slot));

    // After a node's two words of header come its first record and, in the root, its first child.
    for (long address :
        new long[] {slot, rootReference, root, root + 8, root + 24, leaf, leaf + 8, leaf + 16}) {
      long word = NativeMemory.getLong(address);
      for (int bit = 0; bit < Long.SIZE; bit++) {
        NativeMemory.setLong(address, word ^ 1L << bit);
        assertThatThrownBy(
                () -> store.scanPartition(KEY, SortKeyRange.ALL, false, VERSION, 100, 1000))
            .isInstanceOf(CorruptRecordException.class);
      }
      NativeMemory.setLong(address, word);
    }
  }

  @Test
  void hidesNoBucketOfTableAfterFlippedBit() throws IllegalAccessException {
    store.applyMutation(VERSION, KEY, VALUE);
    store.flushWrites();
    TableBuckets buckets = store.getIndex().getTableBuckets();
    int bucket = BucketRange.getBucket(KEY.getPartitionHash());

    for (Field field : TableBuckets.class.getDeclaredFields()) {
      field.setAccessible(true);
      if (field.get(buckets) instanceof BitSet bits) {
        int bit = bits.nextSetBit(0);
        bits.flip(bit);
        assertThat(buckets.findNextBucket(KEY, 0)).isEqualTo(bucket);
        bits.flip(bit);
      }
    }
  }

  @Test
  void losesNoExpiryAfterAnyFlippedBitOfItsElement() {
    try (var pool = new PagePool(StoreSettings.ofTinySizes(/* maxUndoBytes= */ 4096))) {
      var queue = new ExpiryQueue(new SlabAllocator(pool), store.getIndex());
      queue.addRecord(new KeySlice().wrapKey(KEY), VERSION, /* expiryMillis= */ 1000);

      for (long address : new long[] {queue.getAddress(0), queue.getAddress(0) + Long.BYTES}) {
        long word = NativeMemory.getLong(address);
        for (int bit = 0; bit < Long.SIZE; bit++) {
          NativeMemory.setLong(address, word ^ 1L << bit);
          assertThatThrownBy(() -> queue.hasDueElement(1000))
              .isInstanceOf(CorruptRecordException.class);
        }
        NativeMemory.setLong(address, word);
      }
    }
  }

  private void assertReadsFail() {
    List<ThrowingCallable> reads =
        List.of(
            () -> store.getValue(KEY, VERSION),
            () -> store.scanPartition(KEY, SortKeyRange.ALL, false, VERSION, 10, 1000),
            () ->
                store
                    .openTableCursor(BucketRange.ALL, KEY, VERSION, new byte[0])
                    .visitRecords(1000, (_, _, _, _, _, _) -> true),
            () ->
                new ConditionCheck(List.of(Condition.ofPrefix(KEY, VALUE)), Validity.NO_PIN)
                    .compareConditions(store, VERSION, 1000));
    assertThat(reads)
        .allSatisfy(read -> assertThatThrownBy(read).isInstanceOf(CorruptRecordException.class));
  }
}
