package io.sealstore.cli;

import io.sealstore.checker.workload.Workload;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that run the checkable workload. */
final class WorkloadOptions {
  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "How long the workload runs (default: ${DEFAULT-VALUE}).")
  int durationSeconds = 30;

  @Option(names = "--clients", description = "Concurrent clients (default: ${DEFAULT-VALUE}).")
  int clientCount = 64;

  @Option(
      names = "--rate",
      description = "Limit on transactions per second (default: ${DEFAULT-VALUE}).")
  int rate = 5000;

  @Option(names = "--seed", description = "Seed of all random choices (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  Duration getDuration() {
    if (durationSeconds < 1) {
      throw new IllegalArgumentException("duration=" + durationSeconds + " is not positive");
    }
    return Duration.ofSeconds(durationSeconds);
  }

  Workload.Settings createSettings() {
    return new Workload.Settings(clientCount, rate, seed);
  }
}
