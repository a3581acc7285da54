package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.StoreModel.applyWrite;
import static io.sealstore.transaction.store.StoreModel.scanPages;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of a read must not follow the number of writes that it has to ignore. */
class ReadCostTest {
  private static final Key KEY = Key.of("t", "p");

  /** Holds about 650,000 versions of eight bytes. */
  private final RecordStore store = new RecordStore(new StoreSettings(1 << 20, 4, 512, 16 << 20));

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 500_000, 2_000_000})
  void findsAnyVersionOfAHotKeyInFewSteps(int versionCount) {
    for (long position = 1; position <= versionCount; position++) {
      applyWrite(store, KEY, ByteBuffer.allocate(Long.BYTES).putLong(position).array(), position);
    }
    store.reclaimMemory();
    var random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      long snapshot =
          count == 0 ? store.getHorizon() : random.nextLong(store.getHorizon(), versionCount);

      long stepCount =
          countSteps(() -> assertThat(store.getValue(KEY, snapshot).version()).isEqualTo(snapshot));

      assertThat(stepCount).isLessThan(600);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 300_000})
  void findsTheHeadOfAQueueInFewStepsAfterTheFirstScan(int deleteCount) {
    writeRecords(0, deleteCount + 10, new byte[1], 1);
    writeRecords(0, deleteCount, null, 2);
    assertThat(findHead(2)).isEqualTo(deleteCount);

    assertThat(countSteps(() -> assertThat(findHead(2)).isEqualTo(deleteCount))).isLessThan(100);

    assertThat(findHead(1)).isZero();
    writeRecords(500, 501, new byte[1], 3);
    assertThat(findHead(3)).isEqualTo(500);
    assertThat(findHead(2)).isEqualTo(deleteCount);
  }

  @Test
  void checksALargeRangeInPagesAndIgnoresWritesOutsideIt() {
    writeRecords(0, 100_000, new byte[1], 1);
    writeRecords(90_000, 200_000, new byte[1], 2);

    assertThat(checkRecordsBelow(90_000).verdict()).isEqualTo(Verdict.COMMITTED);
    assertThat(checkRecordsBelow(90_001))
        .isEqualTo(new Outcome(Verdict.CONFLICT, 2, KEY.getPartitionHash()));
  }

  @Test
  void passesUnpurgedRecordsInBoundedPages() {
    int expiredCount = 100_000;
    for (int number = 0; number < expiredCount; number++) {
      StoreModel.applyMutation(
          store, createKey(number), /* valueSize= */ 1, /* expiryMillis= */ 1000, 1);
    }
    writeRecords(expiredCount, expiredCount + 1, new byte[1], 1);
    store.setLogTime(2, new LogTime(1000, List.of(), List.of()));
    var emptyRange = List.of(Condition.ofEmptyRange(KEY, SortKeyRange.ALL));
    var reads =
        new ReadSet(new long[0], List.of(new RangeRead(KEY.getPartitionHash(), SortKeyRange.ALL)));
    List<BooleanSupplier> unfinishedPages =
        List.of(
            () ->
                store
                    .scanPartition(KEY, SortKeyRange.ALL, /* isReverse= */ false, 2, 1, 1000)
                    .hasMore(),
            () ->
                store
                    .openTableCursor(BucketRange.ALL, KEY, 2, new byte[0])
                    .visitRecords(ReadCost.PAGE_STEP_COUNT, (_, _, _, _, _, _) -> true),
            () ->
                new ConditionCheck(emptyRange, Validity.NO_PIN)
                        .compareConditions(store, 2, ReadCost.PAGE_STEP_COUNT)
                    == null,
            () -> new ReadSetCheck(2, reads).checkNextPage(store, 2) == null);

    for (BooleanSupplier page : unfinishedPages) {
      assertThat(countSteps(() -> assertThat(page.getAsBoolean()).isTrue()))
          .isLessThan(ReadCost.PAGE_STEP_COUNT + 100);
    }
    assertThat(findHead(2)).isEqualTo(expiredCount);
    assertThat(findHead(1)).isZero();
  }

  private Outcome checkRecordsBelow(int endNumber) {
    var range = new SortKeyRange(new byte[0], createKey(endNumber).getSortKeyBytes());
    var check =
        new ReadSetCheck(
            1, new ReadSet(new long[0], List.of(new RangeRead(KEY.getPartitionHash(), range))));
    Outcome outcome = null;
    while (outcome == null) {
      long startStepCount = store.getReadCost().getStepCount();
      outcome = check.checkNextPage(store, /* appliedSnapshot= */ 2);
      assertThat(store.getReadCost().getStepCount() - startStepCount)
          .isLessThan(ReadCost.PAGE_STEP_COUNT + 100);
    }
    return outcome;
  }

  private int findHead(long snapshot) {
    List<Row> rows = scanPages(store, KEY, snapshot, 1);
    return ByteBuffer.wrap(rows.getFirst().sortKey()).getInt();
  }

  private void writeRecords(int firstNumber, int endNumber, byte[] value, long position) {
    for (int number = firstNumber; number < endNumber; number++) {
      applyWrite(store, createKey(number), value, position);
    }
  }

  private long countSteps(Runnable read) {
    long startStepCount = store.getReadCost().getStepCount();
    read.run();
    return store.getReadCost().getStepCount() - startStepCount;
  }

  private static Key createKey(int number) {
    return KEY.withSortKey(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }
}
