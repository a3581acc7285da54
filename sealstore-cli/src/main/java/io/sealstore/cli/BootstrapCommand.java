package io.sealstore.cli;

import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore bootstrap}. */
@Command(
    name = "bootstrap",
    description = "Create the first epoch of a new cluster. An existing cluster stays unchanged.")
final class BootstrapCommand implements Callable<Integer> {
  /** The readers of a new cluster serve well within this time. */
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(5);

  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the nodes (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 60;

  @Option(
      names = "--for-restore",
      description = "Refuse all transactions until 'restore' has finished.")
  boolean isForRestore;

  @Option(
      names = "--for-standby",
      description = "Create a cluster that refuses all transactions, for 'standby start'.")
  boolean isForStandby;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
      admin.bootstrapCluster(Duration.ofSeconds(timeoutSeconds), isForRestore, isForStandby);
      if (isForRestore || isForStandby) {
        output.printResult(
            Map.of("bootstrapped", true, "available", false),
            "The cluster is bootstrapped, and awaits 'sealstore %s'."
                .formatted(isForRestore ? "restore" : "standby start"));
        return ExitCode.OK;
      }
      List<String> problems = admin.waitForOutageProblems(SERVING_TIMEOUT);
      output.printResult(
          Map.of("bootstrapped", true, "available", problems.isEmpty()),
          problems.isEmpty()
              ? "The cluster is bootstrapped."
              : "The cluster has a layout, but does not serve:\n" + String.join("\n", problems));
    }
    return ExitCode.OK;
  }
}
