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

class TimeSearchTest {
  private static final long AHEAD_MILLIS = 3_600_000;

  private final TimeSearch search = new TimeSearch(/* timeMillis= */ 100);

  @Test
  void refusesBatchWithoutTimeThatMayBeLater() {
    search.addBatch(1, encodeBatch(90));
    search.addBatch(2, encodeBatch(0));
    search.addBatch(3, encodeBatch(110));

    assertThatThrownBy(search::finishSearch)
        .hasMessageContaining("after position=" + Position.getSnapshotAt(1));
  }

  @Test
  void includesBatchWithoutTimeBeforeEarlierBatchAndEntryWithoutRecords() {
    search.addBatch(1, encodeBatch(0));
    search.addBatch(2, encodeBatch(100));
    search.addBatch(3, BatchEntry.encodePartDiscard());
    search.addGenerationEnd(7, 110);

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(7));
  }

  @Test
  void continuesAfterResetInLaterGeneration() {
    search.addBatch(1, encodeBatch(AHEAD_MILLIS));
    search.addGenerationEnd(1, AHEAD_MILLIS);
    search.addBatch(2, encodeReset(90));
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
    search.addBatch(3, encodeReset(110));
    search.addGenerationEnd(3, 2 * AHEAD_MILLIS);

    assertThatThrownBy(search::finishSearch)
        .hasMessageContaining("after position=" + Position.getSnapshotAt(1));
  }

  @Test
  void findsTimeBeforeJump() {
    search.addBatch(1, encodeBatch(90));
    search.addBatch(2, encodeBatch(110));
    search.addBatch(3, encodeBatch(AHEAD_MILLIS));
    search.addBatch(4, encodeReset(120));
    search.addGenerationEnd(4, 130);

    assertThat(search.finishSearch()).isEqualTo(Position.getSnapshotAt(1));
  }

  private static byte[] encodeReset(long timeMillis) {
    return BatchEntry.encodeTimeReset(new BarrierTime(1, timeMillis, timeMillis), 0);
  }

  private static byte[] encodeBatch(long timeMillis) {
    var record = TransactionRecord.ofCancellation(new TransactionId(1, 0, 1), 0);
    return BatchEntry.encodeEntry(
        1, 1, new BatchStamp(timeMillis, 0, /* isMemoryFull= */ false), List.of(record));
  }
}
