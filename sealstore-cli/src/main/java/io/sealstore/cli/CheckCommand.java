package io.sealstore.cli;

import io.sealstore.checker.CheckResult;
import io.sealstore.checker.HistoryChecker;
import io.sealstore.checker.history.HistoryFile;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.workload.Workload;
import io.sealstore.client.ClientConfig;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore check}. */
@Command(
    name = "check",
    description = "Run a workload on a cluster and check its history against the promises.")
final class CheckCommand implements Callable<Integer> {
  @Mixin WorkloadOptions workloadOptions;
  @Mixin OutputOption output;

  @ArgGroup(exclusive = false)
  @Nullable ConfigOption config;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "With --config, where to save the history. Without, the history to check.")
  @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Operation> history;
    if (config != null) {
      history = recordHistory(config.loadClientConfig(Access.READ_WRITE));
    } else if (historyFile != null) {
      history = HistoryFile.readHistory(historyFile);
    } else {
      throw new IllegalArgumentException("--config or --history is required");
    }
    System.err.println("Checking " + history.size() + " operations");
    CheckResult result = HistoryChecker.checkHistory(history);
    output.printResult(result, result.formatSummary());
    return result.valid() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private List<Operation> recordHistory(ClientConfig clientConfig)
      throws IOException, InterruptedException {
    Duration duration = workloadOptions.getDuration();
    // An unwritable file must fail before the run.
    saveHistory(List.of());
    try (var workload = new Workload(clientConfig, workloadOptions.createSettings())) {
      System.err.println("Running the workload for " + duration.toSeconds() + " s");
      Thread.sleep(duration);
      try {
        workload.finishHistory();
      } finally {
        saveHistory(workload.getHistory());
      }
      return workload.getHistory();
    }
  }

  private void saveHistory(List<Operation> history) throws IOException {
    if (historyFile != null) {
      HistoryFile.writeHistory(historyFile, history);
    }
  }
}
