package io.sealstore.bench.onsale;

import static java.util.Objects.requireNonNull;

import io.sealstore.bench.RunIds;
import io.sealstore.bench.Session;
import io.sealstore.bench.Violations;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Booking servers that hold, pay for, release and refund stadium seats. */
public final class OnsaleWorkload implements Workload.Divisible {

  private final Stadium stadium;
  private final List<Booker> bookers = new ArrayList<>();

  private int loadedEventCount;
  private @Nullable RunIds holdIds;

  public OnsaleWorkload(double scale) {
    this.stadium = new Stadium(Stadium.getEventCount(scale));
  }

  Stadium getStadium() {
    return stadium;
  }

  @Override
  public void prepareData(Store store, Consumer<String> progress) {
    var data = new OnsaleData(store, stadium);
    loadedEventCount = data.loadEvents(progress);
    holdIds = new RunIds(new BlockingOperations(store));
    data.releaseHotSeats();
  }

  @Override
  public Booker createVisitor(Session session) {
    bookers.add(
        new Booker(stadium, session, requireNonNull(holdIds).getIdSupplier(session.getDriver())));
    return bookers.getLast();
  }

  @Override
  public void auditData(Store store, Violations violations) {
    createAudit(violations).auditStore(store);
  }

  @Override
  public void auditAcknowledgements(Store store, Violations violations) {
    createAudit(violations).auditHolds(store);
  }

  private OnsaleAudit createAudit(Violations violations) {
    List<Booker.Expectation> expectations =
        bookers.stream().flatMap(booker -> booker.listExpectations().stream()).toList();
    return new OnsaleAudit(loadedEventCount, requireNonNull(holdIds), expectations, violations);
  }
}
