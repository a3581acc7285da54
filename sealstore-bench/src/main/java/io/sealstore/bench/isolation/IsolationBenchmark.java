package io.sealstore.bench.isolation;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.IntConsumer;

/**
 * Runs small transactions on records of their own, first alone and then beside a {@link
 * Disturbance} from another connection to the same gateway.
 */
public final class IsolationBenchmark {
  private static final int BACKGROUND_CALLS_PER_SECOND = 1000;
  private static final int BACKGROUND_RECORD_COUNT = 100_000;
  private static final int BACKGROUND_VALUE_BYTES = 100;

  /**
   * The unrelated transactions without and with the disturbance, and the disturbance's own calls.
   */
  public record Report(
      Disturbance disturbance, Latencies alone, Latencies disturbed, Latencies cause) {
    public String formatText() {
      return "%s%n  unrelated, alone     %s%n  unrelated, disturbed %s%n  cause                %s"
          .formatted(disturbance, alone.formatText(), disturbed.formatText(), cause.formatText());
    }
  }

  private IsolationBenchmark() {}

  /** {@code config} should prefer one gateway. {@code scale} multiplies the disturbance's data. */
  public static Report runBenchmark(
      ClientConfig config, Disturbance disturbance, double scale, Duration duration)
      throws InterruptedException, ExecutionException {
    try (var background = SealstoreClient.connect(config);
        var disturber = SealstoreClient.connect(config)) {
      IntConsumer disturbingCall = disturbance.prepareCall(new DisturbanceData(disturber, scale));
      runBackground(background, duration.dividedBy(2)); // Warms up this process.
      Latencies alone = runBackground(background, duration);
      var cause =
          new FutureTask<>(
              () -> OpenLoop.runCalls(disturbance.callsPerSecond, duration, disturbingCall));
      Thread.ofPlatform().daemon().start(cause);
      Latencies disturbed = runBackground(background, duration);
      return new Report(disturbance, alone, disturbed, cause.get());
    }
  }

  private static Latencies runBackground(SealstoreClient client, Duration duration)
      throws InterruptedException, ExecutionException {
    return OpenLoop.runCalls(
        BACKGROUND_CALLS_PER_SECOND,
        duration,
        index ->
            client.runTransaction(transaction -> {
              Key key = Key.of("isolation-background", "record-" + index % BACKGROUND_RECORD_COUNT);
              transaction.put(key, transaction.get(key).orElse(new byte[BACKGROUND_VALUE_BYTES]));
              return true;
            }));
  }
}
