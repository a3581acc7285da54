package io.sealstore.bench.onsale;

import io.sealstore.Key;
import io.sealstore.bench.Driver;
import io.sealstore.bench.LatencyClass;
import io.sealstore.bench.Step;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One booking server. It remembers what it was told, which the audit compares with the store. */
final class Booker implements Workload.Visitor {
  private static final double HOT_SHARE = 0.3;
  private static final double PAY_PROBABILITY = 0.7;
  private static final int MAX_PAID_BOOKINGS = 8;

  /** The statuses that a booking may have at the end of the run. */
  record Expectation(long holdId, Set<Status> statuses) {}

  private final Stadium stadium;
  private final Driver driver;
  private final Store.Client client;
  private final LongSupplier holdIds;
  private final Queue<Booking> paidBookings = new ArrayDeque<>();
  private final List<Expectation> uncertainBookings = new ArrayList<>();

  Booker(Stadium stadium, Driver driver, Store.Client client, LongSupplier holdIds) {
    this.stadium = stadium;
    this.driver = driver;
    this.client = client;
    this.holdIds = holdIds;
  }

  @Override
  public void startVisit(long arrivalNanos) {
    boolean isHot = driver.isHotShareBelow(HOT_SHARE);
    int[] seats =
        isHot
            ? stadium.drawHotSeats(driver.getRandom())
            : stadium.drawColdSeats(driver.getRandom());
    var booking = new Booking(holdIds.getAsLong(), seats);
    new Transition(booking, Status.FREE, Status.HELD, isHot).startStep(arrivalNanos);
  }

  /** Returns the bookings that may exist once all visits have ended. */
  List<Expectation> listExpectations() {
    List<Expectation> expectations = new ArrayList<>(uncertainBookings);
    paidBookings.forEach(
        booking -> expectations.add(new Expectation(booking.holdId(), Set.of(Status.PAID))));
    return expectations;
  }

  /** A hold, a payment, a release or a refund. */
  private final class Transition extends Step {
    private final Booking booking;
    private final Status from;
    private final Status to;
    private final boolean isHot;
    private final List<Key> keys;

    Transition(Booking booking, Status from, Status to, boolean isHot) {
      super(driver, client, isHot ? LatencyClass.HOT : LatencyClass.COLD);
      this.booking = booking;
      this.from = from;
      this.to = to;
      this.isHot = isHot;
      this.keys = booking.listKeys(stadium, from);
    }

    @Override
    public List<Key> getReadKeys() {
      return keys;
    }

    @Override
    public boolean isUrgent() {
      return from != Status.FREE;
    }

    @Override
    public void decide(List<Optional<byte[]>> values, Store.Writes writes) {
      if (booking.isInStatus(from, values)) {
        booking.writeStatus(from, to, keys, writes, driver.getRandom());
      } else if (from != Status.FREE || !belongToOthers(values)) {
        driver.reportViolation(
            "holdId=%x was acknowledged as %s, but its records differ"
                .formatted(booking.holdId(), from));
      }
    }

    @Override
    protected void finishStep(Result result, long nowNanos) {
      if (result == Result.UNKNOWN) {
        uncertainBookings.add(new Expectation(booking.holdId(), Set.of(from, to)));
      }
      Transition next = result == Result.COMMITTED ? chooseNextStep() : null;
      if (next == null) {
        driver.finishVisit(Booker.this, nowNanos);
      } else {
        next.startStep(nowNanos);
      }
    }

    private @Nullable Transition chooseNextStep() {
      if (to == Status.HELD) {
        boolean pays = !isHot && driver.getRandom().nextDouble() < PAY_PROBABILITY;
        return new Transition(booking, to, pays ? Status.PAID : Status.FREE, isHot);
      }
      if (to == Status.PAID) {
        paidBookings.add(booking);
        if (paidBookings.size() > MAX_PAID_BOOKINGS) {
          return new Transition(paidBookings.remove(), Status.PAID, Status.FREE, false);
        }
      }
      return null;
    }

    /** A hold is declined only for seats that exist and that it has not taken itself. */
    private boolean belongToOthers(List<Optional<byte[]>> seatValues) {
      for (Optional<byte[]> value : seatValues) {
        if (value.isEmpty() || SeatValue.decode(value.get()).holdId() == booking.holdId()) {
          return false;
        }
      }
      return true;
    }
  }
}
