package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sealstore.Key;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A misuse of a store's memory throws before it reads or overwrites another block. */
class InvariantViolationTest {
  private static final Key KEY = Key.of("seat", "section", "17");

  @AutoClose
  private final RecordStore store =
      new RecordStore(StoreSettings.ofTinySizes(/* maxUndoBytes= */ 4096));

  @Test
  void refusesToFreeBlockWithSizeOfAnotherClass() {
    SlabAllocator allocator = store.getRecordAllocator();
    var _ = allocator.allocateBlock(64);
    long block = allocator.allocateBlock(64);

    assertViolation(() -> allocator.freeBlock(block, 48));
  }

  @Test
  void refusesToFollowReferenceToDiscardedVersion() {
    store.applyMutation(2, KEY, new byte[1]);
    store.applyMutation(4, KEY, new byte[1]);
    store.discardSnapshotsBelow(4);
    var _ = store.reclaimMemory();
    KeySlice key = new KeySlice().wrapKey(KEY);

    assertViolation(() ->
        store.getUndoLog().findLastWrite(store.getIndex().findRecord(key), key, /* snapshot= */ 3));
  }

  @Test
  void refusesToRemoveNeighborOfKeyThatTreeLacks() {
    store.applyMutation(2, KEY, new byte[1]);
    store.flushWrites();
    KeySlice absentKey = new KeySlice().wrapKey(Key.of("seat", "section", "18"));
    RecordIndex index = store.getIndex();

    assertViolation(() ->
        index
            .getOrderedIndex()
            .removeRecord(index.findRoot(absentKey), absentKey, /* record= */ 64));
  }

  private static void assertViolation(ThrowingCallable call) {
    assertThatIllegalStateException()
        .isThrownBy(call)
        .withMessageStartingWith("Violated invariant");
  }
}
