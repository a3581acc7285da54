package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sealstore.protocol.log.SharedHistory;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointPaceTest {
  private static final long GIGABYTE = 1_000_000_000;
  private static final LogPoint ORIGIN = new LogPoint(0, 0);

  @ParameterizedTest
  @CsvSource({
    "1, false, 1233333333",
    "5, false, 1233333333",
    "10, false, 2000000000",
    "500, false, 3700000000",
    "5, true, 3700000000"
  })
  void boundsReplayOfRestartAtAnyDataSize(
      long dataGigabytes, boolean hasEvictedRecords, long expectedBytes) {
    var pace =
        CheckpointPace.create(
            CheckpointSettings.DEFAULT,
            dataGigabytes * GIGABYTE,
            hasEvictedRecords,
            DiskBudget.UNLIMITED,
            SharedHistory.NONE);
    var end = new LogPoint(1, expectedBytes);

    assertThat(pace.countIntervals(ORIGIN, end))
        .isCloseTo(1 + CheckpointPace.DEADLINE_INTERVALS, within(1e-6));
  }

  @Test
  void shortensIntervalOnlyIfItsLogDoesNotFit() {
    assertThat(createPace(20, createBudget(3)).isLimitedByDisks()).isTrue();
    assertThat(createPace(20, createBudget(16)).isLimitedByDisks()).isFalse();
  }

  @Test
  void slowsCommitsGraduallyBeforeDisksAreFull() {
    CheckpointPace pace = createPace(5, createBudget(100));

    assertThat(pace.computeSlowdownPercent(ORIGIN, new LogPoint(1, 80 * GIGABYTE))).isZero();
    assertThat(pace.computeSlowdownPercent(ORIGIN, new LogPoint(1, 92 * GIGABYTE)))
        .isBetween(1, 99);
    assertThat(pace.computeSlowdownPercent(ORIGIN, new LogPoint(1, 100 * GIGABYTE))).isEqualTo(100);
  }

  @Test
  void countsNoEntriesInGapOfFailover() {
    long endOffset = 1L << 42;
    var history = new SharedHistory(2, 0, List.of(new SharedHistory.LostRange(1, 10, endOffset)));
    var pace =
        CheckpointPace.create(
            CheckpointSettings.DEFAULT,
            GIGABYTE,
            /* hasEvictedRecords= */ false,
            createBudget(100),
            history);

    assertThat(pace.computeSlowdownPercent(ORIGIN, new LogPoint(endOffset + 10, 1000))).isZero();
  }

  private static DiskBudget createBudget(long capacityGigabytes) {
    return new DiskBudget(capacityGigabytes * GIGABYTE, 0, 0, 4096, 0, new long[0], 0);
  }

  private static CheckpointPace createPace(long dataGigabytes, DiskBudget budget) {
    return CheckpointPace.create(
        CheckpointSettings.DEFAULT,
        dataGigabytes * GIGABYTE,
        /* hasEvictedRecords= */ false,
        budget,
        SharedHistory.NONE);
  }
}
