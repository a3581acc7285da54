package io.sealstore.cli;

import io.sealstore.tools.chaos.StandbyDemo;
import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore standby demo}. */
@Command(
    name = "demo",
    description =
        "Run a primary and a standby on this machine under load, change their roles, and check the history.")
final class StandbyDemoCommand implements Callable<Integer> {
  @Mixin WorkloadOptions workloadOptions;
  @Mixin OutputOption output;

  @Option(
      names = "--dir",
      description = "Empty directory for both clusters (default: a temporary one).")
  @Nullable Path requestedDirectory;

  @Option(
      names = "--base-port",
      description = "First of 200 ports of the nodes (default: free ports).")
  @Nullable Integer basePort;

  @Option(
      names = "--round-trip",
      paramLabel = "MILLIS",
      description = "Between the clusters (default: ${DEFAULT-VALUE}).")
  int roundTripMillis = 80;

  @Option(
      names = "--onsale-rate",
      description = "Visits per second of an additional onsale load (default: none).")
  int onsaleRate;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (roundTripMillis < 0 || onsaleRate < 0) {
      throw new IllegalArgumentException(
          "round-trip=" + roundTripMillis + " or onsale-rate=" + onsaleRate + " is negative");
    }
    LocalTopology topology = LocalTopology.createDefault(/* tolerance= */ 1);
    LocalTopology first =
        basePort == null ? topology.withFreePorts() : topology.withBasePort(basePort);
    LocalTopology second =
        basePort == null ? topology.withFreePorts() : topology.withBasePort(basePort + 100);
    var settings =
        new StandbyDemo.Settings(
            first,
            second,
            Duration.ofMillis(roundTripMillis),
            workloadOptions.getDuration(),
            workloadOptions.createSettings(),
            onsaleRate);
    Path directory = Directories.createEmptyDirectory(requestedDirectory, "sealstore-standby-");
    System.err.println("The logs, the history and the report of onsale are in " + directory);
    StandbyDemo.Result result = new StandbyDemo(directory, settings, System.err::println).runDemo();
    if (result.isValid()) {
      Directories.deleteRecursively(directory.resolve("first/data"));
      Directories.deleteRecursively(directory.resolve("second/data"));
    }
    output.printResult(result, formatResult(result));
    return result.isValid() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static String formatResult(StandbyDemo.Result result) {
    var lines = new StringJoiner("\n");
    lines.add(
        "Lag: median %d ms, p99 %d ms, maximum %d ms"
            .formatted(
                result.lag().medianMillis(), result.lag().p99Millis(), result.lag().maxMillis()));
    for (StandbyDemo.Step step : result.steps()) {
      lines.add(
          "%-28s %6d ms, longest commit gap %5d ms"
              .formatted(step.name(), step.durationMillis(), step.commitGapMillis()));
    }
    lines.add(
        "The forced failover lost %d acknowledged commits, of which the export lacks %d."
            .formatted(result.lostCommitCount(), result.unexportedCommitCount()));
    return lines.add(result.history().formatSummary()).toString();
  }
}
