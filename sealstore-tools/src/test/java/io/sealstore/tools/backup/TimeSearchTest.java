package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Position;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeSearchTest {
  private final TimeSearch search = new TimeSearch(/* timeMillis= */ 100);

  @Test
  void refusesBatchWithoutTimeThatMayBeLater() {
    assertThat(search.checkBatch(1, encodeBatch(90))).isFalse();
    assertThat(search.checkBatch(2, encodeBatch(0))).isFalse();
    assertThat(search.checkBatch(3, encodeBatch(110))).isTrue();

    assertThatThrownBy(() -> search.finishSearch(Position.getSnapshotAt(2)))
        .hasMessageContaining("after position=" + Position.getSnapshotAt(1));
  }

  @Test
  void includesBatchWithoutTimeBeforeEarlierBatchAndEntryWithoutRecords() {
    assertThat(search.checkBatch(1, encodeBatch(0))).isFalse();
    assertThat(search.checkBatch(2, encodeBatch(100))).isFalse();
    assertThat(search.checkBatch(3, BatchEntry.encodePartDiscard())).isFalse();

    assertThat(search.finishSearch(7)).isEqualTo(7);
  }

  private static byte[] encodeBatch(long timeMillis) {
    var record = TransactionRecord.ofCancellation(new TransactionId(1, 0, 1), 0);
    return BatchEntry.encodeEntry(
        1, 1, new BatchStamp(timeMillis, 0, /* isMemoryFull= */ false), List.of(record));
  }
}
