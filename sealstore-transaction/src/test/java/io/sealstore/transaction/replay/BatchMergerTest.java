package io.sealstore.transaction.replay;

import static io.sealstore.transaction.replay.TestRecords.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.log.storage.EntryMerger.Part;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchMerger;
import io.sealstore.transaction.format.BatchOrigin;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.FilterFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchMergerTest {
  private final BatchMerger merger = new BatchMerger();
  private final List<TransactionRecord> records =
      IntStream.range(0, 5)
          .mapToObj(index -> createUpdate(index, 0, Key.of("seat", "section-" + index, "1")))
          .toList();

  @Test
  void equalsBatchOfPassedRecords() {
    byte[] merged = merger.mergeParts(List.of(createPart(1, records, 0, 2, 4)));

    assertThat(merged)
        .isEqualTo(BatchEntry.encodeEntry(7, 1, List.of(records.get(1), records.get(3))));
  }

  @Test
  void keepsOriginOfEachPart() {
    var entry = new BatchEntry(BucketRange.ALL);

    entry.decodeEntry(
        merger.mergeParts(
            List.of(
                createPart(1, records.subList(0, 3), 1), createPart(2, records.subList(3, 5)))));

    assertThat(entry.getOrigins())
        .containsExactly(new BatchOrigin(7, 1, 0, 2), new BatchOrigin(7, 2, 2, 2));
    assertThat(IntStream.range(0, 4).mapToObj(index -> entry.getSection().getRecord(index).getId()))
        .containsExactly(
            records.get(0).id(), records.get(2).id(), records.get(3).id(), records.get(4).id());
  }

  @Test
  void keepsHighestStampAndLowestOffset() {
    var entry = new BatchEntry(BucketRange.ALL);
    List<Part> ticks =
        LongStream.of(20, 30, 10, 20)
            .mapToObj(millis -> new BarrierTime(millis / 10, millis, millis))
            .map(time -> new BatchStamp(0, 0, /* isMemoryFull= */ false, time))
            .map(stamp -> new Part(BatchEntry.encodeEntry(7, 1, stamp, List.of()), new byte[0]))
            .toList();

    entry.decodeEntry(merger.mergeParts(ticks));

    assertThat(entry.getBarrierTime())
        .extracting(BarrierTime::offset, BarrierTime::passedMillis)
        .containsExactly(1L, 30L);
  }

  @Test
  void createsEmptyEntryFromNoParts() {
    var entry = new BatchEntry(BucketRange.ALL);

    entry.decodeEntry(merger.mergeParts(List.of()));

    assertThat(entry.getSection().getRecordCount()).isZero();
  }

  @Test
  void rejectsMalformedPart() {
    assertThatThrownBy(() -> merger.mergeParts(List.of(new Part(new byte[3], new byte[0]))))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void rejectsRefusalOfUnknownRecord() {
    assertThatThrownBy(() -> merger.mergeParts(List.of(createPart(1, records, 5))))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("recordIndex=5");
  }

  private static Part createPart(
      long batchId, List<TransactionRecord> batch, int... refusedIndexes) {
    var conflict = new Outcome(Verdict.CONFLICT, 1, 1);
    return new Part(
        BatchEntry.encodeEntry(/* gatewayIncarnation= */ 7, batchId, batch),
        FilterFormat.encodeOutput(
            IntStream.of(refusedIndexes)
                .mapToObj(index -> new FilterFormat.Refusal(index, conflict))
                .toList()));
  }
}
