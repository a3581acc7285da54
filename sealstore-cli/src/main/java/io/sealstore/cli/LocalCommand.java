package io.sealstore.cli;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.cli.local.LocalCluster;
import io.sealstore.cli.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore local}. */
@Command(
    name = "local",
    description = "Start or stop a cluster of processes on this machine.",
    subcommands = {LocalCommand.Start.class, LocalCommand.Stop.class})
final class LocalCommand {
  private LocalCommand() {}

  /** The {@code --dir} option. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "Directory of the cluster file, data, logs and pid files.")
    Path directory;
  }

  @Command(
      name = "start",
      description = "Start the nodes that are down, and return when a transaction commits.",
      sortOptions = false)
  static final class Start implements Callable<Integer> {
    @Mixin DirectoryOption location;

    @Option(names = "--base-port", paramLabel = "N", description = "First port (default: 7400).")
    @Nullable Integer basePort;

    @Option(names = "--tolerance", paramLabel = "F", description = "Failures to survive (1).")
    @Nullable Integer tolerance;

    @Option(names = "--stripes", paramLabel = "N", description = "Storage groups (1).")
    @Nullable Integer stripeCount;

    @Option(names = "--spares", paramLabel = "N", description = "Spare storage nodes (0).")
    @Nullable Integer spareCount;

    @Option(names = "--shards", paramLabel = "N", description = "Reader shards (1).")
    @Nullable Integer shardCount;

    @Option(names = "--reader-replicas", paramLabel = "N", description = "Per shard (F+1).")
    @Nullable Integer readerReplicaCount;

    @Option(names = "--gateways", paramLabel = "N", description = "Gateways (F+1).")
    @Nullable Integer gatewayCount;

    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var cluster = new LocalCluster(location.directory);
      LocalTopology defaults =
          cluster
              .readTopology()
              .orElseGet(() -> LocalTopology.createDefault(requireNonNullElse(tolerance, 1)));
      cluster.startNodes(applyOptions(defaults), System.err::println);
      String clusterFile = cluster.getClusterFile().toString();
      output.printResult(
          Map.of("config", clusterFile), "The cluster is serving: --config " + clusterFile);
      return ExitCode.OK;
    }

    private LocalTopology applyOptions(LocalTopology defaults) {
      return new LocalTopology(
          requireNonNullElse(basePort, defaults.basePort()),
          requireNonNullElse(tolerance, defaults.tolerance()),
          requireNonNullElse(stripeCount, defaults.stripeCount()),
          requireNonNullElse(spareCount, defaults.spareCount()),
          requireNonNullElse(shardCount, defaults.shardCount()),
          requireNonNullElse(readerReplicaCount, defaults.readerReplicaCount()),
          requireNonNullElse(gatewayCount, defaults.gatewayCount()));
    }
  }

  @Command(name = "stop", description = "Stop all nodes and keep their data.")
  static final class Stop implements Callable<Integer> {
    @Mixin DirectoryOption location;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int nodeCount = new LocalCluster(location.directory).stopNodes();
      output.printResult(Map.of("stoppedNodes", nodeCount), "Stopped " + nodeCount + " nodes.");
      return ExitCode.OK;
    }
  }
}
