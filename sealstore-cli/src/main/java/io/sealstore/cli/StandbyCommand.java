package io.sealstore.cli;

import io.sealstore.client.ClientConfig;
import io.sealstore.tools.standby.LostCommitExport;
import io.sealstore.tools.standby.StandbyAdmin;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore standby}. */
@Command(
    name = "standby",
    description = "Keep a second cluster as a copy of the primary, and promote it.",
    subcommands = {
      StandbyCommand.Start.class,
      StandbyCommand.Stop.class,
      StandbyCommand.Promote.class,
      StandbyCommand.ExportLost.class,
      StandbyDemoCommand.class
    })
final class StandbyCommand {
  private StandbyCommand() {}

  @Command(
      name = "start",
      description = "Make the new cluster of --config the standby of a primary.")
  static final class Start implements Callable<Integer> {
    @Mixin ConfigOption config;

    @Option(
        names = "--primary",
        required = true,
        paramLabel = "FILE",
        description = "Cluster file of the primary.")
    Path primaryFile;

    @Mixin OperationCommands.TimeoutOption timeout;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClientConfig primary = config.loadClientConfig(primaryFile, Access.ADMIN);
      try (var admin =
          new StandbyAdmin(config.loadClientConfig(Access.ADMIN), timeout.getTimeout())) {
        admin.startStandby(primary);
      }
      output.printResult(
          Map.of("primary", primary.cluster().clusterId()),
          "The standby has caught up, and follows the primary.");
      return ExitCode.OK;
    }
  }

  @Command(
      name = "stop",
      description = "Make the primary of --config give up its standby, and the log kept for it.")
  static final class Stop implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OperationCommands.TimeoutOption timeout;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var admin =
          new StandbyAdmin(config.loadClientConfig(Access.ADMIN), timeout.getTimeout())) {
        admin.stopStandby();
      }
      output.printResult(
          Map.of("stopped", true), "The cluster has no standby. Stop the nodes of the former one.");
      return ExitCode.OK;
    }
  }

  @Command(
      name = "promote",
      description = "Make the standby of --config the primary.",
      sortOptions = false)
  static final class Promote implements Callable<Integer> {
    private static final String CONFIRMATION = "--confirm-primary-stopped";

    @Mixin ConfigOption config;

    @Option(
        names = "--force",
        description = "Fail over without the primary, and lose the commits that were not copied.")
    boolean isForced;

    @Option(
        names = CONFIRMATION,
        description =
            "With --force: confirm that the primary is stopped, or that no client can reach it.")
    boolean isConfirmed;

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long the promotion may take (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 60;

    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (isForced != isConfirmed) {
        throw new IllegalArgumentException(
            isForced
                ? "a primary that is only cut off keeps committing for the clients that reach it, so both clusters could sell the same seat. Stop it or block its clients, and then add "
                    + CONFIRMATION
                : CONFIRMATION + " needs --force");
      }
      try (var admin =
          new StandbyAdmin(
              config.loadClientConfig(Access.ADMIN), Duration.ofSeconds(timeoutSeconds))) {
        StandbyAdmin.Promotion promotion = isForced ? admin.failOver() : admin.switchOver();
        output.printResult(promotion, describePromotion(promotion));
      }
      return ExitCode.OK;
    }

    private static String describePromotion(StandbyAdmin.Promotion promotion) {
      var lines =
          new StringJoiner("\n")
              .add(
                  (promotion.alreadyPrimary()
                          ? "Nothing was changed: the cluster is already"
                          : "The cluster is")
                      + " the primary of term "
                      + promotion.term()
                      + ".");
      StandbyAdmin.Loss loss = promotion.loss();
      if (loss == null) {
        return promotion.alreadyPrimary()
            ? lines.toString()
            : lines.add("No commit was lost, and the former primary is its standby.").toString();
      }
      lines.add(
          "The former primary's commits above position "
              + loss.lastCopiedPosition()
              + " are lost"
              + (loss.lastCopiedTime() == null
                  ? "."
                  : ", from about " + loss.lastCopiedTime() + " on."));
      if (loss.primaryPosition() != null) {
        lines.add(
            "It was last heard %d ms earlier, at position %d."
                .formatted(loss.silenceMillis(), loss.primaryPosition()));
      }
      return lines
          .add(
              "That includes revocations and other settings; check them with 'sealstore access list'.")
          .add("If it returns, save them with 'sealstore standby export-lost'.")
          .toString();
    }
  }

  @Command(
      name = "export-lost",
      description =
          "Export the commits of the former primary of --config that a forced failover has lost.",
      sortOptions = false)
  static final class ExportLost implements Callable<Integer> {
    @Mixin ConfigOption config;

    @Option(
        names = "--primary",
        required = true,
        paramLabel = "FILE",
        description = "Cluster file of the new primary.")
    Path primaryFile;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "FILE",
        description = "New JSON Lines file.")
    Path file;

    @Option(
        names = "--after",
        paramLabel = "POSITION",
        description = "Omit the commits through this position, if they are trimmed.")
    long minPosition;

    @Mixin OperationCommands.TimeoutOption timeout;
    @Mixin OutputOption output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var result =
          LostCommitExport.exportCommits(
              config.loadClientConfig(config.clusterFile, Access.ADMIN),
              config.loadClientConfig(primaryFile, Access.ADMIN),
              minPosition,
              file,
              timeout.getTimeout());
      output.printResult(
          result,
          "Exported %d transactions above position %d to %s."
                  .formatted(result.transactionCount(), result.afterPosition(), file)
              + (result.differingSettings().isEmpty()
                  ? ""
                  : "\nThese settings differ. Repeat each lost change at the new primary:\n  "
                      + String.join("\n  ", result.differingSettings())));
      return ExitCode.OK;
    }
  }
}
