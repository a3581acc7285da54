package io.sealstore.simulator;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The shape {@code long-attempts}, timed per writer. No write of the key can commit during an
 * attempt that commits, so only that time is exempt from the limit.
 */
class LongAttemptScenarioTest {
  private static final Key KEY = Key.of("hot", "key");
  private static final long ATTEMPT_NANOS = MILLISECONDS.toNanos(2500);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(40);

  private record Interval(long startNanos, long endNanos) {}

  @AutoClose
  private final SimulatedCluster cluster =
      ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 500);

  private final AsyncSealstoreClient slowClient = cluster.connectClient().getApi();
  private final AsyncSealstoreClient writerClient = cluster.connectClient().getApi();
  private final List<Interval> committedAttempts = new ArrayList<>();

  /** In the order of their commits. */
  private final List<Interval> writes = new ArrayList<>();

  private long attemptStartNanos;

  @Test
  void delaysWriterOnlyForAttemptThatCommitsAndForEarlierWriters() {
    repeatSlowTransaction();
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int index = 0; index < 14 * 20; index++) {
      results.add(startWrite());
      cluster.runFor(Duration.ofMillis(50));
    }
    results.forEach(cluster::waitForResult);

    assertThat(committedAttempts).hasSizeGreaterThan(1);
    Interval previous = new Interval(0, 0);
    for (Interval write : writes) {
      // A writer that is overtaken gets no allowance for it.
      long turnNanos =
          previous.startNanos() < write.startNanos()
              ? Math.max(write.startNanos(), previous.endNanos())
              : write.startNanos();
      assertThat(write.endNanos() - turnNanos - sumOverlapNanos(turnNanos, write.endNanos()))
          .as("delayNanos of write=%s", write)
          .isLessThan(MAX_DELAY_NANOS);
      previous = write;
    }
  }

  private long sumOverlapNanos(long startNanos, long endNanos) {
    return committedAttempts.stream()
        .mapToLong(attempt ->
            Math.min(endNanos, attempt.endNanos()) - Math.max(startNanos, attempt.startNanos()))
        .filter(overlapNanos -> overlapNanos > 0)
        .sum();
  }

  private CompletableFuture<?> startWrite() {
    long startNanos = getNanoTime();
    return writerClient
        .runTransaction(LongAttemptScenarioTest::updateKey)
        .thenRun(() -> writes.add(new Interval(startNanos, getNanoTime())));
  }

  private void repeatSlowTransaction() {
    var _ =
        slowClient
            .runTransaction(
                DEFAULT.withTimeout(Duration.ofSeconds(20)),
                transaction -> updateKey(transaction).thenCompose(_ -> startComputation()))
            .thenRun(() -> {
              committedAttempts.add(
                  new Interval(attemptStartNanos, attemptStartNanos + ATTEMPT_NANOS));
              repeatSlowTransaction();
            });
  }

  private CompletableFuture<Void> startComputation() {
    attemptStartNanos = getNanoTime();
    var end = new CompletableFuture<Void>();
    cluster.getSimulation().schedule(ATTEMPT_NANOS, () -> end.complete(null));
    return end;
  }

  private static CompletableFuture<Void> updateKey(AsyncTransaction transaction) {
    return transaction.get(KEY).thenRun(() -> transaction.put(KEY, new byte[1]));
  }

  private long getNanoTime() {
    return cluster.getSimulation().getNanoTime();
  }
}
