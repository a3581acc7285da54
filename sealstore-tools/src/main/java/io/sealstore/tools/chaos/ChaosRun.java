package io.sealstore.tools.chaos;

import io.sealstore.checker.CheckResult;
import io.sealstore.checker.HistoryChecker;
import io.sealstore.checker.history.HistoryFile;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.workload.Workload;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.client.inspect.LogInspector;
import io.sealstore.client.inspect.LogVerification;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.admin.StatusReport;
import io.sealstore.tools.chaos.ChaosResult.Round;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs rounds of faults on a new local cluster under load, and checks the outcome. */
public final class ChaosRun {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  /** Longer than failure detection takes, so that a status from before a fault cannot count. */
  private static final Duration STABLE_DURATION = Duration.ofMillis(1200);

  /**
   * A node recovers from a violated invariant or a diverged state by itself, so only its log shows
   * one. Damaged files cause only I/O exceptions.
   */
  private static final Pattern DEFECT_PATTERN =
      Pattern.compile(
          "^(java\\.(lang|util|nio)\\.\\w+|io\\.sealstore\\.protocol\\.\\S+)(Exception|Error)\\b"
              + "|No majority of the readers");

  /**
   * The inputs of a run. The seed of the workload also selects the faults.
   *
   * @param onsaleRate the visits per second of an additional {@code onsale} load, or 0
   * @param bindIntervalMicros the setting of the cluster file
   */
  public record Settings(
      LocalTopology topology,
      List<FaultKind> kinds,
      Duration duration,
      Workload.Settings load,
      int onsaleRate,
      int bindIntervalMicros) {}

  private final Path directory;
  private final LocalCluster cluster;
  private final Settings settings;
  private final Consumer<String> progress;
  private final List<Round> rounds = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private @Nullable LogVerification lastVerification;
  private long lastUnhealthyNanos;

  /** {@code directory} receives the cluster's files, the history and the report. */
  public ChaosRun(Path directory, Settings settings, Consumer<String> progress) throws IOException {
    this.directory = directory;
    this.cluster = new LocalCluster(directory);
    this.settings = settings;
    this.progress = progress;
  }

  public Path getReportFile() {
    return directory.resolve("report.html");
  }

  /** Leaves the nodes running, and a report, even if a check fails. */
  public ChaosResult runChaos() throws IOException, InterruptedException {
    ClusterConfig config =
        cluster
            .prepareConfig(settings.topology(), /* isTlsRequired= */ false)
            .withBindIntervalMicros(settings.bindIntervalMicros());
    config.save(cluster.getClusterFile());
    try (var network = new ProxyNetwork(config)) {
      for (NodeConfig node : config.nodes()) {
        network.createProxiedConfig(node.id()).save(cluster.getOverrideFile(node.id()));
      }
      cluster.startNodes(settings.topology(), progress);
      Path clientFile = cluster.getOverrideFile("clients");
      network.createProxiedConfig(ProxyNetwork.CLIENTS).save(clientFile);
      try (var admin = new ClusterAdmin(ClientConfig.load(cluster.getClusterFile()));
          OnsaleLoad onsale = startOnsale(clientFile)) {
        if (onsale != null) {
          onsale.waitUntilMeasuring();
        }
        try (var workload = new Workload(ClientConfig.load(clientFile), settings.load())) {
          try {
            runRounds(config, new FaultInjector(cluster, config, network), admin, workload);
            if (onsale != null) {
              onsale.waitForAudit();
            }
          } catch (IOException e) {
            failures.add("in round " + rounds.size() + ": " + e.getMessage());
          }
          return checkOutcome(config, workload);
        }
      }
    }
  }

  private @Nullable OnsaleLoad startOnsale(Path clientFile) throws IOException {
    if (settings.onsaleRate() == 0) {
      return null;
    }
    progress.accept("Loading the data of onsale");
    return new OnsaleLoad(
        clientFile, directory.resolve("onsale.txt"), settings.onsaleRate(), settings.duration());
  }

  private void runRounds(
      ClusterConfig config, FaultInjector injector, ClusterAdmin admin, Workload workload)
      throws IOException, InterruptedException {
    var planner = new FaultPlanner(config.toTopology(), settings.kinds(), settings.load().seed());
    waitForRecovery(admin, workload);
    do {
      List<Fault> faults =
          planner.planRound(Objects.requireNonNullElse(admin.fetchStatus().sequencer(), ""));
      boolean hasCheckpoint = planner.planCheckpoint();
      if (hasCheckpoint) {
        // The trim discards entries that could differ.
        verifyLog();
        Thread.ofVirtual().start(() -> requestCheckpoint(admin));
      }
      long startNanos = workload.getElapsedNanos();
      progress.accept(
          "%6.1f s  round %d: %s%s"
              .formatted(
                  startNanos / 1e9,
                  rounds.size() + 1,
                  faults,
                  hasCheckpoint ? ", checkpoint" : ""));
      List<String> details = injector.injectFaults(faults);
      long healNanos = workload.getElapsedNanos();
      long recoveryNanos = 0;
      long epoch = 0;
      try {
        recoveryNanos = waitForRecovery(admin, workload);
        epoch = admin.fetchStatus().epoch();
      } finally {
        rounds.add(
            new Round(faults, details, hasCheckpoint, startNanos, healNanos, recoveryNanos, epoch));
      }
    } while (workload.getElapsedNanos() < settings.duration().toNanos());
  }

  private void requestCheckpoint(ClusterAdmin admin) {
    try {
      admin.runCheckpoint(RECOVERY_TIMEOUT);
    } catch (IOException e) {
      // The round's faults can end the connection to every reader.
      progress.accept(e.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the time since which every node is up and the cluster is fully replicated. */
  private long waitForRecovery(ClusterAdmin admin, Workload workload)
      throws IOException, InterruptedException {
    lastUnhealthyNanos = workload.getElapsedNanos();
    Polling.waitUntil(
        RECOVERY_TIMEOUT,
        () -> {
          StatusReport status = admin.fetchStatus();
          List<String> errors =
              status.nodes().stream()
                  .map(StatusReport.Node::error)
                  .filter(Objects::nonNull)
                  .toList();
          if (!status.available() || !status.fullyReplicated() || !errors.isEmpty()) {
            lastUnhealthyNanos = workload.getElapsedNanos();
            return Optional.of("no recovery: problems=" + status.problems() + ", errors=" + errors);
          }
          return workload.getElapsedNanos() - lastUnhealthyNanos < STABLE_DURATION.toNanos()
              ? Optional.of("the cluster does not stay healthy: " + status.epochChanges())
              : Optional.empty();
        });
    return lastUnhealthyNanos;
  }

  private void verifyLog() throws IOException {
    try (var inspector = new LogInspector(ClientConfig.load(cluster.getClusterFile()))) {
      LogVerification verification = inspector.verifyLog();
      lastVerification = verification;
      if (!verification.consistent()
          || verification.nodes().stream().anyMatch(node -> node.error() != null)) {
        throw new IOException(verification.formatSummary());
      }
    }
  }

  private ChaosResult checkOutcome(ClusterConfig config, Workload workload)
      throws IOException, InterruptedException {
    progress.accept("Checking the history and the log");
    CheckResult checkResult = null;
    try {
      workload.finishHistory();
      checkResult = HistoryChecker.checkHistory(workload.getHistory());
      verifyLog();
    } catch (IOException e) {
      failures.add(e.getMessage());
    }
    for (NodeConfig node : config.nodes()) {
      Path logFile = cluster.getNodeProcess(node.id()).getLogFile();
      try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
        lines
            .filter(DEFECT_PATTERN.asPredicate())
            .findFirst()
            .ifPresent(line -> failures.add(logFile + ": " + line));
      }
    }
    List<Operation> history = workload.getHistory();
    HistoryFile.writeHistory(directory.resolve("history.jsonl"), history);
    var result =
        new ChaosResult(settings.load().seed(), rounds, checkResult, lastVerification, failures);
    Files.writeString(getReportFile(), ChaosReport.formatReport(settings, result, history));
    return result;
  }
}
