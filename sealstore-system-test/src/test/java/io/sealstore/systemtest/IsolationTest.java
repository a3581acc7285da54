package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.bench.isolation.Disturbance;
import io.sealstore.bench.isolation.IsolationBenchmark;
import io.sealstore.client.ClientConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every disturbance briefly on real processes. Each checks its own results. */
class IsolationTest {
  private static final double SCALE = 0.02;

  @Test
  void servesEveryDisturbanceAndCountsFewStepsForOldVersions(@TempDir Path directory)
      throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0)) {
      var config = ClientConfig.load(cluster.getClusterFile());
      for (Disturbance disturbance : Disturbance.values()) {
        var report =
            IsolationBenchmark.runBenchmark(config, disturbance, SCALE, Duration.ofMillis(200));

        assertThat(report.disturbed().failureCount()).as(report.formatText()).isZero();
        assertThat(report.cause().failureCount()).as(report.formatText()).isZero();
        if (disturbance == Disturbance.OLD_VERSIONS) {
          // A walk of the counter's versions would take 20,000 steps for each call.
          assertThat(fetchStepCount(cluster)).isBetween(1L, 1000L * report.cause().callCount());
        }
      }
    }
  }

  private static long fetchStepCount(ProcessCluster cluster) throws Exception {
    long stepCount = 0;
    for (var node : cluster.fetchStatus().get("nodes")) {
      stepCount +=
          HttpEndpoint.ofNode(cluster, node.get("id").asString())
              .getPath("/metrics")
              .body()
              .lines()
              .filter(line -> line.startsWith("sealstore_reader_read_steps "))
              .mapToLong(line -> (long) Double.parseDouble(line.split(" ", 2)[1]))
              .sum();
    }
    return stepCount;
  }
}
