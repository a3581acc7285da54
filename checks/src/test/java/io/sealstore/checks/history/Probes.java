package io.sealstore.checks.history;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Per gateway, one client that reads and writes records that nothing else uses. Its calls show what
 * a single fault costs.
 */
final class Probes {
  private record Sample(long startNanos, long endNanos, String failure) {}

  private static final Queue<Sample> SAMPLES = new ConcurrentLinkedQueue<>();

  static void startProbes(ClientConfig config) {
    for (Cluster.Node gateway : Main.cluster.findNodes("gateway")) {
      Main.startThread(() -> {
        SealstoreClient client = SealstoreClient.connect(config.withPreferredGateway(gateway.id));
        for (int count = 0; Main.isRunning; count++, Main.sleepMillis(5)) {
          Key key = Key.of("probe", gateway.id + "/" + count % 16);
          long startNanos = System.nanoTime();
          String failure = null;
          try {
            client.runTransaction(tx -> {
              tx.get(key);
              tx.put(key, new byte[1]);
              return true;
            });
          } catch (SealstoreException e) {
            failure = "" + e;
          }
          SAMPLES.add(new Sample(startNanos, System.nanoTime(), failure));
        }
      });
    }
  }

  static void reportPeriod(String fault, long startNanos, long endNanos) {
    List<Sample> selected =
        SAMPLES.stream()
            .filter(sample -> sample.endNanos >= startNanos && sample.startNanos <= endNanos)
            .toList();
    long gapNanos = 0;
    long previousNanos = startNanos;
    for (long commitNanos :
        selected.stream()
            .filter(sample -> sample.failure == null)
            .mapToLong(Sample::endNanos)
            .sorted()
            .toArray()) {
      gapNanos = Math.max(gapNanos, commitNanos - previousNanos);
      previousNanos = commitNanos;
    }
    long gapMillis = Math.max(gapNanos, endNanos - previousNanos) / 1000000;
    long latencyMillis =
        selected.stream().mapToLong(sample -> sample.endNanos - sample.startNanos).max().orElse(0)
            / 1000000;
    List<String> failures =
        selected.stream().map(Sample::failure).filter(Objects::nonNull).toList();
    long refusalCount =
        Main.HISTORY.calls.stream()
            .filter(call ->
                call.endNanos >= startNanos
                    && call.endNanos <= endNanos
                    && "OVERLOADED".equals(call.reason)
                    && call.failedKey == null)
            .count();
    String summary =
        "fault=%s commitGapMillis=%d maxLatencyMillis=%d failedProbeCount=%d overloadedCallCount=%d"
            .formatted(fault, gapMillis, latencyMillis, failures.size(), refusalCount);
    Main.printLine("single " + summary);
    if (!failures.isEmpty()
        || Math.max(gapMillis, latencyMillis) > Main.getOption("maxgap", 2000)) {
      Main.reportViolation(
          "SINGLE_FAULT_COST", summary + " " + failures.stream().limit(2).toList());
    }
  }
}
