package io.sealstore.bench.onsale;

import io.sealstore.Key;
import io.sealstore.bench.Driver;
import io.sealstore.bench.LatencyClass;
import io.sealstore.bench.Session;
import io.sealstore.bench.Step;
import io.sealstore.bench.Violations;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/** An on-sale in which every hot transaction writes: it increments one seat's waitlist count. */
public final class ContendedWorkload implements Workload {
  /** The count replaces padding in the value of a hot seat. */
  private static final int COUNT_INDEX = 16;

  private final OnsaleWorkload onsale;
  private final List<Key> hotSeatKeys;
  private final AtomicLongArray acknowledgedCounts = new AtomicLongArray(Stadium.HOT_SEAT_COUNT);
  private final AtomicLongArray unknownCounts = new AtomicLongArray(Stadium.HOT_SEAT_COUNT);

  public ContendedWorkload(double scale) {
    this.onsale = new OnsaleWorkload(scale);
    this.hotSeatKeys = onsale.getStadium().listHotSeatKeys();
  }

  @Override
  public void prepareData(Store store, Consumer<String> progress) {
    onsale.prepareData(store, progress);
    new BlockingOperations(store)
        .runTransaction(
            hotSeatKeys,
            (values, writes) -> {
              for (int seat = 0; seat < values.size(); seat++) {
                writes.put(hotSeatKeys.get(seat), replaceCount(values.get(seat).orElseThrow(), 0));
              }
            });
  }

  @Override
  public Visitor createVisitor(Session session) {
    return new Contender(session, onsale.getBooker(session));
  }

  @Override
  public void auditData(Store store, Violations violations) {
    onsale.auditData(store, violations);
    List<Optional<byte[]>> values = new BlockingOperations(store).readValues(hotSeatKeys);
    for (int seat = 0; seat < values.size(); seat++) {
      long count = values.get(seat).map(ContendedWorkload::decodeCount).orElse(0L);
      long acknowledgedCount = acknowledgedCounts.get(seat);
      if (count < acknowledgedCount || count > acknowledgedCount + unknownCounts.get(seat)) {
        violations.addViolation(
            "seat=%d has waitlistCount=%d after acknowledgedCount=%d and unknownCount=%d"
                .formatted(seat, count, acknowledgedCount, unknownCounts.get(seat)));
      }
    }
  }

  private static long decodeCount(byte[] value) {
    return ByteBuffer.wrap(value).getLong(COUNT_INDEX);
  }

  private static byte[] replaceCount(byte[] value, long count) {
    return ByteBuffer.wrap(value.clone()).putLong(COUNT_INDEX, count).array();
  }

  /** Joins a waitlist on a hot visit, and books seats on a cold one. */
  private final class Contender implements Visitor, Booker.Listener {
    private final Session session;
    private final Driver driver;
    private final Booker booker;

    Contender(Session session, Booker booker) {
      this.session = session;
      this.driver = session.getDriver();
      this.booker = booker;
    }

    @Override
    public void startVisit(long arrivalNanos) {
      if (driver.needsHotVisit()) {
        new Increment(this, driver.getRandom().nextInt(hotSeatKeys.size())).startStep(arrivalNanos);
      } else {
        booker.startBooking(session, /* isHot= */ false, arrivalNanos, this);
      }
    }

    @Override
    public void handleEnd(long nowNanos) {
      driver.finishVisit(this, nowNanos);
    }
  }

  private final class Increment extends Step {
    private final Contender contender;
    private final int seat;

    Increment(Contender contender, int seat) {
      super(contender.session, LatencyClass.HOT);
      this.contender = contender;
      this.seat = seat;
    }

    @Override
    public List<Key> getReadKeys() {
      return List.of(hotSeatKeys.get(seat));
    }

    @Override
    protected void runAttempt(List<Optional<byte[]>> values, Store.Writes writes) {
      byte[] value = values.getFirst().orElseThrow();
      writes.put(hotSeatKeys.get(seat), replaceCount(value, decodeCount(value) + 1));
    }

    @Override
    protected void finishStep(Result result, long nowNanos) {
      if (result == Result.COMMITTED) {
        acknowledgedCounts.incrementAndGet(seat);
      } else if (result == Result.UNKNOWN) {
        unknownCounts.incrementAndGet(seat);
      }
      contender.handleEnd(nowNanos);
    }
  }
}
