package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** How long a late copy of a record gets the first one's outcome, with the production sizes. */
class OutcomeRetentionTest {
  private static final TransactionRecord FIRST_RECORD =
      TransactionRecord.ofCancellation(new TransactionId(-1, 0, 1), 0);
  private static final int BATCH_SIZE = 1000;

  private final Replayer replayer =
      new Replayer(ReplayFormat.DEFAULT, BucketRange.ALL, new Metrics());
  private final SplittableRandom random = new SplittableRandom(1);
  private long offset;
  private long sequence;

  @Test
  void outlastsAMinuteAtFullLoadFromClientsThatReuseTheirSlots() {
    Outcome first = applyRecords(List.of(FIRST_RECORD));

    applyAttempts(60 * 300_000, 60_000 * 4);

    assertThat(applyRecords(List.of(FIRST_RECORD))).isEqualTo(first);
  }

  @Test
  void outlastsTheGuaranteedAttemptsOfNewClientsInBoundedMemory() {
    Outcome first = applyRecords(List.of(FIRST_RECORD));

    applyAttempts(2_500_000, Long.MAX_VALUE);
    assertThat(applyRecords(List.of(FIRST_RECORD))).isEqualTo(first);
    applyAttempts(1_000_000, Long.MAX_VALUE);

    assertThat(applyRecords(List.of(FIRST_RECORD)).verdict()).isEqualTo(Verdict.UNKNOWN);
    assertThat(replayer.getRowBytes()).isLessThan(101_000_000);
  }

  private void applyAttempts(int attemptCount, long slotCount) {
    for (int count = 0; count < attemptCount; count += BATCH_SIZE) {
      List<TransactionRecord> records = new ArrayList<>();
      while (records.size() < BATCH_SIZE) {
        var id = new TransactionId(random.nextLong(slotCount), 0, ++sequence);
        records.add(TransactionRecord.ofCancellation(id, Position.getSnapshotAt(offset)));
      }
      applyRecords(records);
    }
  }

  /** Returns the outcome of the first of {@code records}. */
  private Outcome applyRecords(List<TransactionRecord> records) {
    offset++;
    replayer.applyBatch(
        offset, BatchEntry.encodeEntry(1, offset, records), (_, _, _, _, _, _, _, _) -> {});
    return replayer.collectOutcomes().getFirst();
  }
}
