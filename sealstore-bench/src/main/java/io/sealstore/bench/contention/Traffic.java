package io.sealstore.bench.contention;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Runs and times the transactions of one kind. */
public final class Traffic {
  /**
   * The latencies are those of the transactions that succeeded, with or without a write.
   *
   * @param commitsPerSecond counts the commits that ended within the run's duration
   */
  public record Summary(
      String name,
      long successCount,
      double commitsPerSecond,
      double p50Millis,
      double p99Millis,
      double maxMillis,
      double meanAttemptCount,
      long maxAttemptCount,
      Map<String, Integer> failureCounts,
      double failureP50Millis) {
    public String formatText() {
      return String.format(
          Locale.ROOT,
          "%-12s %6d succeeded %7.1f commits/s  p50 %6.1f  p99 %6.1f  max %6.1f ms  attempts %5.2f,"
              + " max %3d%s",
          name,
          successCount,
          commitsPerSecond,
          p50Millis,
          p99Millis,
          maxMillis,
          meanAttemptCount,
          maxAttemptCount,
          failureCounts.isEmpty()
              ? ""
              : String.format(Locale.ROOT, "  %s at p50 %.1f ms", failureCounts, failureP50Millis));
    }
  }

  private final String name;
  private final ContentionRun run;
  private final Histogram successMicros = new Histogram(3);
  private final Histogram failureMicros = new Histogram(3);
  private final Histogram attemptCounts = new Histogram(3);
  private final Map<String, Integer> failureCounts = new TreeMap<>();
  private long commitCount;

  Traffic(String name, ContentionRun run) {
    this.name = name;
    this.run = run;
  }

  <T> CompletableFuture<Boolean> runTransaction(
      TransactionOptions options, Function<AsyncTransaction, CompletionStage<T>> function) {
    return runTransaction(run.drawClient(), options, function);
  }

  /** Returns whether the transaction committed. A failure of the store counts, any other throws. */
  <T> CompletableFuture<Boolean> runTransaction(
      AsyncSealstoreClient client,
      TransactionOptions options,
      Function<AsyncTransaction, CompletionStage<T>> function) {
    long startNanos = run.testbed.getNanoTime();
    var attemptCount = new AtomicInteger();
    return client
        .runTransaction(
            options,
            transaction -> {
              attemptCount.incrementAndGet();
              return function.apply(transaction);
            })
        .handle((result, error) -> {
          boolean isCommit = error == null && result.kind() == TransactionResult.Kind.COMMITTED;
          recordResult(startNanos, attemptCount.get(), isCommit, error);
          return isCommit;
        });
  }

  synchronized void countFailure(String reason) {
    failureCounts.merge(reason, 1, Integer::sum);
  }

  synchronized Summary createSummary(double seconds) {
    return new Summary(
        name,
        successMicros.getTotalCount(),
        commitCount / seconds,
        successMicros.getValueAtPercentile(50) / 1e3,
        successMicros.getValueAtPercentile(99) / 1e3,
        successMicros.getMaxValue() / 1e3,
        attemptCounts.getMean(),
        attemptCounts.getMaxValue(),
        new TreeMap<>(failureCounts),
        failureMicros.getValueAtPercentile(50) / 1e3);
  }

  private synchronized void recordResult(
      long startNanos, int attemptCount, boolean isCommit, @Nullable Throwable error) {
    long micros = NANOSECONDS.toMicros(run.testbed.getNanoTime() - startNanos);
    attemptCounts.recordValue(attemptCount);
    commitCount += isCommit && run.isRunning() ? 1 : 0;
    (error == null ? successMicros : failureMicros).recordValue(micros);
    switch (error instanceof CompletionException ? error.getCause() : error) {
      case null -> {}
      case NotAppliedException failure -> countFailure(failure.getReason().name());
      case SealstoreException _ -> countFailure("UNKNOWN");
      case Throwable other -> throw new CompletionException(other);
    }
  }
}
