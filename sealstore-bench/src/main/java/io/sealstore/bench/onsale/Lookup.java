package io.sealstore.bench.onsale;

import io.sealstore.Key;
import io.sealstore.bench.Driver;
import io.sealstore.bench.LatencyClass;
import io.sealstore.bench.Session;
import io.sealstore.bench.Step;
import io.sealstore.bench.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** A read-only transaction that checks its snapshot. */
abstract class Lookup extends Step {
  /** A booking whose status was {@code history.get(acknowledgedIndex)} before the lookup began. */
  record ExpectedBooking(Booking booking, List<Status> history, int acknowledgedIndex) {
    /** Reports a violation unless the snapshot shows one of the statuses that it may show. */
    void checkStatus(Driver driver, Predicate<Status> isShown) {
      List<Status> statuses = history.subList(acknowledgedIndex, history.size());
      if (statuses.stream().noneMatch(isShown)) {
        driver.reportViolation(
            "a snapshot of holdId=%x is stale or inconsistent: expected one of %s"
                .formatted(booking.holdId(), statuses));
      }
    }
  }

  final Driver driver;
  private LongConsumer onEnd = _ -> {};

  private Lookup(Session session) {
    super(session, LatencyClass.READ_ONLY);
    this.driver = session.getDriver();
  }

  void startLookup(long scheduledNanos, LongConsumer endHandler) {
    onEnd = endHandler;
    startStep(scheduledNanos);
  }

  @Override
  protected void submitOperation(Store.Client client) {
    client.runReadOnly(this);
  }

  @Override
  protected final void finishStep(Store.Result result, long nowNanos) {
    onEnd.accept(nowNanos);
  }

  /** Checks what holds for {@code seat} in every snapshot. */
  void checkSeat(int seat, Optional<byte[]> value) {
    SeatValue actual = value.map(SeatValue::decode).orElse(null);
    if (actual == null
        || actual.seat() != seat
        || (actual.status() == Status.FREE) != (actual.holdId() == 0)
        || OnsaleData.isInitiallyPaid(seat)
            != (actual.holdId() == OnsaleData.getInitialHoldId(seat))) {
      driver.reportViolation("a snapshot shows " + actual + " for seat=" + seat);
    }
  }

  /** Reads the seats that a cold visit would try to hold. */
  static final class OfSeats extends Lookup {
    private final int[] seats;
    private final List<Key> keys = new ArrayList<>();

    OfSeats(Session session, Stadium stadium) {
      super(session);
      this.seats = stadium.drawColdSeats(driver.getRandom());
      for (int seat : seats) {
        keys.add(stadium.getSeatKey(seat));
      }
    }

    @Override
    public List<Key> getReadKeys() {
      return keys;
    }

    @Override
    protected void runAttempt(List<Optional<byte[]>> values, Store.Writes writes) {
      for (int index = 0; index < seats.length; index++) {
        checkSeat(seats[index], values.get(index));
      }
    }
  }

  /** Reads a booking's seats, hold and payment, which lie in different partitions. */
  static final class OfBooking extends Lookup {
    private final ExpectedBooking expected;
    private final List<Key> keys;

    OfBooking(Session session, Stadium stadium, ExpectedBooking expected) {
      super(session);
      this.expected = expected;
      this.keys = expected.booking().listKeys(stadium, Status.PAID);
    }

    @Override
    public List<Key> getReadKeys() {
      return keys;
    }

    @Override
    protected void runAttempt(List<Optional<byte[]>> values, Store.Writes writes) {
      expected.checkStatus(driver, status -> expected.booking().isShownInStatus(status, values));
    }
  }

  /** Scans the seat map of the section of a booking's first seat. */
  static final class OfSection extends Lookup {
    private final ExpectedBooking expected;
    private final int firstSeat;
    private final Key firstSeatKey;

    OfSection(Session session, Stadium stadium, ExpectedBooking expected) {
      super(session);
      int seat = expected.booking().seats()[0];
      this.expected = expected;
      this.firstSeat = seat - seat % Stadium.SEATS_PER_SECTION;
      this.firstSeatKey = stadium.getSeatKey(firstSeat);
    }

    @Override
    public List<Key> getReadKeys() {
      return List.of(firstSeatKey);
    }

    @Override
    protected void submitOperation(Store.Client client) {
      client.scanPartition(this);
    }

    @Override
    protected void runAttempt(List<Optional<byte[]>> values, Store.Writes writes) {
      if (values.size() != Stadium.SEATS_PER_SECTION) {
        driver.reportViolation(
            "the scan from seat=" + firstSeat + " has rowCount=" + values.size());
        return;
      }
      for (int index = 0; index < values.size(); index++) {
        checkSeat(firstSeat + index, values.get(index));
      }
      expected.checkStatus(driver, status -> showsSeatsInStatus(status, values));
    }

    private boolean showsSeatsInStatus(Status status, List<Optional<byte[]>> values) {
      Booking booking = expected.booking();
      for (int seat : booking.seats()) {
        int index = seat - firstSeat;
        if (index >= 0 && index < values.size() && booking.getStatus(values.get(index)) != status) {
          return false;
        }
      }
      return true;
    }
  }
}
