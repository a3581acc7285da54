package io.sealstore.bench.inventory;

import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.bench.LatencyClass;
import io.sealstore.bench.RunIds;
import io.sealstore.bench.Session;
import io.sealstore.bench.Step;
import io.sealstore.bench.Violations;
import io.sealstore.bench.Workload;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Purchases that decrement one bounded counter and insert a ticket. Each run has a new stock. */
public final class InventoryWorkload implements Workload {
  static final String TICKET_TABLE = "ticket";
  private static final long STOCK_AT_SCALE_1 = 30_000_000;
  private static final int TICKET_BYTES = 64;
  private static final byte[] NO_SORT_KEY = {};

  private final long stock;
  private final List<Buyer> buyers = new ArrayList<>();
  private final Set<Long> unknownTicketIds = ConcurrentHashMap.newKeySet();
  private @Nullable RunIds ticketIds;
  private volatile boolean isSoldOut;

  public InventoryWorkload(double scale) {
    this.stock = Math.max(1, Math.round(STOCK_AT_SCALE_1 * scale));
  }

  @Override
  public void prepareData(Store store, Consumer<String> progress) {
    var operations = new BlockingOperations(store);
    ticketIds = new RunIds(operations);
    Key stockKey = createStockKey();
    // The record makes the addition idempotent. The counter of the same name is independent of it.
    operations.runTransaction(
        List.of(stockKey),
        (values, writes) -> {
          if (values.getFirst().isEmpty()) {
            writes.put(stockKey, new byte[0]);
            writes.addToCounter(stockKey, stock, 0);
          }
        });
  }

  @Override
  public Visitor createVisitor(Session session) {
    buyers.add(new Buyer(session, requireNonNull(ticketIds).getIdSupplier(session.getDriver())));
    return buyers.getLast();
  }

  @Override
  public void auditData(Store store, Violations violations) {
    LongStream.Builder storedIds = LongStream.builder();
    store.scanTable(TICKET_TABLE, (_, value) -> storedIds.add(ByteBuffer.wrap(value).getLong()));
    long[] actualIds = storedIds.build().filter(requireNonNull(ticketIds)::containsId).toArray();
    long remainder = store.readCounter(createStockKey());
    if (remainder < 0 || remainder + actualIds.length != stock) {
      violations.addViolation(
          "stock=%d became remainder=%d and ticketCount=%d"
              .formatted(stock, remainder, actualIds.length));
    }
    if (isSoldOut && remainder > 0) {
      violations.addViolation("a purchase was declined although remainder=" + remainder);
    }
    long[] knownIds =
        Arrays.stream(actualIds).filter(id -> !unknownTicketIds.contains(id)).sorted().toArray();
    long[] expectedIds =
        buyers.stream().flatMapToLong(buyer -> buyer.acknowledgedIds.build()).sorted().toArray();
    if (!Arrays.equals(knownIds, expectedIds)) {
      violations.addViolation(
          "the ticketCount=%d tickets are not those of the acknowledgedCount=%d purchases"
              .formatted(knownIds.length, expectedIds.length));
    }
  }

  private Key createStockKey() {
    return Key.of("stock", "run-" + requireNonNull(ticketIds).getRunNumber());
  }

  private final class Buyer implements Visitor {
    private final Session session;
    private final LongSupplier ids;
    private final Key stockKey = createStockKey();
    private final LongStream.Builder acknowledgedIds = LongStream.builder();

    Buyer(Session session, LongSupplier ids) {
      this.session = session;
      this.ids = ids;
    }

    @Override
    public void startVisit(long arrivalNanos) {
      new Purchase(this, ids.getAsLong()).startStep(arrivalNanos);
    }
  }

  private final class Purchase extends Step {
    private final Buyer buyer;
    private final long ticketId;

    Purchase(Buyer buyer, long ticketId) {
      super(buyer.session, LatencyClass.HOT);
      this.buyer = buyer;
      this.ticketId = ticketId;
    }

    @Override
    public List<Key> getReadKeys() {
      return List.of();
    }

    @Override
    protected void runAttempt(List<Optional<byte[]>> values, Store.Writes writes) {
      byte[] value = new byte[TICKET_BYTES];
      buyer.session.getDriver().getRandom().nextBytes(value);
      ByteBuffer.wrap(value).putLong(ticketId);
      writes.addToCounter(buyer.stockKey, -1, 0);
      writes.put(Key.of(TICKET_TABLE, Arrays.copyOf(value, Long.BYTES), NO_SORT_KEY), value);
    }

    @Override
    protected void finishStep(Result result, long nowNanos) {
      switch (result) {
        case COMMITTED, DUPLICATE -> buyer.acknowledgedIds.add(ticketId);
        case UNKNOWN -> unknownTicketIds.add(ticketId);
        case DECLINED -> isSoldOut = true;
        case REJECTED, TIMED_OUT -> {}
      }
      buyer.session.getDriver().finishVisit(buyer, nowNanos);
    }
  }
}
