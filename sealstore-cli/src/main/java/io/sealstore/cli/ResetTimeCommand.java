package io.sealstore.cli;

import io.sealstore.protocol.message.AdminMessage.ResetTimeReply;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.LogTimeAdmin;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore reset-time}. */
@Command(
    name = "reset-time",
    description = "Return log time to the clocks, after they were ahead and have been corrected.")
final class ResetTimeCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Option(
      names = "--expire-within",
      required = true,
      paramLabel = "SECONDS",
      description =
          "Records that were written while log time was ahead have expiry times that are as far ahead. Expire now all that have at most this time left, such as that of a hold, except idempotency keys. 0 keeps them.")
  int expireWithinSeconds;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for completion (default: ${DEFAULT-VALUE}).")
  int timeoutSeconds = 30;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (expireWithinSeconds < 0) {
      throw new IllegalArgumentException("--expire-within=" + expireWithinSeconds + " is negative");
    }
    try (var admin = new ClusterAdmin(config.loadClientConfig(Access.ADMIN))) {
      admin.bindToLog();
      ResetTimeReply reply =
          new LogTimeAdmin(admin, Duration.ofSeconds(timeoutSeconds))
              .resetTime(Duration.ofSeconds(expireWithinSeconds));
      String logTime = Instant.ofEpochMilli(reply.logMillis()).toString();
      String clockTime =
          Instant.ofEpochMilli(reply.isReset() ? reply.passedMillis() : reply.upperMillis())
              .toString();
      output.printResult(
          Map.of("reset", reply.isReset(), "previousLogTime", logTime, "clockTime", clockTime),
          reply.isReset()
              ? "Reset log time from " + logTime + " to " + clockTime + "."
              : "Nothing changed: logTime=%s is not ahead of the storage nodes' clockTime=%s. If that is wrong, correct their clocks first."
                  .formatted(logTime, clockTime));
      return ExitCode.OK;
    }
  }
}
