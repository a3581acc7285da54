package io.sealstore.bench.onsale;

import io.sealstore.Key;
import io.sealstore.bench.Driver;
import io.sealstore.bench.LatencyClass;
import io.sealstore.bench.Session;
import io.sealstore.bench.Step;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The booking servers of one driver. They remember what they were told, which the audit compares
 * with the store.
 */
final class Booker {
  private static final double PAY_PROBABILITY = 0.7;
  private static final int MAX_PAID_BOOKINGS = 8;

  /** The statuses that a booking may have at the end of the run. */
  record Expectation(long holdId, Set<Status> statuses) {}

  /** Follows the transactions of one visit. */
  interface Listener {
    /** A transaction that moves {@code booking} to {@code status} is about to start. */
    default void handleRequest(Booking booking, Status status) {}

    default void handleCommit(Booking booking, Status status, long nowNanos) {}

    void handleEnd(long nowNanos);
  }

  private final Stadium stadium;
  private final OnsaleForm form;
  private final Driver driver;
  private final LongSupplier holdIds;
  private final List<BookingQueue> paidBookingsByClient = new ArrayList<>();
  private final List<Expectation> uncertainBookings = new ArrayList<>();

  Booker(Stadium stadium, OnsaleForm form, Driver driver, LongSupplier holdIds) {
    this.form = form;
    this.stadium = stadium;
    this.driver = driver;
    this.holdIds = holdIds;
  }

  Workload.Visitor createVisitor(Session session) {
    return arrivalNanos -> startBooking(session, driver.needsHotVisit(), arrivalNanos, null);
  }

  /** Without a {@code listener}, the booking is a whole visit. */
  void startBooking(
      Session session, boolean isHot, long arrivalNanos, @Nullable Listener listener) {
    int[] seats =
        isHot
            ? stadium.drawHotSeats(driver.getRandom())
            : stadium.drawColdSeats(driver.getRandom());
    var booking = new Booking(holdIds.getAsLong(), seats);
    new Transition(
            session,
            booking,
            booking.listKeys(stadium, Status.FREE),
            Status.FREE,
            Status.HELD,
            isHot,
            listener)
        .startTransition(arrivalNanos);
  }

  /** Returns the bookings that may exist once all visits have ended. */
  List<Expectation> listExpectations() {
    List<Expectation> expectations = new ArrayList<>(uncertainBookings);
    for (BookingQueue paidBookings : paidBookingsByClient) {
      paidBookings.forEachHoldId(
          holdId -> expectations.add(new Expectation(holdId, Set.of(Status.PAID))));
    }
    return expectations;
  }

  private BookingQueue getPaidBookings(int clientIndex) {
    while (paidBookingsByClient.size() <= clientIndex) {
      paidBookingsByClient.add(new BookingQueue(MAX_PAID_BOOKINGS + 1));
    }
    return paidBookingsByClient.get(clientIndex);
  }

  /** The audit starts once every expiring hold has expired. */
  private Status getFinalStatus(Status status) {
    return status == Status.HELD && form.hasExpiringHolds() ? Status.FREE : status;
  }

  /** A hold, a payment, a release or a refund. */
  private final class Transition extends Step implements Workload.Visitor {
    private final Booking booking;
    private final Status from;
    private final Status to;
    private final boolean isHot;
    private final List<Key> keys;
    private final @Nullable Listener listener;

    /** {@link #keys} and, once a hold has been written, its key. */
    private List<Key> writtenKeys;

    // The hold was written between these two times, which are set only if it expires.
    private long holdAttemptNanos;
    private long holdCommitNanos;

    private boolean isLastAttemptLate;

    Transition(
        Session session,
        Booking booking,
        List<Key> keys,
        Status from,
        Status to,
        boolean isHot,
        @Nullable Listener listener) {
      super(session, isHot ? LatencyClass.HOT : LatencyClass.COLD);
      this.booking = booking;
      this.from = from;
      this.to = to;
      this.isHot = isHot;
      this.keys = keys;
      this.writtenKeys = keys;
      this.listener = listener;
    }

    void startTransition(long scheduledNanos) {
      if (listener != null) {
        listener.handleRequest(booking, to);
      }
      startStep(scheduledNanos);
    }

    @Override
    public void startVisit(long arrivalNanos) {
      startBooking(this, driver.needsHotVisit(), arrivalNanos, null);
    }

    @Override
    public List<Key> getReadKeys() {
      return keys;
    }

    @Override
    public List<byte[]> listExpectedPrefixes() {
      return booking.listValuePrefixes(from);
    }

    @Override
    public boolean isUrgent() {
      return from != Status.FREE;
    }

    @Override
    protected void submitOperation(Store.Client client) {
      if (isIdempotent()) {
        new IdempotentPayment(booking.holdId(), this, client, driver).startPayment();
      } else {
        client.runOperation(this);
      }
    }

    @Override
    protected void runAttempt(List<Optional<byte[]>> values, Store.Writes writes) {
      if (form.hasExpiringHolds() && from == Status.FREE) {
        holdAttemptNanos = System.nanoTime();
        changeStatus(
            booking.fillAbsentSeats(values), new ExpiringWrites(writes, form.holdLifetime()));
      } else if (!(form.hasExpiringHolds() && from == Status.HELD && checkExpiry(values))) {
        changeStatus(values, writes);
      }
    }

    private void changeStatus(List<Optional<byte[]>> values, Store.Writes writes) {
      if (booking.isInStatus(from, values)) {
        writtenKeys = from == Status.FREE ? booking.addHoldKey(keys) : keys;
        booking.writeStatus(to, writtenKeys, writes, driver.getRandom());
      } else if (!(from == Status.FREE ? belongToOthers(values) : isPaidByOtherCopy(values))) {
        driver.reportViolation(
            "holdId=%x was acknowledged as %s, but its records differ"
                .formatted(booking.holdId(), from));
      }
    }

    /** Returns whether the hold has expired, and reports a violation if its age says otherwise. */
    private boolean checkExpiry(List<Optional<byte[]>> values) {
      boolean isExpired = values.getLast().isEmpty();
      long nowNanos = System.nanoTime();
      if (isExpired && nowNanos - holdAttemptNanos < form.holdLifetime().toNanos()) {
        driver.reportViolation("holdId=%x has expired early".formatted(booking.holdId()));
      }
      isLastAttemptLate =
          nowNanos - holdCommitNanos > form.getMaxHoldAge().toNanos()
              && booking.isInStatus(Status.HELD, values);
      return isExpired;
    }

    private boolean isPaidByOtherCopy(List<Optional<byte[]>> values) {
      return isIdempotent() && booking.isInStatus(Status.PAID, values);
    }

    private boolean isIdempotent() {
      return to == Status.PAID && form.hasIdempotentPayments();
    }

    @Override
    protected void finishStep(Result result, long nowNanos) {
      if (result == Result.UNKNOWN) {
        uncertainBookings.add(
            new Expectation(
                booking.holdId(), EnumSet.of(getFinalStatus(from), getFinalStatus(to))));
      } else if (result == Result.COMMITTED) {
        if (isLastAttemptLate) {
          driver.reportViolation(
              "holdId=%x became %s after its expiry".formatted(booking.holdId(), to));
        }
        if (listener != null) {
          listener.handleCommit(booking, to, nowNanos);
        }
      }
      Transition next = result == Result.COMMITTED ? chooseNextStep() : null;
      if (next != null) {
        next.holdAttemptNanos = holdAttemptNanos;
        next.holdCommitNanos = nowNanos;
        next.startTransition(nowNanos);
      } else if (listener != null) {
        listener.handleEnd(nowNanos);
      } else {
        driver.finishVisit(this, nowNanos);
      }
    }

    private @Nullable Transition chooseNextStep() {
      if (to == Status.HELD) {
        boolean pays = !isHot && driver.getRandom().nextDouble() < PAY_PROBABILITY;
        boolean isAbandoned = !pays && !isHot && form.hasExpiringHolds();
        return isAbandoned
            ? null
            : new Transition(
                this, booking, writtenKeys, to, pays ? Status.PAID : Status.FREE, isHot, listener);
      }
      if (to == Status.PAID) {
        BookingQueue paidBookings = getPaidBookings(getClientIndex());
        paidBookings.addBooking(booking);
        if (paidBookings.getSize() > MAX_PAID_BOOKINGS) {
          Booking oldest = paidBookings.removeOldest();
          return new Transition(
              this,
              oldest,
              oldest.listKeys(stadium, Status.PAID),
              Status.PAID,
              Status.FREE,
              false,
              listener);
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
