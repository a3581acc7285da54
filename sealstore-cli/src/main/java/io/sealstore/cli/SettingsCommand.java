package io.sealstore.cli;

import io.sealstore.tools.security.SettingsAdmin;
import io.sealstore.transport.security.Access;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** A command that changes the cluster's settings, and returns when the nodes apply the change. */
abstract class SettingsCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  abstract SettingsAdmin.Change changeSettings(SettingsAdmin admin);

  @Override
  public final Integer call() {
    try (var admin = new SettingsAdmin(config.loadClientConfig(Access.ADMIN))) {
      SettingsAdmin.Change change = changeSettings(admin);
      List<String> nodeIds = change.unconfirmedNodes();
      output.printResult(
          change,
          nodeIds.isEmpty()
              ? "Every node applies the change."
              : "The change is stored, but the nodes "
                  + nodeIds
                  + " have not confirmed it. Until they reach the log, those that run can answer"
                  + " stale reads and administrators under the previous settings.");
      return nodeIds.isEmpty() ? ExitCode.OK : SealstoreCommand.UNKNOWN_OUTCOME_EXIT_CODE;
    }
  }
}
