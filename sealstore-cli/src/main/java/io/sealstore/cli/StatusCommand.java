package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.cli.admin.ClusterAdmin;
import io.sealstore.cli.admin.StatusReport;
import io.sealstore.transport.security.Access;
import java.util.Objects;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code sealstore status}. */
@Command(name = "status", description = "Show the state of the cluster and of each node.")
final class StatusCommand implements Runnable {
  private static final String NODE_ROW = "%-16s %-5s %-8s %-22s %s";

  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Override
  public void run() {
    try (var admin = new ClusterAdmin(config.loadClientConfig(Access.READ_ONLY))) {
      StatusReport report = admin.fetchStatus();
      output.printResult(report, formatReport(report));
    }
  }

  private static String formatReport(StatusReport report) {
    var lines = new StringJoiner("\n");
    lines.add("Available:         " + (report.available() ? "yes" : "NO"));
    lines.add("Fully replicated:  " + (report.fullyReplicated() ? "yes" : "NO"));
    if (report.epoch() > 0) {
      lines.add("Epoch:             " + report.epoch());
      lines.add("Sequencer:         " + report.sequencer());
      lines.add("Released offset:   " + Position.getOffset(report.releasedPosition()));
      lines.add("Trim offset:       " + Position.getOffset(report.trimPosition()));
    }
    for (var problem : report.problems()) {
      lines.add("\nProblem: " + problem.cause()).add("Remedy:  " + problem.remedy());
    }
    lines.add("").add(NODE_ROW.formatted("NODE", "STATE", "PID", "ADDRESS", "ROLES"));
    for (var node : report.nodes()) {
      lines.add(
          NODE_ROW.formatted(
              node.id(),
              node.up() ? "up" : "DOWN",
              Objects.toString(node.pid(), "-"),
              node.address(),
              String.join(",", node.roles())));
    }
    return lines.toString();
  }
}
