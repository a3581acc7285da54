package io.sealstore.transaction.sequencer;

import static io.sealstore.transaction.replay.TestRecords.createCounterRecord;
import static io.sealstore.transaction.replay.TestRecords.createRecord;
import static io.sealstore.transaction.replay.TestRecords.readKeys;
import static io.sealstore.transaction.replay.TestRecords.readRange;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.message.ClientMessage.ReserveReply.Status;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.RelayedRelease;
import io.sealstore.protocol.message.ReaderMessage.RelayedReserve;
import io.sealstore.protocol.message.ReaderMessage.ReservationDecision;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.reservation.ReservationQueue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The reservation queue together with the filter that enforces it. */
class ReservationTest {
  private static final Key SEAT = Key.of("seat", "section", "5");
  private static final Key NEXT_SEAT = Key.of("seat", "section", "6");

  private final TestNetwork network = new TestNetwork();
  private final Environment environment = network.startNode("sequencer");
  private final ConflictFilter filter =
      new ConflictFilter(
          environment,
          new ReplayFormat(40, 8, 1000, 16, 100, 8),
          new HotKeys(environment),
          new ReservationQueue(environment));
  private final Map<Long, ReservationDecision> decisions = new LinkedHashMap<>();
  private final Peer gateway =
      new Peer() {
        @Override
        public void send(Message message) {
          var decision = (ReservationDecision) message;
          decisions.put(decision.reservationId(), decision);
        }

        @Override
        public long getQueuedBytes() {
          return 0;
        }

        @Override
        public void disconnect() {}
      };
  private long lastOffset;

  @Test
  void grantsNextTurnWithPositionOfPreviousHolder() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    reserveKeys(2, readKeys(SEAT), SEAT);
    assertThat(decisions).containsOnlyKeys(1L);
    assertThat(writeKeys(0, SEAT)).isEqualTo(Outcome.ofReservedKey(SEAT.getHash()));
    assertThat(writeKeys(2, SEAT)).isNotNull();

    assertThat(writeKeys(1, SEAT)).isNull();

    assertThat(decisions.get(2L))
        .isEqualTo(new ReservationDecision(2, Status.GRANTED, Position.pack(1, 0)));
  }

  @Test
  void protectsExactlyScannedRange() {
    Key partition = SEAT.withSortKey(new byte[0]);
    reserveKeys(1, readRange(SEAT, NEXT_SEAT));
    assertThat(writeKeys(0, NEXT_SEAT, partition)).isNull();
    assertThat(writeKeys(0, NEXT_SEAT, SEAT)).isNotNull();

    reserveKeys(2, readRange(partition, SEAT));

    assertThat(writeKeys(0, partition)).isNotNull();
  }

  @Test
  void keepsRankOfHolderWhoseRecordIsRefused() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    reserveKeys(2, ReadSet.EMPTY, NEXT_SEAT);
    reserveKeys(3, readKeys(SEAT), SEAT);
    assertThat(writeKeys(2, NEXT_SEAT, SEAT)).isEqualTo(Outcome.ofReservedKey(SEAT.getHash()));
    decisions.clear();

    long[] refusedHashes = {SEAT.getHash()};
    reserveClaim(2, new Claim(ReadSet.EMPTY, List.of(NEXT_SEAT), refusedHashes, 0, true));
    assertThat(decisions).isEmpty();
    assertThat(writeKeys(1, SEAT)).isNull();

    assertThat(decisions).containsOnlyKeys(2L);
    assertThat(writeKeys(2, NEXT_SEAT, SEAT)).isNull();
    assertThat(decisions.get(3L).status()).isEqualTo(Status.GRANTED);
  }

  @Test
  void endsLongAttemptsForWhichWriterHasNoTime() {
    for (long id = 1; id <= 2; id++) {
      reserveClaim(id, new Claim(readKeys(SEAT), List.of(SEAT), 3_000_000, true));
    }

    reserveKeys(3, readKeys(SEAT), SEAT);

    assertThat(decisions).containsOnlyKeys(1L, 2L);
    assertThat(decisions.get(2L).status()).isEqualTo(Status.DISMISSED);
    assertThat(writeKeys(1, SEAT)).isNull();
    assertThat(decisions.get(3L).status()).isEqualTo(Status.GRANTED);
  }

  @Test
  void endsStalledLongAttemptBeforeWriterTimesOut() {
    reserveClaim(1, new Claim(readKeys(SEAT), List.of(SEAT), 20_000_000, true));
    network.runFor(MILLISECONDS.toNanos(16_000));

    for (int pollCount = 0; pollCount < 6 && !decisions.containsKey(2L); pollCount++) {
      reserveKeys(2, ReadSet.EMPTY, SEAT);
      network.runFor(MILLISECONDS.toNanos(1000));
    }

    assertThat(decisions).containsKey(2L);
    assertThat(decisions.get(2L).status()).isEqualTo(Status.GRANTED);
  }

  @Test
  void delaysNoWriterOfOtherKeyForWaiterOfLongAttempt() {
    reserveWithLongTimeout(1, new Claim(readKeys(SEAT), List.of(), 15_000_000, true));
    reserveWithLongTimeout(2, new Claim(readKeys(NEXT_SEAT), List.of(SEAT), 1000, true));

    reserveKeys(3, readKeys(NEXT_SEAT), NEXT_SEAT);

    assertThat(decisions).containsOnlyKeys(1L, 3L);
    assertThat(writeKeys(3, NEXT_SEAT)).isNull();
    assertThat(writeKeys(0, SEAT)).isNotNull();
    assertThat(writeKeys(1, Key.of("report", "1"))).isNull();
    assertThat(decisions.get(2L).status()).isEqualTo(Status.GRANTED);
    assertThat(writeKeys(0, NEXT_SEAT)).isNotNull();
  }

  /** The long attempt waits 4 s, so the writer behind it passes half of its timeout. */
  @Test
  void keepsLongAttemptWhoseFollowerHasTimeAfterLongQueue() {
    var longClaim = new Claim(readKeys(SEAT), List.of(SEAT), 2_500_000, true);
    for (long holderId = 1; holderId <= 20; holderId++) {
      for (long id = holderId; id <= 20; id++) {
        reserveKeys(id, readKeys(SEAT), SEAT);
      }
      reserveWithLongTimeout(21, longClaim);
      reserveKeys(22, readKeys(SEAT), SEAT);
      network.runFor(MILLISECONDS.toNanos(200));
      assertThat(writeKeys(holderId, SEAT)).isNull();
    }
    for (int pollCount = 0; pollCount < 5; pollCount++) {
      reserveKeys(22, readKeys(SEAT), SEAT);
      network.runFor(MILLISECONDS.toNanos(500));
    }

    assertThat(decisions).doesNotContainKey(22L);
    assertThat(writeKeys(21, SEAT)).isNull();
    assertThat(decisions.get(22L).status()).isEqualTo(Status.GRANTED);
  }

  @Test
  void refusesAtOnceIfQueueAndLongAttemptExceedLimitTogether() {
    for (long id = 1; id <= 500; id++) {
      reserveKeys(id, readKeys(SEAT), SEAT);
    }
    for (long id = 1; id <= 20; id++) {
      network.runFor(MILLISECONDS.toNanos(10));
      writeKeys(id, SEAT);
    }
    reserveWithLongTimeout(501, new Claim(readKeys(SEAT), List.of(SEAT), 4_500_000, true));

    reserveKeys(502, readKeys(SEAT), SEAT);

    assertThat(decisions).containsKey(502L).doesNotContainKey(501L);
    assertThat(decisions.get(502L).status()).isEqualTo(Status.REFUSED);
  }

  /** An outage may have delayed the last attempt, so the next can be short. */
  @Test
  void dismissesLongAttemptThatHasNoTimeLeft() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    var claim = new Claim(readKeys(SEAT), List.of(SEAT), 4_500_000, true);

    environment.deliverMessage(
        gateway,
        new RelayedReserve(new ReserveRequest(0, Priority.NORMAL, 2, claim, 10_000, 5000)));
    network.runFor(MILLISECONDS.toNanos(40));

    assertThat(decisions.get(2L).status()).isEqualTo(Status.DISMISSED);
  }

  @Test
  void protectsCounter() {
    Key stock = Key.of("stock", "event").toCounterKey();
    reserveKeys(1, readKeys(stock), SEAT);

    var purchase = createCounterRecord(2, new CounterUpdate(stock, -1, 0));

    assertThat(submit(new Submission(purchase, false, Priority.NORMAL, Contention.NONE)))
        .isNotNull();
  }

  @Test
  void passesHigherPriorityAndResubmission() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    TransactionRecord write = createRecord(2, 0, ReadSet.EMPTY, SEAT);

    assertThat(submit(new Submission(write, false, Priority.HIGH, Contention.NONE))).isNull();
    assertThat(submit(new Submission(write, true, Priority.LOW, Contention.NONE))).isNull();
  }

  @Test
  void dismissesWaitersOfUnusedTurn() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    reserveKeys(2, readKeys(SEAT), SEAT);

    environment.deliverMessage(
        gateway, new RelayedRelease(new UnreserveRequest(0, 1, /* hasDeclined= */ true)));

    assertThat(decisions.get(2L).status()).isEqualTo(Status.DISMISSED);
    assertThat(writeKeys(0, SEAT)).isNull();
  }

  @Test
  void grantsNextTurnAfterHolderHasFailed() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    reserveKeys(2, readKeys(SEAT), SEAT);
    environment.deliverMessage(
        gateway, new RelayedRelease(new UnreserveRequest(0, 1, /* hasDeclined= */ false)));

    assertThat(decisions.get(2L).status()).isEqualTo(Status.GRANTED);
  }

  @Test
  void refusesNobodyForOneSlowTurn() {
    for (long id = 1; id <= 500; id++) {
      reserveKeys(id, readKeys(SEAT), SEAT);
    }
    for (long id = 1; id <= 20; id++) {
      network.runFor(MILLISECONDS.toNanos(id == 20 ? 200 : 10));
      assertThat(writeKeys(id, SEAT)).isNull();
    }
    reserveKeys(501, readKeys(SEAT), SEAT);

    assertThat(decisions).doesNotContainKey(501L);
  }

  @Test
  void refusesAtOnceIfFirstTurnsPredictTwiceTheLimit() {
    assertRefusalAfterTurns(/* turnMillis= */ 35);
  }

  @Test
  void refusesWriteWithoutReadsAtOnceIfQueueOutlastsItsDeadline() {
    queueUpdatesAndRunTurns(readKeys(SEAT), /* turnMillis= */ 35);

    reserveKeys(501, ReadSet.EMPTY, SEAT);

    assertThat(decisions).containsKey(501L);
    assertThat(decisions.get(501L).status()).isEqualTo(Status.REFUSED);
  }

  @Test
  void refusesReaderOfKeyAtOnceIfQueueOutlastsItsDeadline() {
    queueUpdatesAndRunTurns(readKeys(SEAT), /* turnMillis= */ 35);

    reserveKeys(501, readKeys(SEAT), Key.of("order", "501"));

    assertThat(decisions).containsKey(501L);
    assertThat(decisions.get(501L).status()).isEqualTo(Status.REFUSED);
  }

  /** In a lasting overload the queue stays at the limit for updates. */
  @Test
  void admitsWriteWithoutReadsThatHasTimeForFullQueue() {
    assertRefusalAfterTurns(/* turnMillis= */ 17);

    reserveKeys(502, ReadSet.EMPTY, SEAT);

    assertThat(decisions).doesNotContainKey(502L);
  }

  @Test
  void admitsWriteBesideRangeWithLongQueue() {
    Key otherSeat = Key.of("seat", "section", "zz");
    queueUpdatesAndRunTurns(readRange(SEAT, Key.of("seat", "section", "z")), /* turnMillis= */ 35);
    reserveKeys(501, readKeys(otherSeat), otherSeat);

    reserveKeys(502, ReadSet.EMPTY, otherSeat);

    assertThat(decisions).containsKey(501L).doesNotContainKey(502L);
  }

  private void assertRefusalAfterTurns(int turnMillis) {
    queueUpdatesAndRunTurns(readKeys(SEAT), turnMillis);

    reserveKeys(501, readKeys(SEAT), SEAT);

    assertThat(decisions.get(501L).status()).isEqualTo(Status.REFUSED);
  }

  /** Leaves 480 updates of {@link #SEAT} in the queue. */
  private void queueUpdatesAndRunTurns(ReadSet reads, int turnMillis) {
    for (long id = 1; id <= 500; id++) {
      reserveKeys(id, reads, SEAT);
    }
    for (long id = 1; id <= 20; id++) {
      network.runFor(MILLISECONDS.toNanos(turnMillis));
      writeKeys(id, SEAT);
    }
  }

  /** Up to the last arrival this is the execution of {@link #refusesNobodyIfTurnsBecomeFaster}. */
  @Test
  void refusesAtOnceIfTurnsStaySlow() {
    assertRefusalAfterTurns(/* turnMillis= */ 25);
  }

  @Test
  @ExpectedToFail(
      value = "hot-key-queue-refusals: the next turns count as slow as the last 16",
      withExceptions = AssertionError.class)
  void refusesNobodyIfTurnsBecomeFaster() {
    for (long id = 1; id <= 500; id++) {
      reserveKeys(id, readKeys(SEAT), SEAT);
    }
    for (long id = 1; id <= 500; id++) {
      network.runFor(MILLISECONDS.toNanos(id <= 20 ? 25 : 1));
      writeKeys(id, SEAT);
      if (id == 20) {
        reserveKeys(501, readKeys(SEAT), SEAT);
      }
    }

    assertThat(decisions.get(501L).status()).isEqualTo(Status.GRANTED);
  }

  @Test
  void grantsNoTurnToTransactionThatOnlyMetReservation() {
    var claim = new Claim(readKeys(SEAT), List.of(SEAT), 10_000, /* isStarving= */ false);

    reserveClaim(1, claim);

    assertThat(decisions.get(1L).status()).isEqualTo(Status.DISMISSED);
    assertThat(writeKeys(0, SEAT)).isNull();
  }

  @Test
  void letsTransactionThatOnlyMetReservationWaitForHolderAloneAndBlockNobody() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    reserveKeys(2, readKeys(SEAT), SEAT);
    List<Key> seats = List.of(SEAT, NEXT_SEAT);
    reserveClaim(3, new Claim(readKeys(SEAT, NEXT_SEAT), seats, 10_000, /* isStarving= */ false));
    reserveKeys(4, readKeys(NEXT_SEAT), NEXT_SEAT);
    assertThat(decisions).containsOnlyKeys(1L, 4L);

    assertThat(writeKeys(1, SEAT)).isNull();

    assertThat(decisions.get(2L).status()).isEqualTo(Status.GRANTED);
    assertThat(decisions.get(3L).status()).isEqualTo(Status.DISMISSED);
  }

  @Test
  void endsLeaseAndSkipsWaitersOfLostGateway() {
    reserveKeys(1, readKeys(SEAT), SEAT);
    reserveKeys(2, readKeys(SEAT), SEAT);
    environment.deliverDisconnect(gateway);
    network.runFor(MILLISECONDS.toNanos(250));
    assertThat(writeKeys(0, SEAT)).isNotNull();

    network.runFor(MILLISECONDS.toNanos(40));

    assertThat(writeKeys(0, SEAT)).isNull();
    assertThat(decisions).containsOnlyKeys(1L);
  }

  @Test
  void decidesEveryClaimOfRandomOverlaps() {
    var random = new SplittableRandom(1);
    Map<Long, Key> writesById = new HashMap<>();
    long nextId = 1;
    while (nextId <= 5000 || !decisions.isEmpty()) {
      if (nextId <= 5000 && (decisions.isEmpty() || random.nextInt(5) < 3)) {
        Key first = drawSeat(random);
        Key written = random.nextBoolean() ? first : drawSeat(random);
        ReadSet reads =
            switch (random.nextInt(3)) {
              case 0 -> ReadSet.EMPTY;
              case 1 -> readKeys(first, drawSeat(random));
              default -> readRange(first, drawSeat(random));
            };
        writesById.put(nextId, written);
        reserveClaim(nextId++, new Claim(reads, List.of(written), 10_000, random.nextBoolean()));
        continue;
      }
      long id = List.copyOf(decisions.keySet()).get(random.nextInt(decisions.size()));
      Key written = writesById.remove(id);
      if (decisions.remove(id).status() == Status.GRANTED
          && (random.nextInt(20) == 0 || writeKeys(id, written) != null)) {
        environment.deliverMessage(
            gateway, new RelayedRelease(new UnreserveRequest(0, id, random.nextBoolean())));
      }
    }

    assertThat(writesById).isEmpty();
    assertThat(network.getMetric("sequencer", "filter_queued_transactions")).isZero();
  }

  /** Each transaction also writes a key that it claims only after a refusal, and some are long. */
  @Test
  void passesEveryRecordOfRandomIncompleteClaims() {
    var random = new SplittableRandom(1);
    Map<Long, Claim> claimsById = new HashMap<>();
    long nextId = 1;
    while (nextId <= 5000 || !decisions.isEmpty()) {
      if (nextId <= 5000 && (decisions.isEmpty() || random.nextInt(5) < 2)) {
        int attemptMicros = random.nextInt(10) == 0 ? 3_000_000 : 10_000;
        var claim =
            new Claim(readKeys(drawSeat(random)), List.of(drawSeat(random)), attemptMicros, true);
        claimsById.put(nextId, claim);
        reserveClaim(nextId++, claim);
        continue;
      }
      long id = List.copyOf(decisions.keySet()).get(random.nextInt(decisions.size()));
      decisions.remove(id);
      Claim claim = claimsById.get(id);
      Outcome refusal =
          writeKeys(
              id, claim.writes().getFirst(), Key.of("seat", "section", Long.toString(id % 10)));
      if (refusal == null) {
        claimsById.remove(id);
      } else {
        long[] refusedHashes = {refusal.causeHash()};
        reserveClaim(id, new Claim(claim.reads(), claim.writes(), refusedHashes, 10_000, true));
      }
    }

    assertThat(claimsById).isEmpty();
    assertThat(network.getMetric("sequencer", "filter_queued_transactions")).isZero();
  }

  private static Key drawSeat(SplittableRandom random) {
    return Key.of("seat", "section", Integer.toString(random.nextInt(10)));
  }

  private void reserveKeys(long id, ReadSet reads, Key... writes) {
    reserveClaim(id, new Claim(reads, List.of(writes), 10_000, /* isStarving= */ true));
  }

  private void reserveClaim(long id, Claim claim) {
    environment.deliverMessage(
        gateway,
        new RelayedReserve(new ReserveRequest(0, Priority.NORMAL, id, claim, 10_000, 10_000)));
  }

  private void reserveWithLongTimeout(long id, Claim claim) {
    environment.deliverMessage(
        gateway,
        new RelayedReserve(new ReserveRequest(0, Priority.NORMAL, id, claim, 60_000, 60_000)));
  }

  private Outcome writeKeys(long reservationId, Key... keys) {
    return submit(
        new Submission(
            createRecord(1, lastOffset, ReadSet.EMPTY, keys),
            false,
            Priority.NORMAL,
            new Contention(reservationId, false)));
  }

  /** Returns the refusal, or null if the record got the next offset. */
  private Outcome submit(Submission submission) {
    byte[] input = FilterFormat.encodeInput(List.of(submission));
    Outcome refusal =
        FilterFormat.decodeRefusals(filter.filterRequest(lastOffset + 1, input).output(), 1)[0];
    lastOffset += refusal == null ? 1 : 0;
    return refusal;
  }
}
