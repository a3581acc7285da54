package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.format.MutationSink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A delta skips the records below the store's mark, and still detects damage that affects it. */
class ChangeCursorTest {
  private static final int RECORD_COUNT = 8000;
  private static final int VISITS_PER_STEP = 100;
  private static final long MARK = RECORD_COUNT;
  private static final byte[] VALUE = {1, 2, 3, 4};

  @AutoClose
  private final RecordStore store =
      new RecordStore(StoreSettings.ofTinySizes(/* maxUndoBytes= */ 4096));

  private final List<Key> copiedKeys = new ArrayList<>();
  private int stepCount;

  @BeforeEach
  void writeRecordsAndMark() {
    store.trackDeletedKeys();
    for (int index = 0; index < RECORD_COUNT; index++) {
      store.applyMutation(1 + index, createKey(index), VALUE);
    }
    ChangeCursor.addMark(store, MARK);
  }

  @Test
  void takesFractionOfStepsOfFullCopy() {
    store.applyMutation(MARK + 1, createKey(0), VALUE);
    store.applyMutation(MARK + 2, createKey(1), VALUE);

    ChangeCursor delta = copyChanges(MARK);

    assertThat(delta.matchesDigest()).isTrue();
    assertThat(copiedKeys).containsExactlyInAnyOrder(createKey(0), createKey(1));
    assertThat(stepCount).isLessThan(RECORD_COUNT / VISITS_PER_STEP / 8);
    assertThat(delta.getBucketDigests())
        .isEqualTo(copyChanges(ChangeCursor.NO_BASE).getBucketDigests());
  }

  @Test
  void detectsChangedRecordWhoseVersionFellBelowMark() {
    store.applyMutation(MARK + 1, createKey(0), VALUE);
    NativeMemory.setLong(findRecord(createKey(0)), MARK << 1);

    assertThat(copyChanges(MARK).matchesDigest()).isFalse();
  }

  @Test
  void detectsDamagedValueThatWasOverwritten() {
    StoreFaults.flipValueBit(store, createKey(0));
    store.applyMutation(MARK + 1, createKey(0), VALUE);

    assertThat(copyChanges(MARK).matchesDigest()).isFalse();
  }

  @Test
  void failsWriteThatDamagedKeyHides() {
    long address = Records.getSortKeyAddress(findRecord(createKey(1)));
    NativeMemory.setInt(address, NativeMemory.getInt(address) ^ 2);
    store.applyMutation(MARK + 1, createKey(1), VALUE);

    assertThatThrownBy(store::flushWrites).isInstanceOf(CorruptRecordException.class);
  }

  private ChangeCursor copyChanges(long baseSnapshot) {
    ChangeCursor cursor = store.openChangeCursor(BucketRange.ALL, baseSnapshot);
    MutationSink sink =
        (_, bytes, prefix, sortKey, sortKeySize, _, _, _) ->
            copiedKeys.add(MutationSink.copyKey(bytes, prefix, sortKey, sortKeySize));
    do {
      stepCount++;
    } while (cursor.visitChanges(VISITS_PER_STEP, Integer.MAX_VALUE, sink));
    return cursor;
  }

  private long findRecord(Key key) {
    return store.getIndex().findRecord(new KeySlice().wrapKey(key));
  }

  /** Even records are partitions of their own, and odd ones share a partition. */
  private static Key createKey(int index) {
    return index % 2 == 0
        ? Key.of("hold", "hold-" + index)
        : Key.of("seat", "section", "seat-" + index);
  }
}
