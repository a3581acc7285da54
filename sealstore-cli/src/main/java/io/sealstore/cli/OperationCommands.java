package io.sealstore.cli;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Drain;
import io.sealstore.tools.admin.LossDeclaration;
import io.sealstore.tools.admin.Reload;
import io.sealstore.tools.admin.RollingRestart;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalSupervisor;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change a running cluster. */
final class OperationCommands {
  private OperationCommands() {}

  /** The {@code --timeout} option. */
  static final class TimeoutOption {
    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long each wait for the cluster may take (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 600;

    Duration getTimeout() {
      return Duration.ofSeconds(timeoutSeconds);
    }
  }

  @Command(name = "reload", description = "Make the running nodes adopt a changed cluster file.")
  static final class ReloadCommand implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException {
      try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
        Reload.Result result = new Reload(admin).reloadNodes();
        var lines = new StringJoiner("\n").add("Reloaded.");
        if (!result.unreachableNodes().isEmpty()) {
          lines.add(
              "Start these nodes, or reload again if they run: "
                  + String.join(" ", result.unreachableNodes()));
        }
        if (!result.nodesToRestart().isEmpty()) {
          lines.add(
              "Restart these readers for their new shard: "
                  + String.join(" ", result.nodesToRestart()));
        }
        output.printResult(result, lines.toString());
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "drain", description = "Move the duties and data of nodes to the others.")
  static final class DrainCommand implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin TimeoutOption timeout;
    @Mixin OutputOption output;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Ids of the nodes.")
    List<String> nodeIds = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
        new Drain(admin, timeout.getTimeout(), System.err::println).drainNodes(nodeIds);
      }
      output.printResult(
          Map.of("drainedNodes", nodeIds),
          "Drained. Stop the nodes, delete them from the cluster file, and reload.");
      return ExitCode.OK;
    }
  }

  @Command(name = "restart", description = "Restart nodes one at a time, with no interruption.")
  static final class RestartCommand implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin TimeoutOption timeout;
    @Mixin OutputOption output;

    @Option(
        names = "--gateway-warm-up",
        paramLabel = "SECONDS",
        description = "Delay between two gateways (default: ${DEFAULT-VALUE}).")
    long gatewayWarmUpSeconds = RollingRestart.DEFAULT_GATEWAY_WARM_UP.toSeconds();

    @Parameters(paramLabel = "NODE", description = "Ids of the nodes (default: all).")
    List<String> nodeIds = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClientConfig clientConfig = config.loadClientConfig(Access.ADMIN);
      List<String> selectedIds =
          nodeIds.isEmpty()
              ? clientConfig.cluster().nodes().stream().map(NodeConfig::id).toList()
              : nodeIds;
      var localCluster = new LocalCluster(config.clusterFile.toAbsolutePath().resolveSibling("."));
      try (var admin = new ClusterAdmin(clientConfig)) {
        List<String> restartedIds =
            new RollingRestart(
                    admin,
                    new LocalSupervisor(localCluster),
                    timeout.getTimeout(),
                    System.err::println)
                .restartNodes(selectedIds, Duration.ofSeconds(gatewayWarmUpSeconds));
        output.printResult(
            Map.of("restartedNodes", restartedIds), "Restarted " + restartedIds.size() + " nodes.");
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "declare-lost",
      description = {"Recover without nodes that do not return.", DeclareLostRequest.ASSUMPTION})
  static final class DeclareLostCommand implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin TimeoutOption timeout;
    @Mixin OutputOption output;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "Ids of the nodes.")
    List<String> nodeIds = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
      System.err.println("Declaring nodes=" + nodeIds + " lost. " + DeclareLostRequest.ASSUMPTION);
      try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
        LossDeclaration.Result result =
            new LossDeclaration(admin).declareLost(nodeIds, timeout.getTimeout());
        output.printResult(
            Map.of("lostNodes", nodeIds, "epoch", result.epoch(), "changed", result.wasNeeded()),
            result.wasNeeded()
                ? "Epoch "
                    + result.epoch()
                    + " runs without them. Replace them to restore the full redundancy."
                : "Nothing has changed: epoch %d runs without them, and waits for no node."
                    .formatted(result.epoch()));
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "accept-loss",
      description = "Serve again without the acknowledged commits that 'status' reports as lost.")
  static final class AcceptLossCommand implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin TimeoutOption timeout;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
        OptionalLong position = admin.acceptLoss(timeout.getTimeout());
        output.printResult(
            Map.of("acceptedLoss", position.isPresent()),
            position.isPresent()
                ? "Accepted the loss of position=%d. Restart the clients that have seen the lost commits, and back up into a new directory."
                    .formatted(position.getAsLong())
                : "The cluster reports no loss.");
      }
      return ExitCode.OK;
    }
  }
}
