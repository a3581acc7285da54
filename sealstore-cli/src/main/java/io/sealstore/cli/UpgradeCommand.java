package io.sealstore.cli;

import io.sealstore.protocol.log.LogIds;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.UpgradeFinalization;
import io.sealstore.tools.upgrade.Adoption;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore upgrade}. */
@Command(
    name = "upgrade",
    description = "Migrate the data of an earlier version, or finalize a rolling upgrade.",
    subcommands = {UpgradeCommand.Adopt.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
  private UpgradeCommand() {}

  @Command(
      name = "finalize",
      description = "Raise the cluster version to that of this release. No rollback can follow.")
  static final class Finalize implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;
    @Mixin OperationCommands.TimeoutOption timeout;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
        var result = UpgradeFinalization.finalizeUpgrade(admin, timeout.getTimeout());
        output.printResult(
            result,
            result.previousVersion() == result.clusterVersion()
                ? "Nothing changed: the cluster has clusterVersion=" + result.clusterVersion() + "."
                : "Raised clusterVersion from %s to %s."
                    .formatted(result.previousVersion(), result.clusterVersion()));
        return ExitCode.OK;
      }
    }
  }

  @Command(
      name = "adopt",
      description = "Compare the data directories of stopped nodes, and give them one log id.",
      sortOptions = false)
  static final class Adopt implements Callable<Integer> {
    private static final int MISSING_NODES_EXIT_CODE = 3;

    @Mixin ClusterFileOption config;

    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "Adopt the directory of this node (default: all on this host).")
    List<String> nodeIds = new ArrayList<>();

    @Option(
        names = "--reports",
        paramLabel = "DIR",
        description = "Write this host's reports there, and read those of the other hosts.")
    @Nullable Path reportDirectory;

    @Option(
        names = "--lost",
        paramLabel = "ID",
        description = "Continue without the directory of this node, which is empty or lost.")
    List<String> lostNodeIds = new ArrayList<>();

    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException {
      try (var adoption = new Adoption(config.clusterFile, lostNodeIds, reportDirectory)) {
        Adoption.Result result = adoption.adoptDirectories(nodeIds);
        output.printResult(result, describeResult(result));
        return result.missingNodes().isEmpty() ? ExitCode.OK : MISSING_NODES_EXIT_CODE;
      }
    }

    private static String describeResult(Adoption.Result result) {
      if (!result.missingNodes().isEmpty()) {
        return """
        No data directory was changed, because those of nodes=%s must be compared first:
        1. Run this command with --reports DIR on every host.
        2. Copy the files of each host's DIR to all other hosts.
        3. Run it again on every host. Add --lost ID for each node whose directory is empty or no longer exists.\
        """
            .formatted(result.missingNodes());
      }
      if (result.logId() == LogIds.NONE) {
        return "No data directory on this host holds a log.";
      }
      return result.adoptedNodes().isEmpty()
          ? "The data directories already have logId=%016x.".formatted(result.logId())
          : "Adopted the data directories of nodes=%s with logId=%016x."
              .formatted(result.adoptedNodes(), result.logId());
    }
  }
}
