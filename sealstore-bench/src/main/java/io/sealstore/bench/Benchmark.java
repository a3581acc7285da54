package io.sealstore.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.Key;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.trace.LatencyBudget;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One generator's part in a run: load, connect, warm up, measure, drain and audit. */
public final class Benchmark {
  private static final long DRAIN_TIMEOUT_SECONDS = 120;

  private final Store store;
  private final Workload workload;
  private final BenchOptions options;
  private final Generator generator;
  private final Consumer<String> progress;
  private final Violations violations = new Violations();
  private final long originNanos = System.nanoTime();
  private final Map<ScheduledExecutorService, Driver> drivers = new LinkedHashMap<>();

  public Benchmark(
      Store store, Workload workload, BenchOptions options, Consumer<String> progress) {
    this(store, workload, options, Generator.ONLY, progress);
  }

  /** The counts and the rate in {@code options} are the totals of all generators. */
  public Benchmark(
      Store store,
      Workload workload,
      BenchOptions options,
      Generator generator,
      Consumer<String> progress) {
    if (generator.count() > options.connectionCount()) {
      throw new IllegalArgumentException(
          "generators=" + generator.count() + " is above connections=" + options.connectionCount());
    }
    if (generator.count() > 1 && !(workload instanceof Workload.Divisible)) {
      throw new IllegalArgumentException(
          "generators=" + generator.count() + " needs the workload onsale or browse");
    }
    this.store = store;
    this.workload = workload;
    this.options = options;
    this.generator = generator;
    this.progress = progress;
  }

  /** Returns the report of the whole run. Only the leader's has latency budgets. */
  public BenchReport runBenchmark() throws InterruptedException {
    var rendezvous = new Rendezvous(store, generator);
    prepareData(rendezvous);
    measureUsage();
    long connectMillis = connectClients();
    rendezvous.waitForStart();

    long warmUpStartNanos = System.nanoTime();
    double visitsPerClientSecond = options.visitsPerSecond() / options.clientCount();
    drivers
        .values()
        .forEach(driver ->
            driver.startVisits(visitsPerClientSecond, warmUpStartNanos, options::getRateFactor));
    observeSeconds("warm-up", warmUpStartNanos, options.warmUp());

    long startNanos = warmUpStartNanos + SECONDS.toNanos(options.warmUp().toSeconds());
    takeMinCommitCount();
    measureUsage();
    Supplier<List<LatencyBudget>> tracing = generator.isLeader() ? store.startTracing() : List::of;
    progress.accept("measurement started");
    List<byte[]> seconds = observeSeconds("run", startNanos, options.duration());
    long endNanos = System.nanoTime();
    long minCommitCount = takeMinCommitCount();
    Store.Usage usage = measureUsage();
    seconds.add(drainVisits().encode());

    List<LatencyBudget> budgets = tracing.get();
    auditData(rendezvous);
    var measurement =
        new Measurement(
            NANOSECONDS.toMillis(endNanos - startNanos),
            connectMillis,
            minCommitCount,
            usage,
            collectCommitMillis(startNanos, endNanos),
            seconds,
            violations.getDescriptions());
    return ReportMerger.mergeMeasurements(
        options, getForm(), exchangeMeasurements(rendezvous, measurement), budgets);
  }

  /** Returns the leader's measurement, and the sum of all others if there are any. */
  private List<Measurement> exchangeMeasurements(Rendezvous rendezvous, Measurement own)
      throws InterruptedException {
    if (generator.count() == 1) {
      return List.of(own);
    }
    rendezvous.publishData("result", own.encode());
    if (generator.isLeader()) {
      List<Measurement> followers =
          rendezvous.collectData("result").stream().map(Measurement::decode).toList();
      rendezvous.publishData("follower-results", Measurement.addAll(followers).encode());
    }
    return List.of(
        Measurement.decode(rendezvous.waitForData("result", 0)),
        Measurement.decode(rendezvous.waitForData("follower-results", 0)));
  }

  /** Returns once all generators have joined and the leader has prepared the data. */
  private void prepareData(Rendezvous rendezvous) throws InterruptedException {
    if (generator.count() > 1) {
      progress.accept("waiting for the other generators");
      rendezvous.joinRun(
          "%s, form=%s, generators=%d, %s"
              .formatted(
                  workload.getClass().getSimpleName(), getForm(), generator.count(), options));
      ((Workload.Divisible) workload).loadShare(store, generator, progress);
    }
    if (generator.isLeader()) {
      workload.prepareData(store, progress);
    }
    if (generator.count() > 1) {
      distributeRunNumbers(rendezvous);
    }
  }

  /** One transaction allocates for all followers, whose own would conflict with each other. */
  private void distributeRunNumbers(Rendezvous rendezvous) throws InterruptedException {
    if (generator.isLeader()) {
      int firstNumber =
          RunIds.allocateRunNumbers(new BlockingOperations(store), generator.count() - 1);
      rendezvous.publishData("first-run-number", BlockingOperations.encodeCount(firstNumber));
    } else {
      int firstNumber = ByteBuffer.wrap(rendezvous.waitForData("first-run-number", 0)).getInt();
      ((Workload.Divisible) workload)
          .prepareFollower(new RunIds(firstNumber + generator.index() - 1));
    }
  }

  /** Connects all clients at once, and returns the milliseconds until each has read a record. */
  private long connectClients() {
    long startNanos = System.nanoTime();
    var random = new SplittableRandom(options.seed() + ((long) generator.index() << Integer.SIZE));
    int connectionCount = generator.getShare(options.connectionCount());
    List<Store.Connection> connections = new ArrayList<>();
    List<CompletableFuture<?>> firstReads = new ArrayList<>();
    for (int index = 0; index < generator.getShare(options.clientCount()); index++) {
      if (index < connectionCount) {
        connections.add(store.createConnection());
      }
      Store.Connection connection = connections.get(index % connectionCount);
      Driver driver =
          drivers.computeIfAbsent(
              connection.getEventLoop(),
              eventLoop ->
                  new Driver(
                      eventLoop, random.split(), violations, originNanos, options.hotShare()));
      Store.Client client = connection.createClient();
      driver.addClient(workload, client);
      List<Key> keys = List.of(Key.of("bench", "client-" + index));
      firstReads.add(
          new BlockingOperations(connection, client).startTransaction(keys, (_, _) -> {}));
    }
    firstReads.forEach(CompletableFuture::join);
    long connectMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    progress.accept("connected in " + connectMillis + " ms");
    return connectMillis;
  }

  /** Returns the encoded statistics of each second. */
  private List<byte[]> observeSeconds(String phase, long startNanos, Duration duration)
      throws InterruptedException {
    List<byte[]> seconds = new ArrayList<>();
    for (int second = 1; second <= duration.toSeconds(); second++) {
      NANOSECONDS.sleep(startNanos + SECONDS.toNanos(second) - System.nanoTime());
      Statistics statistics = takeStatistics();
      seconds.add(statistics.encode());
      progress.accept(
          "%-7s %4d s %s"
              .formatted(phase, second, BenchReport.Second.summarize(statistics).formatText()));
    }
    return seconds;
  }

  private Store.Usage measureUsage() {
    return generator.isLeader() ? store.measureUsage() : new Store.Usage(0, 0);
  }

  /**
   * A follower publishes its acknowledgements after draining, so the leader audits a quiet store.
   */
  private void auditData(Rendezvous rendezvous) throws InterruptedException {
    progress.accept("auditing");
    if (workload instanceof Workload.Divisible divisible) {
      if (!generator.isLeader()) {
        rendezvous.publishData("acknowledgements", divisible.encodeAcknowledgements());
        return;
      }
      rendezvous.collectData("acknowledgements").forEach(divisible::addAcknowledgements);
    }
    workload.auditData(store, violations);
  }

  private Statistics takeStatistics() {
    var total = new Statistics();
    drivers.values().stream()
        .map(Driver::takeStatistics)
        .toList()
        .forEach(statistics -> total.addStatistics(statistics.join()));
    return total;
  }

  private long takeMinCommitCount() {
    return drivers.values().stream().map(Driver::takeMinCommitCount).toList().stream()
        .mapToLong(CompletableFuture::join)
        .min()
        .orElse(0);
  }

  private Statistics drainVisits() {
    try {
      CompletableFuture.allOf(
              drivers.values().stream().map(Driver::stopVisits).toArray(CompletableFuture[]::new))
          .orTimeout(DRAIN_TIMEOUT_SECONDS, SECONDS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new IllegalStateException(
            "visits were still open after timeoutSeconds=" + DRAIN_TIMEOUT_SECONDS, e);
      }
      throw e;
    }
    return takeStatistics();
  }

  private List<BitSet> collectCommitMillis(long startNanos, long endNanos) {
    int startMillis = (int) NANOSECONDS.toMillis(startNanos - originNanos);
    int endMillis = (int) NANOSECONDS.toMillis(endNanos - originNanos);
    return drivers.values().stream()
        .map(driver -> driver.copyCommitMillis().get(startMillis, endMillis))
        .toList();
  }

  private String getForm() {
    return (store.isOneRoundTrip() ? "one-round-trip" : "interactive") + workload.getFormSuffix();
  }
}
