package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.FeedReport;
import io.sealstore.tools.admin.StatusReport;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore status}. */
@Command(name = "status", description = "Show the state of the cluster and of each node.")
final class StatusCommand implements Callable<Integer> {
  private static final String NODE_ROW = "%-16s %-5s %-8s %-22s %-20s %s";

  /** Differs from the codes of a command that has failed. */
  private static final int UNHEALTHY_EXIT_CODE = 3;

  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Mixin OperationCommands.TimeoutOption timeout;

  @Option(names = "--wait", description = "First wait until all nodes are up and fully replicated.")
  boolean shouldWait;

  @Option(names = "--check", description = "Exit with 3 if there is a problem or a node is down.")
  boolean shouldCheck;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var admin = new ClusterAdmin(config.loadClientConfig(Access.READ_ONLY))) {
      StatusReport report =
          admin.addFeeds(
              shouldWait ? admin.waitForHealthyReport(timeout.getTimeout()) : admin.fetchStatus());
      output.printResult(report, formatReport(report));
      return shouldCheck && !report.isHealthy() ? UNHEALTHY_EXIT_CODE : ExitCode.OK;
    }
  }

  private static void addPairing(StringJoiner lines, StatusReport.@Nullable Pairing pairing) {
    if (pairing != null && pairing.peer() != null) {
      lines.add(
          "Mode:              %s in term %d, paired with %s"
              .formatted(pairing.mode(), pairing.term(), pairing.peer()));
      if (pairing.lagMillis() != null) {
        lines.add("Lag:               " + pairing.lagMillis() + " ms");
      }
    }
  }

  private static String formatReport(StatusReport report) {
    var lines = new StringJoiner("\n");
    lines.add("Healthy:           " + (report.isHealthy() ? "yes" : "NO"));
    lines.add("Available:         " + (report.available() ? "yes" : "NO"));
    lines.add("Fully replicated:  " + (report.fullyReplicated() ? "yes" : "NO"));
    if (report.epoch() > 0) {
      addPairing(lines, report.replication());
      lines.add("Epoch:             " + report.epoch());
      lines.add("Cluster version:   " + report.clusterVersion());
      lines.add("Sequencer:         " + report.sequencer());
      lines.add("Released offset:   " + Position.getOffset(report.releasedPosition()));
      lines.add("Trim offset:       " + Position.getOffset(report.trimPosition()));
    }
    FeedReport feeds = report.namedFeeds();
    if (feeds != null && !feeds.feeds().isEmpty()) {
      lines.add("Named feeds:       " + feeds.feeds().size() + ". " + feeds.describeLimit());
    }
    if (report.getStatusPageUrl() != null) {
      lines.add("Status page:       " + report.getStatusPageUrl());
    }
    for (var problem : report.problems()) {
      lines.add("\nProblem: " + problem.cause()).add("Remedy:  " + problem.remedy());
    }
    lines.add("").add(NODE_ROW.formatted("NODE", "STATE", "PID", "ADDRESS", "VERSION", "ROLES"));
    for (var node : report.nodes()) {
      lines.add(
          NODE_ROW.formatted(
              node.id(),
              node.up() ? "up" : "DOWN",
              Objects.toString(node.pid(), "-"),
              node.address(),
              node.version() == null ? "-" : node.version() + " (" + node.highestVersion() + ")",
              String.join(",", node.roles())));
    }
    return lines.toString();
  }
}
