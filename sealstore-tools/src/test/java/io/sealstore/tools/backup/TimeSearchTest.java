package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class TimeSearchTest {
  private static final long AHEAD_MILLIS = 3_600_000;

  private final TimeSearch search = new TimeSearch(/* timeMillis= */ 100);

  @Test
  void refusesBatchWithoutTimeThatMayBeLater() {
    search.addBatch(1, encodeBatch(90));
    search.addBatch(2, encodeBatch(0));
    search.addBatch(3, encodeBatch(110));

    assertThatThrownBy(search::finishSearch).hasMessageContaining(describeOffsets(2, 2));
  }

  @Test
  void includesBatchWithoutTimeBeforeEarlierBatchAndEntryWithoutRecords() {
    search.addBatch(1, encodeBatch(0));
    search.addBatch(2, encodeBatch(100));
    search.addBatch(3, BatchEntry.encodePartDiscard());
    search.addGenerationEnd(7, 110);

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(7));
  }

  /** The second commit was at the time 95, on clocks that were 505 ms ahead only then. */
  @Test
  @ExpectedToFail(
      value = "restore-time-stops-at-clock-jump",
      withExceptions = AssertionFailedError.class)
  void includesCommitWhoseJumpNoLaterReadingShows() {
    search.addBatch(1, encodeBatch(90));
    search.addBatch(2, encodeBatch(600, /* barrierOffset= */ 1));
    search.addBatch(3, encodeBatch(700, /* barrierOffset= */ 2));
    search.addGenerationEnd(3, 710);

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(2));
  }

  @Test
  void continuesAfterResetInLaterGeneration() {
    search.addBatch(1, encodeBatch(AHEAD_MILLIS));
    search.addGenerationEnd(1, AHEAD_MILLIS);
    search.addBatch(2, encodeReset(90, /* barrierOffset= */ 1));
    search.addGenerationEnd(2, 95);
    search.addBatch(1, encodeBatch(AHEAD_MILLIS));
    search.addBatch(3, encodeBatch(100));
    search.addBatch(4, encodeBatch(110));

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(3));
  }

  @Test
  void refusesTimeBetweenJumpAndResetAfterClocksHaveCaughtUp() {
    search.addBatch(1, encodeBatch(90));
    search.addBatch(2, encodeBatch(AHEAD_MILLIS));
    search.addBatch(3, encodeReset(110, /* barrierOffset= */ 2));
    search.addGenerationEnd(3, 2 * AHEAD_MILLIS);

    assertThatThrownBy(search::finishSearch)
        .hasMessageContaining("after position=" + Position.getSnapshotAt(1));
  }

  @Test
  void findsTimeBeforeJump() {
    search.addBatch(1, encodeBatch(90));
    search.addBatch(2, encodeBatch(110));
    search.addBatch(3, encodeBatch(AHEAD_MILLIS));
    search.addBatch(4, encodeReset(120, /* barrierOffset= */ 3));
    search.addGenerationEnd(4, 130);

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(1));
  }

  @Test
  void refusesTimeWithinShortJumpThatWasNeverReset() {
    search.addBatch(1, encodeBatch(90, /* barrierOffset= */ 0));
    search.addBatch(2, encodeBatch(600, /* barrierOffset= */ 1));
    search.addBatch(3, encodeBatch(110, /* barrierOffset= */ 2));
    search.addBatch(4, encodeBatch(700, /* barrierOffset= */ 3));
    search.addGenerationEnd(4, AHEAD_MILLIS);

    assertThatThrownBy(search::finishSearch).hasMessageContaining(describeOffsets(2, 3));
  }

  @Test
  void refusesTimeWithinShortJumpThatOnlyTheGenerationEndFollows() {
    search.addBatch(1, encodeBatch(600, /* barrierOffset= */ 0));
    search.addGenerationEnd(1, 110);

    assertThatThrownBy(search::finishSearch).hasMessageContaining(describeOffsets(1, 1));
  }

  @Test
  void omitsBatchThatWasStampedBeforeTheCutAndDelayed() {
    search.addBatch(1, encodeBatch(80, /* barrierOffset= */ 0));
    search.addBatch(2, encodeBatch(AHEAD_MILLIS, /* barrierOffset= */ 1));
    search.addBatch(3, encodeBatch(90, /* barrierOffset= */ 1));
    search.addGenerationEnd(3, AHEAD_MILLIS);

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(1));
  }

  @Test
  void refusesBatchWithoutTimeThatOnlyDelayedBatchFollows() {
    search.addBatch(2, encodeBatch(0));
    search.addBatch(3, encodeBatch(90, /* barrierOffset= */ 1));
    search.addBatch(4, encodeBatch(110, /* barrierOffset= */ 3));

    assertThatThrownBy(search::finishSearch).hasMessageContaining(describeOffsets(2, 3));
  }

  @Test
  void doesNotStopAtDelayedBatchFromBeforeReset() {
    search.addBatch(1, encodeBatch(AHEAD_MILLIS, /* barrierOffset= */ 0));
    search.addBatch(2, encodeReset(90, /* barrierOffset= */ 1));
    search.addBatch(3, encodeBatch(AHEAD_MILLIS, /* barrierOffset= */ 1));
    search.addBatch(4, encodeBatch(95, /* barrierOffset= */ 3));
    search.addGenerationEnd(4, 110);

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(4));
  }

  private static String describeOffsets(long firstOffset, long lastOffset) {
    return "after position=%d and through position=%d "
        .formatted(Position.getSnapshotAt(firstOffset - 1), Position.getSnapshotAt(lastOffset));
  }

  private static byte[] encodeReset(long timeMillis, long barrierOffset) {
    return BatchEntry.encodeTimeReset(new BarrierTime(barrierOffset, timeMillis, timeMillis), 0);
  }

  private static byte[] encodeBatch(long timeMillis) {
    return encodeBatch(timeMillis, BarrierTime.NONE);
  }

  private static byte[] encodeBatch(long timeMillis, long barrierOffset) {
    return encodeBatch(timeMillis, new BarrierTime(barrierOffset, timeMillis, timeMillis));
  }

  private static byte[] encodeBatch(long timeMillis, BarrierTime round) {
    var record = TransactionRecord.ofCancellation(new TransactionId(1, 0, 1), 0);
    return BatchEntry.encodeEntry(
        1, 1, new BatchStamp(timeMillis, 0, /* isMemoryFull= */ false, round), List.of(record));
  }
}
