package io.sealstore.cli;

import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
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

    @Mixin TopologyOptions shape;

    @Option(names = "--tls", description = "Create the cluster with credentials and mutual TLS.")
    boolean isTlsRequired;

    @Option(
        names = "--warm-up",
        description = "Let the nodes compile their code before returning, as for a load test.")
    boolean isWarmUpEnabled;

    @Option(
        names = "--for-restore",
        description =
            "Create a cluster that refuses all transactions until 'restore' has finished.")
    boolean isForRestore;

    @Option(
        names = "--for-standby",
        description = "Create a cluster that refuses all transactions, for 'standby start'.")
    boolean isForStandby;

    @Option(
        names = "--authority-of",
        paramLabel = "FILE",
        description = "Share the certificate authority of this cluster file, as a standby must.")
    @Nullable Path authorityClusterFile;

    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var cluster = new LocalCluster(location.directory);
      LocalTopology defaults =
          cluster.readTopology().orElseGet(() -> LocalTopology.createDefault(shape.getTolerance()));
      cluster.setWarmUpEnabled(isWarmUpEnabled);
      cluster.setForRestore(isForRestore);
      cluster.setForStandby(isForStandby);
      cluster.setAuthorityClusterFile(authorityClusterFile);
      cluster.startNodes(
          shape.applyTo(defaults),
          isTlsRequired || authorityClusterFile != null,
          System.err::println);
      if (isWarmUpEnabled) {
        cluster.waitUntilWarm();
      }
      String clusterFile = cluster.getClusterFile().toString();
      Map<String, String> result = new TreeMap<>(Map.of("config", clusterFile));
      String text = describeState(cluster) + ": --config " + clusterFile;
      String statusPageUrl = cluster.fetchStatusPageUrl();
      if (statusPageUrl != null) {
        result.put("statusPageUrl", statusPageUrl);
        text = "Status page: " + statusPageUrl + "\n" + text;
      }
      output.printResult(result, text);
      return ExitCode.OK;
    }

    private static String describeState(LocalCluster cluster) throws IOException {
      if (cluster.awaitsRestore()) {
        return "The cluster awaits a restore";
      }
      return cluster.isPrimary()
          ? "The cluster is serving"
          : "The cluster runs, and is not the primary";
    }
  }

  @Command(name = "stop", description = "Stop all nodes and keep their data.")
  static final class Stop implements Callable<Integer> {
    @Mixin DirectoryOption location;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int nodeCount = new LocalCluster(location.directory).terminateNodes();
      output.printResult(Map.of("stoppedNodes", nodeCount), "Stopped " + nodeCount + " nodes.");
      return ExitCode.OK;
    }
  }
}
