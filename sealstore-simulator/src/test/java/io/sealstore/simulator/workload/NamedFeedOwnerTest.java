package io.sealstore.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Position;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.PartReference;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which refusals of a named feed's position a gap justifies. */
class NamedFeedOwnerTest {
  private static final long UPLOAD_ID = 7;
  private static final Decision GAP = new Decision(Layout.NONE.epoch(), /* offset= */ 2, null);

  @Test
  void acceptsGapOnlyAfterPosition() {
    assertThat(isOvertaken(List.of(GAP), /* afterOffset= */ 1)).isTrue();
    assertThat(isOvertaken(List.of(GAP), /* afterOffset= */ 2)).isFalse();
  }

  @Test
  void acceptsPartBeforeGapUntilItsBatchIsRead() {
    List<Decision> log = List.of(createPart(1, UPLOAD_ID), GAP, createSplitBatch(3));

    assertThat(isOvertaken(log, /* afterOffset= */ 2)).isTrue();
    assertThat(isOvertaken(log, /* afterOffset= */ 3)).isFalse();
  }

  @Test
  void rejectsPartOfOtherUploadBeforeGap() {
    List<Decision> log =
        List.of(createPart(1, UPLOAD_ID + 1), GAP, createPart(3, UPLOAD_ID), createSplitBatch(4));

    assertThat(isOvertaken(log, /* afterOffset= */ 2)).isFalse();
  }

  private static boolean isOvertaken(List<Decision> log, long afterOffset) {
    return NamedFeedOwner.isOvertakenByGap(log, Position.getSnapshotAt(afterOffset));
  }

  private static Decision createPart(long offset, long uploadId) {
    var reference = new PartReference(uploadId, /* index= */ 0);
    return new Decision(
        /* epoch= */ 1,
        offset,
        BatchEntry.encodePart(1, offset, reference, ByteBuffer.allocate(0)));
  }

  private static Decision createSplitBatch(long offset) {
    var record = TransactionRecord.ofCancellation(new TransactionId(1, 0, 1), 0);
    var reference = new PartReference(UPLOAD_ID, /* index= */ 1);
    return new Decision(
        /* epoch= */ 1,
        offset,
        BatchEntry.encodeSplitBatch(1, offset, BatchStamp.NONE, record, reference));
  }
}
