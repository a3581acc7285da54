package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.tools.admin.CheckpointResult;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.TrimReport;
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

/** {@code sealstore checkpoint}. */
@Command(name = "checkpoint", description = "Checkpoint every shard and trim the log.")
final class CheckpointCommand implements Callable<Integer> {
  private static final int UNTRIMMED_REPLICA_EXIT_CODE = 3;

  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for completion (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 600;

  @Option(
      names = "--erase",
      description =
          "Also delete recycled log files, wait for named feeds, and exit with 3 if any node keeps the log.")
  boolean shouldErase;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
      Duration timeout = Duration.ofSeconds(timeoutSeconds);
      CheckpointResult result = CheckpointResult.runCheckpoints(admin, timeout, shouldErase);
      TrimReport report = result.report();
      List<String> nodeIds = report.untrimmedNodeIds();
      String text = "Checkpointed, and trimmed the log below offset " + result.trimOffset() + ".";
      if (!result.feedNames().isEmpty()) {
        text +=
            " The feeds=%s hold the log above it, so values that were deleted there are not erased."
                .formatted(result.feedNames());
      }
      if (!nodeIds.isEmpty()) {
        text +=
            " The storage nodes=" + nodeIds + " may still hold those entries, or replaced files.";
      }
      output.printResult(
          Map.of(
              "trimPosition",
              Position.pack(result.trimOffset(), 0),
              "untrimmedNodes",
              nodeIds,
              "holdingFeeds",
              result.feedNames()),
          text);
      return report.hasUntrimmedReplica() || (shouldErase && !nodeIds.isEmpty())
          ? UNTRIMMED_REPLICA_EXIT_CODE
          : ExitCode.OK;
    }
  }
}
