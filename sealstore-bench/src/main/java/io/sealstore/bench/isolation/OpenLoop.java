package io.sealstore.bench.isolation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.client.SealstoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Starts blocking calls at a fixed rate, and times each from when it was due. */
final class OpenLoop {
  private OpenLoop() {}

  /**
   * Passes the index of each call to {@code call}. A failure of the store counts, any other throws.
   */
  static Latencies runCalls(double callsPerSecond, Duration duration, IntConsumer call)
      throws InterruptedException, ExecutionException {
    Histogram histogram = new ConcurrentHistogram(3);
    var failureCount = new AtomicInteger();
    List<Future<?>> calls = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      double periodNanos = SECONDS.toNanos(1) / callsPerSecond;
      long startNanos = System.nanoTime();
      while (calls.size() * periodNanos < duration.toNanos()) {
        int index = calls.size();
        long dueNanos = startNanos + (long) (index * periodNanos);
        NANOSECONDS.sleep(dueNanos - System.nanoTime());
        calls.add(
            threads.submit(() -> {
              try {
                call.accept(index);
              } catch (SealstoreException _) {
                failureCount.incrementAndGet();
              }
              histogram.recordValue(NANOSECONDS.toMicros(System.nanoTime() - dueNanos));
            }));
      }
    }
    for (Future<?> finished : calls) {
      finished.get();
    }
    return new Latencies(
        calls.size(),
        failureCount.get(),
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getMaxValue() / 1e3);
  }
}
