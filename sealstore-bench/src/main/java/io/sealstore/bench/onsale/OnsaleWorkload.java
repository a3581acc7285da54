package io.sealstore.bench.onsale;

import static java.util.Objects.requireNonNull;

import io.sealstore.bench.Driver;
import io.sealstore.bench.Generator;
import io.sealstore.bench.RunIds;
import io.sealstore.bench.Session;
import io.sealstore.bench.Violations;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Booking servers that hold, pay for, release and refund stadium seats. */
public final class OnsaleWorkload implements Workload.Divisible {

  private final Stadium stadium;
  private final OnsaleForm form;
  private final Map<Driver, Booker> bookers = new LinkedHashMap<>();

  /** The runs whose holds the audit compares with the expectations: one per generator. */
  private final BitSet runNumbers = new BitSet();

  private final List<Booker.Expectation> expectations = new ArrayList<>();

  private int loadedEventCount;
  private @Nullable RunIds holdIds;

  public OnsaleWorkload(double scale) {
    this(scale, OnsaleForm.PLAIN);
  }

  public OnsaleWorkload(double scale, OnsaleForm form) {
    this.form = form;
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
    if (form.hasExpiringHolds()) {
      new ExpiredSeats(store).markStore(form.getMaxHoldAge());
    } else {
      new ExpiredSeats(store).restoreSeatsIfMarked(loadedEventCount, progress);
    }
    data.releaseHotSeats();
  }

  @Override
  public String getFormSuffix() {
    return form.getLabelSuffix();
  }

  @Override
  public void loadShare(Store store, Generator generator, Consumer<String> progress) {
    new OnsaleData(store, stadium).loadShare(generator, progress);
  }

  @Override
  public void prepareFollower(RunIds ids) {
    holdIds = ids;
  }

  @Override
  public Visitor createVisitor(Session session) {
    return getBooker(session).createVisitor(session);
  }

  Booker getBooker(Session session) {
    return bookers.computeIfAbsent(
        session.getDriver(),
        driver -> new Booker(stadium, form, driver, requireNonNull(holdIds).getIdSupplier(driver)));
  }

  @Override
  public void auditData(Store store, Violations violations) {
    addAcknowledgements(encodeAcknowledgements());
    ExpiredSeats.waitForExpiry(form.getMaxHoldAge());
    new OnsaleAudit(loadedEventCount, runNumbers, expectations, violations)
        .auditStore(store, form.hasExpiringHolds());
  }

  /** Returns the run number, followed by each hold id with a bit mask of its statuses. */
  @Override
  public byte[] encodeAcknowledgements() {
    List<Booker.Expectation> own =
        bookers.values().stream().flatMap(booker -> booker.listExpectations().stream()).toList();
    var buffer = ByteBuffer.allocate(Integer.BYTES + own.size() * (Long.BYTES + 1));
    buffer.putInt(requireNonNull(holdIds).getRunNumber());
    for (Booker.Expectation expected : own) {
      int statusMask = expected.statuses().stream().mapToInt(status -> 1 << status.encode()).sum();
      buffer.putLong(expected.holdId()).put((byte) statusMask);
    }
    return buffer.array();
  }

  @Override
  public void addAcknowledgements(byte[] acknowledgements) {
    var buffer = ByteBuffer.wrap(acknowledgements);
    runNumbers.set(buffer.getInt());
    while (buffer.hasRemaining()) {
      long holdId = buffer.getLong();
      int statusMask = buffer.get();
      Set<Status> statuses = EnumSet.allOf(Status.class);
      statuses.removeIf(status -> (statusMask & 1 << status.encode()) == 0);
      expectations.add(new Booker.Expectation(holdId, statuses));
    }
  }
}
