package io.sealstore.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.bench.store.MemoryStore;
import io.sealstore.bench.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DriverTest implements Workload {
  private final List<Long> arrivalsNanos = new ArrayList<>();
  private final CompletableFuture<Visitor> limitReached = new CompletableFuture<>();
  private final CompletableFuture<Long> lateArrivalNanos = new CompletableFuture<>();

  @Override
  public void prepareData(Store store, Consumer<String> progress) {}

  @Override
  public void auditData(Store store, Violations violations) {}

  @Override
  public Visitor createVisitor(Session session) {
    return new Visitor() {
      @Override
      public void startVisit(long arrivalNanos) {
        arrivalsNanos.add(arrivalNanos);
        if (arrivalsNanos.size() == Driver.MAX_OPEN_VISITS) {
          limitReached.complete(this);
        } else if (arrivalsNanos.size() > Driver.MAX_OPEN_VISITS) {
          lateArrivalNanos.complete(arrivalNanos);
        }
      }
    };
  }

  @Test
  void startsVisitBeyondLimitWithItsScheduledArrival() {
    try (var store = new MemoryStore()) {
      Store.Connection connection = store.createConnection();
      Driver driver = createDriver(connection);

      driver.startVisits(/* visitsPerClientSecond= */ 1e9, System.nanoTime(), _ -> 1);
      Visitor visitor = limitReached.join();
      connection.getEventLoop().execute(() -> driver.finishVisit(visitor, System.nanoTime()));

      assertThat(lateArrivalNanos.join() - arrivalsNanos.get(Driver.MAX_OPEN_VISITS - 1))
          .isBetween(0L, 100L);
      var _ = driver.takeStatistics().join();
      assertThat(arrivalsNanos).hasSize(Driver.MAX_OPEN_VISITS + 1);
    }
  }

  @Test
  void startsLateArrivalsAtTheRateOfTheirScheduledTime() {
    try (var store = new MemoryStore()) {
      Store.Connection connection = store.createConnection();
      Driver driver = createDriver(connection);
      long startNanos = System.nanoTime() - SECONDS.toNanos(2);

      driver.startVisits(
          /* visitsPerClientSecond= */ 200, startNanos, second -> second == 0 ? 8 : 1);

      Map<Long, Long> countsBySecond =
          CompletableFuture.supplyAsync(
                  () ->
                      arrivalsNanos.stream()
                          .collect(
                              groupingBy(
                                  nanos -> NANOSECONDS.toSeconds(nanos - startNanos), counting())),
                  connection.getEventLoop())
              .join();
      assertThat(countsBySecond.get(0L)).isBetween(1400L, 1800L);
      assertThat(countsBySecond.get(1L)).isBetween(140L, 260L);
    }
  }

  private Driver createDriver(Store.Connection connection) {
    var driver =
        new Driver(
            connection.getEventLoop(),
            new SplittableRandom(1),
            new Violations(),
            System.nanoTime(),
            /* hotShare= */ 0);
    driver.addClient(this, connection.createClient());
    return driver;
  }
}
