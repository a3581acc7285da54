package io.sealstore.bench.onsale;

import io.sealstore.bench.Driver;
import io.sealstore.bench.Generator;
import io.sealstore.bench.RunIds;
import io.sealstore.bench.Session;
import io.sealstore.bench.Violations;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * An on-sale in which each commit starts ten read-only transactions of other clients: a lookup of
 * the booking, a scan of its section and eight lookups of random seats. They overlap the booking's
 * next transaction, and must see the acknowledged status or one requested since.
 */
public final class BrowseWorkload implements Workload.Divisible {
  private static final int SEAT_LOOKUPS_PER_COMMIT = 8;

  private final OnsaleWorkload onsale;
  private final Map<Driver, List<Session>> sessionsByDriver = new HashMap<>();

  public BrowseWorkload(double scale) {
    this.onsale = new OnsaleWorkload(scale);
  }

  @Override
  public void prepareData(Store store, Consumer<String> progress) {
    onsale.prepareData(store, progress);
  }

  @Override
  public void loadShare(Store store, Generator generator, Consumer<String> progress) {
    onsale.loadShare(store, generator, progress);
  }

  @Override
  public void prepareFollower(RunIds ids) {
    onsale.prepareFollower(ids);
  }

  @Override
  public Visitor createVisitor(Session session) {
    Driver driver = session.getDriver();
    List<Session> sessions = sessionsByDriver.computeIfAbsent(driver, _ -> new ArrayList<>());
    sessions.add(session);
    return new Browser(session, sessions);
  }

  @Override
  public void auditData(Store store, Violations violations) {
    onsale.auditData(store, violations);
  }

  @Override
  public byte[] encodeAcknowledgements() {
    return onsale.encodeAcknowledgements();
  }

  @Override
  public void addAcknowledgements(byte[] acknowledgements) {
    onsale.addAcknowledgements(acknowledgements);
  }

  private final class Browser implements Visitor {
    private final Session session;
    private final Driver driver;
    private final Booker booker;
    private final List<Session> sessions;

    /** By hold id, the statuses that have been requested since the hold, in order. */
    private final Map<Long, List<Status>> histories = new HashMap<>();

    Browser(Session session, List<Session> sessions) {
      this.session = session;
      this.driver = session.getDriver();
      this.booker = onsale.getBooker(session);
      this.sessions = sessions;
    }

    @Override
    public void startVisit(long arrivalNanos) {
      booker.startBooking(session, driver.needsHotVisit(), arrivalNanos, new Visit());
    }

    private Session drawSession() {
      return sessions.get(driver.getRandom().nextInt(sessions.size()));
    }

    /** Ends after the booking's transactions and the lookups that they started. */
    private final class Visit implements Booker.Listener {
      private int openPartCount = 1;

      @Override
      public void handleRequest(Booking booking, Status status) {
        List<Status> history = histories.get(booking.holdId());
        if (history != null) {
          history.add(status);
        }
      }

      @Override
      public void handleCommit(Booking booking, Status status, long nowNanos) {
        List<Status> history =
            histories.computeIfAbsent(booking.holdId(), _ -> new ArrayList<>(List.of(status)));
        if (status == Status.FREE) {
          histories.remove(booking.holdId());
        }
        Stadium stadium = onsale.getStadium();
        var expected = new Lookup.ExpectedBooking(booking, history, history.size() - 1);
        startLookup(new Lookup.OfBooking(drawSession(), stadium, expected), nowNanos);
        startLookup(new Lookup.OfSection(drawSession(), stadium, expected), nowNanos);
        for (int count = 0; count < SEAT_LOOKUPS_PER_COMMIT; count++) {
          startLookup(new Lookup.OfSeats(drawSession(), stadium), nowNanos);
        }
      }

      @Override
      public void handleEnd(long nowNanos) {
        if (--openPartCount == 0) {
          driver.finishVisit(Browser.this, nowNanos);
        }
      }

      private void startLookup(Lookup lookup, long nowNanos) {
        openPartCount++;
        lookup.startLookup(nowNanos, this::handleEnd);
      }
    }
  }
}
