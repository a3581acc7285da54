package io.sealstore.bench.contention;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** The shapes in which transactions increment one hot key. */
final class KeyShapes {
  private static final int UNCONTENDED_CALL_COUNT = 300;

  /** An attempt that read {@code number} had come this far at {@code nanos}. */
  private record Observation(long number, long nanos) {}

  private final ContentionRun run;
  private final Key hotKey;

  /** For each number that an increment replaced, when that increment requested its commit. */
  private final Map<Long, Long> commitNanosByNumber = new ConcurrentHashMap<>();

  private final List<Observation> aborts = new CopyOnWriteArrayList<>();

  KeyShapes(ContentionRun run) {
    this.run = run;
    this.hotKey = run.createKey("keys", "hot");
  }

  void startOverload(double slowShare) {
    var uncontended = run.drawClient();
    measureRate(uncontended); // Warms up this process.
    double rate = measureRate(uncontended);
    run.restartClock();
    Traffic alone = run.addTraffic("uncontended");
    Key ownKey = run.createKey("keys", "uncontended");
    run.addLoop(
        run.runClosedLoop(
            Integer.MAX_VALUE,
            () -> alone.runTransaction(uncontended, DEFAULT, tx -> run.addOne(tx, ownKey, 0))));
    TransactionOptions options = DEFAULT.withTimeout(Duration.ofSeconds(1));
    startIncrements("fast", 4 * rate * (1 - slowShare), options, 0);
    if (slowShare > 0) {
      startIncrements("slow", 4 * rate * slowShare, options, (long) Math.ceil(4000 / rate));
    }
  }

  void startSingleAttempts() {
    Traffic single = startIncrements("single", 100, DEFAULT.withMaxAttemptCount(1), 0);
    startIncrements("slow", 5, DEFAULT, 100);
    run.addAudit(() -> {
      for (Observation abort : aborts) {
        if (commitNanosByNumber.getOrDefault(abort.number(), Long.MAX_VALUE) > abort.nanos()) {
          single.countFailure("of these without a write");
        }
      }
    });
  }

  void startSlowScan() {
    startIncrements("in range", 30, DEFAULT, 0);
    Traffic scanner = run.addTraffic("scanner");
    ScanQuery query = ScanQuery.ofPartition(hotKey).withPrefix("hot");
    run.addLoop(
        run.runClosedLoop(
            Integer.MAX_VALUE,
            () ->
                scanner.runTransaction(
                    DEFAULT,
                    tx ->
                        tx.scan(query)
                            .thenCompose(_ -> run.addOne(tx, run.drawKey("reports"), 200)))));
    Traffic neighbors = run.addTraffic("out of range");
    run.startOpenLoop(
        200, () -> neighbors.runTransaction(DEFAULT, tx -> run.addOne(tx, run.drawKey("keys"), 0)));
  }

  /** After {@code maxWriteCount} attempts, the slow transaction returns without a write. */
  void startSlowIncrement(long thinkMillis, int maxWriteCount, Duration timeout) {
    startIncrements("writers", 20, DEFAULT, 0);
    Traffic slow = run.addTraffic("slow");
    run.addLoop(
        run.runClosedLoop(
            Integer.MAX_VALUE,
            () -> {
              var attemptCount = new AtomicInteger();
              return slow.runTransaction(
                  DEFAULT.withTimeout(timeout),
                  tx ->
                      attemptCount.incrementAndGet() <= maxWriteCount
                          ? run.addOne(tx, hotKey, thinkMillis)
                          : tx.get(hotKey).thenApply(ContentionRun::decodeNumber));
            }));
  }

  void startSharedKey(boolean isTracked) {
    Traffic writer = run.addTraffic("writer");
    run.startOpenLoop(
        10,
        () ->
            writer.runTransaction(
                DEFAULT,
                tx -> {
                  tx.put(hotKey, ContentionRun.encodeNumber(run.testbed.getNanoTime()));
                  return completedFuture(true);
                }));
    Traffic readers = run.addTraffic("readers");
    run.startOpenLoop(
        300,
        () ->
            readers.runTransaction(
                DEFAULT,
                tx ->
                    (isTracked ? tx : tx.getSnapshotView())
                        .get(hotKey)
                        .thenCompose(_ -> run.addOne(tx, run.drawKey("orders"), 200))));
  }

  private double measureRate(AsyncSealstoreClient client) {
    long startNanos = run.testbed.getNanoTime();
    for (int count = 0; count < UNCONTENDED_CALL_COUNT; count++) {
      run.testbed.waitForResult(client.runTransaction(tx -> run.addOne(tx, hotKey, 0)));
    }
    return UNCONTENDED_CALL_COUNT * 1e9 / (run.testbed.getNanoTime() - startNanos);
  }

  private Traffic startIncrements(
      String name, double callsPerSecond, TransactionOptions options, long thinkMillis) {
    Traffic traffic = run.addTraffic(name);
    run.startOpenLoop(callsPerSecond, () -> runIncrement(traffic, options, thinkMillis));
    return traffic;
  }

  private CompletableFuture<?> runIncrement(
      Traffic traffic, TransactionOptions options, long thinkMillis) {
    var lastRequest = new AtomicReference<Observation>();
    return traffic
        .runTransaction(
            options,
            tx ->
                run.addOne(tx, hotKey, thinkMillis)
                    .thenAccept(number ->
                        lastRequest.set(new Observation(number, run.testbed.getNanoTime()))))
        .thenAccept(isCommit -> {
          Observation request = lastRequest.get();
          if (request == null) {
            return;
          }
          if (isCommit && commitNanosByNumber.put(request.number(), request.nanos()) != null) {
            throw new IllegalStateException("two commits incremented number=" + request.number());
          }
          if (!isCommit && options.maxAttemptCount() == 1) {
            aborts.add(new Observation(request.number(), run.testbed.getNanoTime()));
          }
        });
  }
}
