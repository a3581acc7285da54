package io.sealstore.bench.onsale;

import io.sealstore.bench.Driver;
import io.sealstore.bench.Violations;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Booking servers that hold, pay for, release and refund stadium seats. */
public final class OnsaleWorkload implements Workload {
  /** A hold id is a run number, a driver index and a sequence. The initial holds are of run 0. */
  private static final int RUN_SHIFT = 46;

  private static final int DRIVER_SHIFT = 36;

  private final Stadium stadium;
  private final List<Booker> bookers = new ArrayList<>();
  private final Map<Driver, AtomicLong> lastHoldIds = new HashMap<>();
  private int loadedEventCount;
  private int runNumber;

  public OnsaleWorkload(double scale) {
    this.stadium = new Stadium(Stadium.getEventCount(scale));
  }

  static int getRunNumber(long holdId) {
    return (int) (holdId >>> RUN_SHIFT);
  }

  @Override
  public void prepareData(Store store, Consumer<String> progress) {
    var data = new OnsaleData(store, stadium);
    loadedEventCount = data.loadEvents(progress);
    runNumber = data.allocateRunNumber();
    data.releaseHotSeats();
  }

  @Override
  public Visitor createVisitor(Driver driver, Store.Client client) {
    long firstHoldId = (long) runNumber << RUN_SHIFT | (long) lastHoldIds.size() << DRIVER_SHIFT;
    AtomicLong lastHoldId = lastHoldIds.computeIfAbsent(driver, _ -> new AtomicLong(firstHoldId));
    bookers.add(new Booker(stadium, driver, client, lastHoldId::incrementAndGet));
    return bookers.getLast();
  }

  @Override
  public void auditData(Store store, Violations violations) {
    List<Booker.Expectation> expectations =
        bookers.stream().flatMap(booker -> booker.listExpectations().stream()).toList();
    new OnsaleAudit(loadedEventCount, runNumber, expectations, violations).auditStore(store);
  }
}
