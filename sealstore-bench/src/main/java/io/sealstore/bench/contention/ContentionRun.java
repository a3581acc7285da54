package io.sealstore.bench.contention;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.TransactionOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One run of a {@link Shape}, beside unrelated transactions on keys of their own. */
public final class ContentionRun {
  private static final int CLIENT_COUNT = 8;
  private static final int UNRELATED_CALLS_PER_SECOND = 200;

  final Testbed testbed;
  final double scale;
  private final List<AsyncSealstoreClient> clients;
  private final String partitionPrefix;
  private final List<Traffic> traffics = new ArrayList<>();
  private final List<CompletableFuture<?>> loops = new ArrayList<>();
  private final List<Runnable> audits = new ArrayList<>();
  private final Duration duration;
  private volatile long endNanos;

  private ContentionRun(Testbed testbed, Duration duration, double scale) {
    this.scale = scale;
    this.testbed = testbed;
    this.duration = duration;
    this.clients = Stream.generate(testbed::connectClient).limit(CLIENT_COUNT).toList();
    this.partitionPrefix = Long.toHexString(testbed.getRandom().nextLong()) + "-";
  }

  /** Runs {@code shape} at scale 1. */
  public static List<Traffic.Summary> runShape(Testbed testbed, Shape shape, Duration duration) {
    return runShape(testbed, shape, duration, /* scale= */ 1);
  }

  /**
   * Returns a summary for each kind of transaction. Throws if the data is wrong afterwards.
   *
   * @param scale multiplies the shape's rates and its number of bookers
   */
  public static List<Traffic.Summary> runShape(
      Testbed testbed, Shape shape, Duration duration, double scale) {
    var run = new ContentionRun(testbed, duration, scale);
    run.clients.forEach(client ->
        testbed.waitForResult(
            client.runTransaction(tx -> run.addOne(tx, run.drawKey("unrelated"), 0))));
    // The replies to a shape's requests would delay the others on their connection and thread.
    AsyncSealstoreClient unrelatedClient = testbed.connectClient();
    testbed.waitForResult(
        unrelatedClient.runTransaction(tx -> run.addOne(tx, run.drawKey("unrelated"), 0)));
    run.restartClock();
    shape.startTraffic(run);
    Traffic unrelated = run.addTraffic("unrelated");
    run.startOpenLoop(
        UNRELATED_CALLS_PER_SECOND / scale,
        () ->
            unrelated.runTransaction(
                unrelatedClient,
                TransactionOptions.DEFAULT,
                tx -> run.addOne(tx, run.drawKey("unrelated"), 0)));
    run.loops.forEach(testbed::waitForResult);
    run.audits.forEach(Runnable::run);
    return run.traffics.stream()
        .map(traffic -> traffic.createSummary(duration.toMillis() / 1e3))
        .toList();
  }

  static long decodeNumber(Optional<byte[]> value) {
    return value.map(bytes -> ByteBuffer.wrap(bytes).getLong()).orElse(0L);
  }

  static byte[] encodeNumber(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  /** The run lasts its duration from now. */
  void restartClock() {
    endNanos = testbed.getNanoTime() + duration.toNanos();
  }

  boolean isRunning() {
    return testbed.getNanoTime() - endNanos < 0;
  }

  Traffic addTraffic(String name) {
    traffics.add(new Traffic(name, this));
    return traffics.getLast();
  }

  void addAudit(Runnable audit) {
    audits.add(audit);
  }

  AsyncSealstoreClient drawClient() {
    return clients.get(testbed.getRandom().nextInt(clients.size()));
  }

  Key createKey(String partition, String sortKey) {
    return Key.of("contention", partitionPrefix + partition, sortKey);
  }

  /** Returns a new key in {@code partition}, whose sort key starts with "other". */
  Key drawKey(String partition) {
    return createKey(partition, "other-" + testbed.getRandom().nextLong());
  }

  /** Increments {@code key} after {@code thinkMillis}, and returns the number that it read. */
  CompletableFuture<Long> addOne(AsyncTransaction transaction, Key key, long thinkMillis) {
    return transaction
        .get(key)
        .thenCompose(value -> delayValue(decodeNumber(value), thinkMillis))
        .thenApply(number -> {
          transaction.put(key, encodeNumber(number + 1));
          return number;
        });
  }

  <T> CompletableFuture<T> delayValue(T value, long millis) {
    if (millis == 0) {
      return completedFuture(value);
    }
    var result = new CompletableFuture<T>();
    testbed.schedule(MILLISECONDS.toNanos(millis), () -> result.complete(value));
    return result;
  }

  /** Starts calls at random times until the run ends. The rate is that at scale 1. */
  void startOpenLoop(double callsPerSecond, Supplier<CompletableFuture<?>> call) {
    var result = new CompletableFuture<List<CompletableFuture<?>>>();
    scheduleCall(testbed.getNanoTime(), scale * callsPerSecond, call, new ArrayList<>(), result);
    addLoop(
        result.thenCompose(
            calls -> CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))));
  }

  /** Starts each call after the previous one, until the run ends or after {@code maxCallCount}. */
  CompletableFuture<?> runClosedLoop(int maxCallCount, Supplier<CompletableFuture<?>> call) {
    var result = new CompletableFuture<Boolean>();
    repeatCall(maxCallCount, call, result);
    return result;
  }

  void addLoop(CompletableFuture<?> loop) {
    loops.add(loop);
  }

  private void repeatCall(
      int remainingCount, Supplier<CompletableFuture<?>> call, CompletableFuture<Boolean> result) {
    if (remainingCount == 0 || !isRunning()) {
      result.complete(true);
      return;
    }
    var _ =
        call.get()
            .whenComplete((_, error) -> {
              if (error == null) {
                repeatCall(remainingCount - 1, call, result);
              } else {
                result.completeExceptionally(error);
              }
            });
  }

  private void scheduleCall(
      long previousNanos,
      double callsPerSecond,
      Supplier<CompletableFuture<?>> call,
      List<CompletableFuture<?>> calls,
      CompletableFuture<List<CompletableFuture<?>>> result) {
    long dueNanos =
        previousNanos + (long) (testbed.getRandom().nextExponential() * 1e9 / callsPerSecond);
    if (dueNanos - endNanos >= 0) {
      result.complete(calls);
      return;
    }
    testbed.schedule(
        Math.max(0, dueNanos - testbed.getNanoTime()),
        () -> {
          calls.add(call.get());
          scheduleCall(dueNanos, callsPerSecond, call, calls, result);
        });
  }
}
