package io.sealstore.bench.onsale;

import io.sealstore.Key;
import io.sealstore.bench.RunIds;
import io.sealstore.bench.Violations;
import io.sealstore.bench.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Checks every seat, hold and payment against each other and against what the clients were told.
 * Other applications' records in the same tables are skipped.
 */
final class OnsaleAudit {
  private final Stadium stadium;
  private final BitSet runNumbers;
  private final Violations violations;
  private final Map<Long, Set<Status>> unseenExpectations = new HashMap<>();

  /** By seat, the hold that lists it. */
  private final long[] holdIds;

  /** By seat, the fields of its record, which may arrive before its hold. */
  private final long[] seatHoldIds;

  private final Status[] seatStatuses;
  private final LongStream.Builder paymentIds = LongStream.builder();
  private final BitSet paidSeats = new BitSet();
  private final BitSet seenSeats = new BitSet();
  private final LongStream.Builder paidHoldIds = LongStream.builder();

  OnsaleAudit(
      int eventCount,
      BitSet runNumbers,
      List<Booker.Expectation> expectations,
      Violations violations) {
    this.stadium = new Stadium(eventCount);
    this.runNumbers = runNumbers;
    this.violations = violations;
    this.holdIds = new long[eventCount * Stadium.SEATS_PER_EVENT];
    this.seatHoldIds = new long[holdIds.length];
    this.seatStatuses = new Status[holdIds.length];
    expectations.forEach(
        expected -> unseenExpectations.put(expected.holdId(), expected.statuses()));
  }

  /** If {@code areAbsentSeatsFree}, a seat needs a record only while it is in a hold. */
  void auditStore(Store store, boolean areAbsentSeatsFree) {
    store.scanTables(
        List.of(Booking.HOLD_TABLE, Booking.PAYMENT_TABLE, Stadium.SEAT_TABLE), this::visitRecord);
    unseenExpectations.forEach(
        (holdId, statuses) -> checkExpectation(holdId, Status.FREE, statuses));
    checkPayments(paidHoldIds.build().sorted().toArray(), paymentIds.build().sorted().toArray());
    seenSeats.stream()
        .forEach(seat -> checkSeat(new SeatValue(seat, seatStatuses[seat], seatHoldIds[seat])));
    if (areAbsentSeatsFree) {
      IntStream.range(0, holdIds.length)
          .filter(seat -> !seenSeats.get(seat))
          .forEach(seat -> checkSeat(new SeatValue(seat, Status.FREE, 0)));
    } else if (seenSeats.nextClearBit(0) < holdIds.length) {
      violations.addViolation("seat=" + seenSeats.nextClearBit(0) + " is missing");
    }
  }

  private void visitRecord(Key key, byte[] value) {
    String table = key.getTable();
    if (table.equals(Stadium.SEAT_TABLE) && isOwnSeat(key, value)) {
      SeatValue seat = SeatValue.decode(value);
      seenSeats.set(seat.seat());
      seatStatuses[seat.seat()] = seat.status();
      seatHoldIds[seat.seat()] = seat.holdId();
    } else if (table.equals(Booking.HOLD_TABLE) && Booking.isBookingKey(key)) {
      checkHold(Booking.Hold.decode(value));
    } else if (table.equals(Booking.PAYMENT_TABLE) && Booking.isBookingKey(key)) {
      paymentIds.add(Booking.decodePayment(value));
    }
  }

  /** A seat of the workload whose value fails this test is reported as missing. */
  private boolean isOwnSeat(Key key, byte[] value) {
    int seat = value.length < SeatValue.FIELD_BYTES ? -1 : ByteBuffer.wrap(value).getInt();
    return seat >= 0 && seat < holdIds.length && key.equals(stadium.getSeatKey(seat));
  }

  private void checkHold(Booking.Hold hold) {
    long holdId = hold.booking().holdId();
    for (int seat : hold.booking().seats()) {
      if (holdIds[seat] != 0) {
        violations.addViolation(
            "seat=%d is in two holds, %x and %x".formatted(seat, holdIds[seat], holdId));
      }
      holdIds[seat] = holdId;
      paidSeats.set(seat, hold.status() == Status.PAID);
    }
    if (hold.status() == Status.PAID) {
      paidHoldIds.add(holdId);
    }
    if (runNumbers.get(RunIds.decodeRunNumber(holdId))) {
      Set<Status> statuses = unseenExpectations.remove(holdId);
      checkExpectation(holdId, hold.status(), statuses == null ? Set.of(Status.FREE) : statuses);
    }
  }

  private void checkExpectation(long holdId, Status actual, Set<Status> expected) {
    if (!expected.contains(actual)) {
      violations.addViolation(
          "holdId=%x is %s, but its client was told %s".formatted(holdId, actual, expected));
    }
  }

  private void checkPayments(long[] expectedIds, long[] actualIds) {
    int index = Arrays.mismatch(expectedIds, actualIds);
    if (index >= 0) {
      boolean isMissing =
          index < expectedIds.length
              && (index == actualIds.length || expectedIds[index] < actualIds[index]);
      violations.addViolation(
          isMissing
              ? "holdId=%x is paid but has no payment".formatted(expectedIds[index])
              : "holdId=%x has a payment but no paid hold".formatted(actualIds[index]));
    }
  }

  private void checkSeat(SeatValue actual) {
    int seat = actual.seat();
    Status status =
        holdIds[seat] == 0 ? Status.FREE : paidSeats.get(seat) ? Status.PAID : Status.HELD;
    var expected = new SeatValue(seat, status, holdIds[seat]);
    if (!actual.equals(expected)) {
      violations.addViolation("the seat record is " + actual + ", but the holds imply " + expected);
    }
    if (OnsaleData.isInitiallyPaid(seat) && actual.holdId() != OnsaleData.getInitialHoldId(seat)) {
      violations.addViolation("seat=" + seat + " has lost its initial booking");
    }
  }
}
