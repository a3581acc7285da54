package io.sealstore.cli;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import io.sealstore.bench.BenchReport;
import io.sealstore.bench.BenchReport.Second;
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
  private static final int RUN_SECONDS = 25;
  private static final int COMPARED_SECONDS = 5;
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

  /**
   * One run of the load.
   *
   * @param startMillis the time from the restart until the end of all warm-ups, or 0
   * @param warmCommitCount the median of the run's last seconds, because a machine's speed drifts
   */
  record Run(Scenario scenario, long startMillis, long warmCommitCount, List<Second> seconds) {}

  record Report(List<Run> runs) {}

  @Option(names = "--scenarios", split = ",", description = "Of ${COMPLETION-CANDIDATES} (all).")
  List<Scenario> scenarios = List.of(Scenario.values());

  @Option(names = "--idle", paramLabel = "SECONDS", description = "Before each run (0).")
  int idleSeconds;

  @Option(names = "--overload", description = "Offer four times the capacity (closed loop).")
  boolean isOverload;

  @Option(names = "--no-warm-up", description = "Start the nodes without their warm-up.")
  boolean isWarmUpDisabled;

  @Option(names = "--scale", paramLabel = "S", description = "Data size; 1 is 40M records (0.1).")
  double scale = 0.1;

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
    BenchReport closedLoop = runInThisProcess(listArguments(cluster, /* rate= */ 0));
    List<String> arguments =
        listArguments(cluster, isOverload ? OVERLOAD_FACTOR * estimateCapacity(closedLoop) : 0);
    if (isOverload) {
      // Compiles the code that handles refusals.
      runInThisProcess(arguments);
    }

    List<Run> runs = new ArrayList<>();
    for (Scenario scenario : scenarios.stream().sorted().toList()) {
      long startMillis = restartsNodes(scenario) ? restartNodes(cluster, topology) : 0;
      Thread.sleep(1000L * idleSeconds);
      BenchReport report =
          scenario == Scenario.WARM || scenario == Scenario.NEW_SERVERS
              ? runInThisProcess(arguments)
              : runInNewProcess(arguments);
      runs.add(new Run(scenario, startMillis, getWarmCommitCount(report), report.timeline()));
    }
    output.printResult(
        new Report(runs), runs.stream().map(BenchStartCommand::formatRun).collect(joining("\n")));
    return ExitCode.OK;
  }

  private static long getWarmCommitCount(BenchReport report) {
    return report.timeline().subList(RUN_SECONDS - COMPARED_SECONDS, RUN_SECONDS).stream()
        .mapToLong(Second::commitCount)
        .sorted()
        .toArray()[COMPARED_SECONDS / 2];
  }

  /** Returns the visits per second at the end of a closed loop. */
  private static long estimateCapacity(BenchReport report) {
    return getWarmCommitCount(report)
        * report.finishedVisitsPerSecond()
        / report.commitsPerSecond();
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
  private List<String> listArguments(LocalCluster cluster, long rate) {
    return List.of(
        "onsale",
        "--config=" + cluster.getClusterFile(),
        "--scale=" + scale,
        "--threads=" + threadCount,
        "--clients=" + 512 * threadCount,
        "--connections=" + 3 * threadCount,
        "--rate=" + rate,
        "--warm-up=0",
        "--duration=" + RUN_SECONDS,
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

  private static String formatRun(Run run) {
    var text = new StringBuilder(run.scenario().name().toLowerCase(Locale.ROOT));
    text.append(run.startMillis() > 0 ? ", started in " + run.startMillis() + " ms" : "");
    text.append(String.format(Locale.ROOT, ", %,d commits/s at the end", run.warmCommitCount()));
    for (Second second : run.seconds().subList(0, COMPARED_SECONDS)) {
      long percentage = 100 * second.commitCount() / Math.max(1, run.warmCommitCount());
      text.append(String.format(Locale.ROOT, "\n%4d%% %s", percentage, second.formatText()));
    }
    return text.toString();
  }
}
