package io.sealstore.cli;

import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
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

    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var cluster = new LocalCluster(location.directory);
      LocalTopology defaults =
          cluster.readTopology().orElseGet(() -> LocalTopology.createDefault(shape.getTolerance()));
      cluster.setWarmUpEnabled(isWarmUpEnabled);
      cluster.setForRestore(isForRestore);
      cluster.startNodes(shape.applyTo(defaults), isTlsRequired, System.err::println);
      if (isWarmUpEnabled) {
        cluster.waitUntilWarm();
      }
      String clusterFile = cluster.getClusterFile().toString();
      Map<String, String> result = new TreeMap<>(Map.of("config", clusterFile));
      String text =
          (cluster.awaitsRestore() ? "The cluster awaits a restore" : "The cluster is serving")
              + ": --config "
              + clusterFile;
      String statusPageUrl = cluster.fetchStatusPageUrl();
      if (statusPageUrl != null) {
        result.put("statusPageUrl", statusPageUrl);
        text = "Status page: " + statusPageUrl + "\n" + text;
      }
      output.printResult(result, text);
      return ExitCode.OK;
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
