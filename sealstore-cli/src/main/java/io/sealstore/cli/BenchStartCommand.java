package io.sealstore.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.bench.BenchReport;
import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import io.sealstore.tools.local.NodeProcess;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** {@code sealstore bench-start}. */
@Command(
    name = "bench-start",
    description = "Compare the first seconds of onsale on new and on warm processes, locally.",
    sortOptions = false)
final class BenchStartCommand implements Callable<Integer> {
  private static final int MEASURED_SECONDS = 5;
  private static final int WARM_SECONDS = 20;
  private static final int OVERLOAD_FACTOR = 4;

  /** The state of the processes when the load begins. */
  enum Scenario {
    /** All have just carried the same load. */
    WARM,
    /** The clients are in a new process, which has only connected. */
    NEW_CLIENTS,
    /** The nodes have been restarted, and have ended their warm-up. */
    NEW_SERVERS,
    /** Both of the above. */
    NEW_BOTH
  }

  /** {@code readyMillis} is the time from the restart until the end of all warm-ups, or 0. */
  record Run(
      Scenario scenario, boolean isOverload, long readyMillis, List<BenchReport.Second> seconds) {}

  record Report(long warmCommitsPerSecond, List<Run> runs) {}

  @Option(names = "--scenarios", split = ",", description = "Of ${COMPLETION-CANDIDATES} (all).")
  List<Scenario> scenarios = List.of(Scenario.values());

  @Option(names = "--idle", paramLabel = "SECONDS", description = "Before each run (0).")
  int idleSeconds;

  @Option(names = "--overload", description = "Offer four times the capacity (closed loop).")
  boolean isOverload;

  @Option(names = "--no-warm-up", description = "Start the nodes without their warm-up.")
  boolean isWarmUpDisabled;

  @Option(names = "--scale", paramLabel = "S", description = "Data size; 1 is 40M records (0.02).")
  double scale = 0.02;

  @Option(names = "--threads", paramLabel = "N", description = "Client threads (CPUs / 4).")
  int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  @Option(names = "--tls", description = "Use mutual TLS.")
  boolean isTlsRequired;

  @Mixin TopologyOptions shape;
  @Mixin OutputOption output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (idleSeconds < 0) {
      throw new IllegalArgumentException("idle=" + idleSeconds + " is negative");
    }
    var cluster = new LocalCluster(Directories.createTemporaryDirectory("sealstore-bench-"));
    cluster.stopNodesAtExit(/* shouldDeleteDirectory= */ true);
    LocalTopology topology =
        shape.applyTo(LocalTopology.createDefault(shape.getTolerance()).withFreePorts());
    cluster.startNodes(topology, isTlsRequired, System.err::println);
    BenchReport warm = runInThisProcess(listArguments(cluster, WARM_SECONDS, 0));
    long rate = isOverload ? OVERLOAD_FACTOR * warm.finishedVisitsPerSecond() : 0;
    List<String> arguments = listArguments(cluster, 0, rate);
    if (isOverload) {
      // Compiles the code that handles refusals.
      runInThisProcess(arguments);
    }

    List<Run> runs = new ArrayList<>();
    for (Scenario scenario : scenarios.stream().sorted().toList()) {
      long readyMillis = restartsNodes(scenario) ? restartNodes(cluster, topology) : 0;
      Thread.sleep(1000L * idleSeconds);
      BenchReport report =
          scenario == Scenario.WARM || scenario == Scenario.NEW_SERVERS
              ? runInThisProcess(arguments)
              : runInNewProcess(arguments);
      runs.add(new Run(scenario, isOverload, readyMillis, report.timeline()));
    }
    var report = new Report(warm.commitsPerSecond(), runs);
    output.printResult(report, formatReport(report));
    return ExitCode.OK;
  }

  private static boolean restartsNodes(Scenario scenario) {
    return scenario == Scenario.NEW_SERVERS || scenario == Scenario.NEW_BOTH;
  }

  /** After the checkpoint, the readers have no log to replay, which would warm them. */
  private long restartNodes(LocalCluster cluster, LocalTopology topology)
      throws IOException, InterruptedException {
    cluster.runCheckpoint();
    cluster.terminateNodes();
    long startNanos = System.nanoTime();
    cluster.setWarmUpEnabled(!isWarmUpDisabled);
    cluster.startNodes(topology, isTlsRequired, System.err::println);
    cluster.waitUntilWarm();
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Returns the arguments of {@code sealstore bench}. A {@code rate} of 0 is a closed loop. */
  private List<String> listArguments(LocalCluster cluster, int warmUpSeconds, long rate) {
    return List.of(
        "onsale",
        "--config=" + cluster.getClusterFile(),
        "--scale=" + scale,
        "--threads=" + threadCount,
        "--clients=" + 512 * threadCount,
        "--connections=" + 3 * threadCount,
        "--rate=" + rate,
        "--warm-up=" + warmUpSeconds,
        "--duration=" + MEASURED_SECONDS,
        "--json");
  }

  private static BenchReport runInThisProcess(List<String> arguments) throws InterruptedException {
    var command = CommandLine.populateCommand(new BenchCommand(), arguments.toArray(String[]::new));
    return checkAudit(command.measureReport(command.loadClientConfig()));
  }

  private static BenchReport runInNewProcess(List<String> arguments)
      throws IOException, InterruptedException {
    var builder = new ProcessBuilder(NodeProcess.getLauncher(), "bench");
    builder.command().addAll(arguments);
    Process process = builder.redirectError(Redirect.INHERIT).start();
    byte[] json = process.getInputStream().readAllBytes();
    if (process.waitFor() != ExitCode.OK) {
      throw new IOException("sealstore bench failed with exitCode=" + process.exitValue());
    }
    return JsonMapper.shared().readValue(json, BenchReport.class);
  }

  private static BenchReport checkAudit(BenchReport report) {
    if (!report.auditPassed()) {
      throw new IllegalStateException("the audit failed with violations=" + report.violations());
    }
    return report;
  }

  private static String formatReport(Report report) {
    var text =
        new StringBuilder(
            String.format(Locale.ROOT, "warm rate: %,d commits/s", report.warmCommitsPerSecond()));
    for (Run run : report.runs()) {
      text.append("\n\n").append(run.scenario().name().toLowerCase(Locale.ROOT));
      text.append(run.readyMillis() > 0 ? ", ready after " + run.readyMillis() + " ms" : "");
      for (BenchReport.Second second : run.seconds().subList(0, MEASURED_SECONDS)) {
        long percentage = 100 * second.commitCount() / Math.max(1, report.warmCommitsPerSecond());
        text.append(String.format(Locale.ROOT, "\n%4d%% %s", percentage, second.formatText()));
      }
    }
    return text.toString();
  }
}
