package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore checkpoint}. */
@Command(name = "checkpoint", description = "Checkpoint every shard and trim the log.")
final class CheckpointCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for completion (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 600;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
      long trimOffset = admin.runCheckpoint(Duration.ofSeconds(timeoutSeconds));
      output.printResult(
          Map.of("trimPosition", Position.pack(trimOffset, 0)),
          "Checkpointed, and trimmed the log below offset " + trimOffset + ".");
    }
    return ExitCode.OK;
  }
}
