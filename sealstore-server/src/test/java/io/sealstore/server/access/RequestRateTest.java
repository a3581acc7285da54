package io.sealstore.server.access;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestRateTest {
  private static final ReadRequest FIRST_READ = createRead(SnapshotSelector.Mode.FRESH);
  private static final ReadRequest LATER_READ = createRead(SnapshotSelector.Mode.EXACT);

  private final RequestRate rate = new RequestRate(/* requestsPerSecond= */ 10, /* nowNanos= */ 0);

  @Test
  void savesAtMostOneSecond() {
    assertThat(countAdmitted(FIRST_READ, /* nowMillis= */ 60_000)).isEqualTo(10);
    assertThat(countAdmitted(FIRST_READ, /* nowMillis= */ 60_500)).isEqualTo(5);
  }

  @Test
  void lendsOneSecondToStartedTransactions() {
    assertThat(countAdmitted(LATER_READ, /* nowMillis= */ 0)).isEqualTo(20);
    assertThat(countAdmitted(FIRST_READ, /* nowMillis= */ 1000)).isZero();
    assertThat(countAdmitted(FIRST_READ, /* nowMillis= */ 2000)).isEqualTo(10);
  }

  @Test
  void admitsEveryLookupOfAnOutcome() {
    var cancellation = TransactionRecord.ofCancellation(new TransactionId(1, 0, 1), 0);
    var lookup =
        new CommitRequest(1, Priority.HIGH, /* isResubmission= */ true, cancellation, List.of());

    assertThat(countAdmitted(lookup, /* nowMillis= */ 0)).isEqualTo(100);
    var selector = FIRST_READ.selector();
    List<Key> recordKey = List.of(IdempotencyRecord.createKey("payment"));
    assertThat(countAdmitted(new ReadRequest(1, Priority.HIGH, selector, List.of()), 0))
        .isEqualTo(100);
    assertThat(countAdmitted(new ReadRequest(1, Priority.NORMAL, selector, recordKey), 0))
        .isEqualTo(100);
    assertThat(
            countAdmitted(
                new ReadRequest(1, Priority.HIGH, selector, List.of(Key.of("seat", "a"))), 0))
        .isZero();
  }

  private long countAdmitted(Message request, long nowMillis) {
    return IntStream.range(0, 100)
        .filter(_ -> rate.tryAdmit(request, MILLISECONDS.toNanos(nowMillis)))
        .count();
  }

  private static ReadRequest createRead(SnapshotSelector.Mode mode) {
    return new ReadRequest(1, Priority.NORMAL, new SnapshotSelector(mode, 0, 0), List.of());
  }
}
