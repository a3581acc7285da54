package io.sealstore.transaction.sequencer;

import static io.sealstore.transaction.replay.TestRecords.createCounterRecord;
import static io.sealstore.transaction.replay.TestRecords.createRecord;
import static io.sealstore.transaction.replay.TestRecords.createUpdate;
import static io.sealstore.transaction.replay.TestRecords.readKeys;
import static io.sealstore.transaction.replay.TestRecords.readRange;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.sequencer.GrantFilter.Decision;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.AdminMessage.HotKeysReply.HotKey;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ReaderMessage.RelayedReserve;
import io.sealstore.protocol.message.ReaderMessage.ReservationDecision;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.RestoreFence;
import io.sealstore.transaction.replay.TestShard;
import io.sealstore.transaction.reservation.ReservationQueue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConflictFilterTest {
  private static final ReplayFormat FORMAT = new ReplayFormat(40, 8, 1000, 16, 100, 8);
  private static final Key SEAT = Key.of("seat", "section", "5");
  private static final Key OTHER_SEAT = Key.of("seat", "section", "6");
  private static final Key STOCK = Key.of("stock", "event").toCounterKey();

  private final TestNetwork network = new TestNetwork();
  private final Environment environment = network.startNode("sequencer");
  private final HotKeys hotKeys = new HotKeys(environment);
  private final ConflictFilter filter =
      new ConflictFilter(environment, FORMAT, hotKeys, new ReservationQueue(environment));
  private long lastOffset;

  @Test
  void continuesIndexesOfRequestsThatShareOffset() {
    Outcome refusal = null;
    for (TransactionRecord record :
        List.of(
            createUpdate(1, 0, OTHER_SEAT), createUpdate(2, 0, SEAT), createUpdate(3, 0, SEAT))) {
      byte[] input =
          FilterFormat.encodeInput(
              List.of(new Submission(record, false, Priority.NORMAL, Contention.NONE)));
      refusal = FilterFormat.decodeRefusals(filter.filterRequest(1, input).output(), 1)[0];
    }

    assertThat(refusal)
        .isEqualTo(new Outcome(Verdict.CONFLICT, Position.pack(1, 1), SEAT.getHash()));
  }

  @Test
  void predictsReplayIncludingPositionsAfterRefusals() {
    List<TransactionRecord> records =
        List.of(
            createUpdate(1, 0, SEAT),
            createUpdate(2, 0, SEAT),
            createUpdate(3, 0, OTHER_SEAT),
            createUpdate(4, 0, OTHER_SEAT));
    byte[] input =
        FilterFormat.encodeInput(
            records.stream()
                .map(record -> new Submission(record, false, Priority.NORMAL, Contention.NONE))
                .toList());

    Outcome[] refusals = FilterFormat.decodeRefusals(filter.filterRequest(1, input).output(), 4);

    List<Outcome> outcomes =
        new TestShard(FORMAT, BucketRange.ALL)
            .applyBatch(1, List.of(records.get(0), records.get(2)));
    assertThat(refusals)
        .containsExactly(
            null,
            new Outcome(Verdict.CONFLICT, outcomes.get(0).position(), SEAT.getHash()),
            null,
            new Outcome(Verdict.CONFLICT, outcomes.get(1).position(), OTHER_SEAT.getHash()));
  }

  @Test
  void passesResubmissionWithoutRecordingItsConflictingWrites() {
    submitRecord(createUpdate(1, 0, SEAT));

    assertThat(
            submit(new Submission(createUpdate(1, 0, SEAT), true, Priority.LOW, Contention.NONE)))
        .isNull();
    assertThat(submitRecord(createUpdate(2, 1, SEAT))).isNull();
  }

  /** The resubmission commits if the write that it conflicts with is aborted or lost. */
  @Test
  void reportsWritesOfConflictingResubmissionButNotOfRefusedRecord() {
    submitRecord(createUpdate(1, 0, SEAT));

    assertThat(listWriteHashes(createUpdate(2, 0, SEAT), /* isResubmission= */ false)).isEmpty();
    assertThat(listWriteHashes(createUpdate(2, 0, SEAT), /* isResubmission= */ true))
        .contains(SEAT.getHash());
  }

  @Test
  void reportsUnknownWritesForRestoreFence() {
    var update = new CounterUpdate(RestoreFence.COUNTER_KEY, -100, -100);

    assertThat(listWriteHashes(createCounterRecord(1, update), /* isResubmission= */ false))
        .isNull();
  }

  @Test
  void ignoresWritesOfHole() {
    submitRecord(createUpdate(1, 0, SEAT));
    filter.handleHole(1);

    assertThat(submitRecord(createUpdate(2, 0, SEAT))).isNull();
  }

  @Test
  void passesSnapshotBelowEvictedWrites() {
    for (int index = 0; index < 40; index++) {
      submitRecord(createUpdate(index, 0, Key.of("hold", "h" + index)));
    }

    assertThat(submitRecord(createUpdate(50, 0, Key.of("hold", "h0")))).isNull();
    assertThat(submitRecord(createUpdate(51, 0, Key.of("hold", "h39")))).isNotNull();
  }

  @Test
  void passesMalformedInput() {
    Decision decision = filter.filterRequest(1, new byte[] {1, 5, 0});

    assertThat(decision.needsOffset()).isTrue();
    assertThat(decision.writeHashes()).isNull();
    assertThat(network.getMetric("sequencer", "filter_malformed_inputs_total")).isEqualTo(1);
  }

  /** The fence conflicts with every write after its snapshot, which a refresh would skip. */
  @Test
  void requestsNoRefreshOfRestoreFence() {
    for (int index = 0; index < 100; index++) {
      submitRecord(createRecord(index, 0, ReadSet.EMPTY, SEAT));
    }
    ReadSet reads = readKeys(RestoreFence.COUNTER_KEY);
    var update = new CounterUpdate(RestoreFence.COUNTER_KEY, -100, -100);
    var fence =
        new TransactionRecord(
            new TransactionId(101, 0, 1), 0, 0, reads, List.of(), List.of(update));

    assertThat(submitRecord(createRecord(100, 0, reads, SEAT)).verdict())
        .isEqualTo(Verdict.SNAPSHOT_TOO_OLD);
    assertThat(submitRecord(fence)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "unbounded-replay-work: the filter passes every resubmission, whatever it costs",
      withExceptions = AssertionError.class)
  void limitsResubmissionsWithExpensiveRangeChecks() {
    for (int index = 0; index < 20; index++) {
      submitRecord(createRecord(index, 0, ReadSet.EMPTY, OTHER_SEAT));
    }
    List<Submission> copies = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      var scan =
          createRecord(100 + index, 0, readRange(SEAT, OTHER_SEAT), Key.of("order", "" + index));
      copies.add(
          new Submission(scan, /* isResubmission= */ true, Priority.NORMAL, Contention.NONE));
    }
    assertThat(submitRecord(copies.getFirst().transaction()).verdict())
        .isEqualTo(Verdict.SNAPSHOT_TOO_OLD);

    Decision decision = filter.filterRequest(lastOffset + 1, FilterFormat.encodeInput(copies));

    assertThat(FilterFormat.decodeRefusals(decision.output(), copies.size()))
        .anyMatch(refusal -> refusal != null);
  }

  @Test
  void passesWriteOfReservedKeyOnlyWithHigherPriority() {
    reserveKey(SEAT);
    TransactionRecord update = createUpdate(1, 0, SEAT);

    assertThat(submitRecord(update)).isEqualTo(Outcome.ofReservedKey(SEAT.getHash()));
    assertThat(submit(new Submission(update, false, Priority.HIGH, Contention.NONE))).isNull();
  }

  @Test
  void refusesUpdatesOfReservedCounterUntilLeaseEnds() {
    reserveKey(STOCK);
    TransactionRecord purchase = createCounterRecord(1, new CounterUpdate(STOCK, -1, 0));

    network.runFor(MILLISECONDS.toNanos(200));
    assertThat(submitRecord(purchase)).isEqualTo(Outcome.ofReservedKey(STOCK.getHash()));
    network.runFor(MILLISECONDS.toNanos(100));
    assertThat(submitRecord(purchase)).isNull();
  }

  @Test
  void leavesCountersToReplay() {
    assertThat(submitRecord(createCounterRecord(1, new CounterUpdate(STOCK, -1, 0)))).isNull();

    assertThat(submitRecord(createRecord(2, 0, readKeys(STOCK), SEAT))).isNull();
  }

  @Test
  void listsHottestKeysFirstAndHalvesCounts() {
    for (int index = 0; index < 9; index++) {
      submitRecord(createUpdate(index, 0, index < 4 ? OTHER_SEAT : SEAT));
    }
    assertThat(hotKeys.listKeys(5))
        .containsExactly(new HotKey(SEAT.getHash(), 4), new HotKey(OTHER_SEAT.getHash(), 3));

    network.runFor(MILLISECONDS.toNanos(10_000));

    assertThat(hotKeys.listKeys(1)).containsExactly(new HotKey(SEAT.getHash(), 2));
  }

  /** The claim's attempt takes no time, so its lease lasts 250 ms. */
  private void reserveKey(Key key) {
    var claim = new Claim(readKeys(key), List.of(OTHER_SEAT), 0, /* isStarving= */ true);
    List<ReservationDecision> decisions = new ArrayList<>();
    Environment gateway = network.startNode("gateway");
    gateway.addMessageHandler(ReservationDecision.class, (_, decision) -> decisions.add(decision));
    gateway
        .getPeer("sequencer")
        .send(new RelayedReserve(new ReserveRequest(1, Priority.NORMAL, 1, claim, 1000, 1000)));
    network.runUntil(() -> !decisions.isEmpty());
  }

  private long[] listWriteHashes(TransactionRecord record, boolean isResubmission) {
    var submission = new Submission(record, isResubmission, Priority.NORMAL, Contention.NONE);
    return filter
        .filterRequest(lastOffset + 1, FilterFormat.encodeInput(List.of(submission)))
        .writeHashes();
  }

  private Outcome submitRecord(TransactionRecord record) {
    return submit(new Submission(record, false, Priority.NORMAL, Contention.NONE));
  }

  /** Returns the refusal, or null if the record got the next offset. */
  private Outcome submit(Submission submission) {
    Decision decision =
        filter.filterRequest(lastOffset + 1, FilterFormat.encodeInput(List.of(submission)));
    Outcome refusal = FilterFormat.decodeRefusals(decision.output(), 1)[0];
    assertThat(decision.needsOffset()).isEqualTo(refusal == null);
    lastOffset += refusal == null ? 1 : 0;
    return refusal;
  }
}
