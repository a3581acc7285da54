package io.sealstore.cli;

import io.sealstore.tools.chaos.ChaosResult;
import io.sealstore.tools.chaos.ChaosRun;
import io.sealstore.tools.chaos.FaultKind;
import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore chaos}. */
@Command(
    name = "chaos",
    description = "Inject faults into a new local cluster under load, and check every promise.")
final class ChaosCommand implements Callable<Integer> {

  @Mixin WorkloadOptions workloadOptions;
  @Mixin OutputOption output;

  @Option(
      names = "--dir",
      description = "Empty directory for the cluster and the report (default: a temporary one).")
  @Nullable Path requestedDirectory;

  @Option(names = "--base-port", description = "First port of the nodes (default: free ports).")
  @Nullable Integer basePort;

  @Option(names = "--tolerance", description = "Failures per group (default: ${DEFAULT-VALUE}).")
  int tolerance = 1;

  @Option(names = "--stripes", description = "Log stripes (default: ${DEFAULT-VALUE}).")
  int stripeCount = 1;

  @Option(names = "--spares", description = "Spare storage nodes (default: ${DEFAULT-VALUE}).")
  int spareCount = 1;

  @Option(names = "--shards", description = "Shards (default: ${DEFAULT-VALUE}).")
  int shardCount = 2;

  @Option(
      names = "--onsale-rate",
      description = "Visits per second of an additional onsale load (default: none).")
  int onsaleRate;

  @Option(
      names = "--bind-interval-micros",
      paramLabel = "N",
      description = "The bind interval, or 0 to stage no batches (default: ${DEFAULT-VALUE}).")
  int bindIntervalMicros = 1000;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Some of ${COMPLETION-CANDIDATES} (default: all).")
  List<FaultKind> kinds = List.of(FaultKind.values());

  @Override
  public Integer call() throws IOException, InterruptedException {
    var settings =
        new ChaosRun.Settings(
            createTopology(),
            kinds,
            workloadOptions.getDuration(),
            workloadOptions.createSettings(),
            onsaleRate,
            bindIntervalMicros);
    Path directory = Directories.createEmptyDirectory(requestedDirectory, "sealstore-chaos-");
    var cluster = new LocalCluster(directory);
    cluster.stopNodesAtExit(/* shouldDeleteDirectory= */ false);
    var run = new ChaosRun(directory, settings, System.err::println);
    ChaosResult result = run.runChaos();
    cluster.stopNodes();
    if (result.isValid()) {
      Directories.deleteRecursively(directory.resolve("data"));
    }
    System.err.println("Report: " + run.getReportFile());
    output.printResult(result, result.formatSummary());
    return result.isValid() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private LocalTopology createTopology() throws IOException {
    if (tolerance < 1) {
      throw new IllegalArgumentException("tolerance=" + tolerance + " permits no fault");
    }
    LocalTopology defaults = LocalTopology.createDefault(tolerance);
    var topology =
        new LocalTopology(
            defaults.basePort(),
            tolerance,
            stripeCount,
            spareCount,
            shardCount,
            defaults.readerReplicaCount(),
            defaults.gatewayCount());
    return basePort == null ? topology.withFreePorts() : topology.withBasePort(basePort);
  }
}
