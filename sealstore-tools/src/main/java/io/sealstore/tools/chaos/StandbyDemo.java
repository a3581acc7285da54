package io.sealstore.tools.chaos;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.checker.CheckResult;
import io.sealstore.checker.HistoryChecker;
import io.sealstore.checker.history.HistoryFile;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.workload.Workload;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.log.SharedHistory;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.admin.StatusReport;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import io.sealstore.tools.standby.LostCommitExport;
import io.sealstore.tools.standby.StandbyAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs a primary and its standby on this machine, with a delay between them, through every change
 * of their roles. One recorded workload with a client of both spans all steps.
 */
public final class StandbyDemo {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** For this long the primary commits behind the cut link, before it fails. */
  private static final Duration LOSS_DURATION = Duration.ofSeconds(1);

  /** Longer than the timeout of a recorded call. */
  private static final Duration CALL_DURATION = Duration.ofSeconds(6);

  private static final ProxyNetwork.Rule CUT =
      new ProxyNetwork.Rule((_, _) -> true, ProxyNetwork.INFINITE_DELAY);

  /**
   * The inputs of a run.
   *
   * @param lagDuration for how long the lag is measured
   * @param onsaleRate the visits per second of an additional load until the switchback, or 0
   */
  public record Settings(
      LocalTopology first,
      LocalTopology second,
      Duration roundTrip,
      Duration lagDuration,
      Workload.Settings load,
      int onsaleRate) {}

  /** The time from the acknowledgement of a commit until a stale read on the standby returns it. */
  public record Lag(int sampleCount, long medianMillis, long p99Millis, long maxMillis) {}

  /**
   * {@code commitGapMillis} is the longest time without a commit, during the step and just after.
   */
  public record Step(String name, long durationMillis, long commitGapMillis) {}

  /** {@code lostCommitCount} counts the acknowledged ones, which the export must all have. */
  public record Result(
      Lag lag,
      List<Step> steps,
      int lostCommitCount,
      int unexportedCommitCount,
      CheckResult history) {
    public boolean isValid() {
      return history.valid() && unexportedCommitCount == 0;
    }
  }

  private interface Action {
    void runAction() throws IOException, InterruptedException;
  }

  /** One cluster, and the file through which the other and the operator reach it with the delay. */
  private record Region(
      LocalCluster cluster, ProxyNetwork network, ClientConfig direct, ClientConfig remote) {}

  private final Path directory;
  private final Settings settings;
  private final Consumer<String> progress;
  private final List<Step> steps = new ArrayList<>();

  public StandbyDemo(Path directory, Settings settings, Consumer<String> progress) {
    this.directory = directory;
    this.settings = settings;
    this.progress = progress;
  }

  /** Stops the nodes at its end, and keeps their files. */
  public Result runDemo() throws IOException, InterruptedException {
    Region first = createRegion("first", settings.first());
    Region second = createRegion("second", settings.second());
    try (var _ = first.network();
        var _ = second.network()) {
      first.cluster().startNodes(settings.first(), progress);
      second.cluster().setForStandby(true);
      second.cluster().startNodes(settings.second(), progress);
      try (var admin = new StandbyAdmin(second.remote(), TIMEOUT)) {
        admin.startStandby(first.remote());
      }
      try (var workload =
          new Workload(first.direct().withStandby(second.direct()), settings.load())) {
        Lag lag = runPlannedSteps(first, second, workload);
        return runFailover(first, second, workload, lag);
      }
    } finally {
      first.cluster().stopNodes();
      second.cluster().stopNodes();
    }
  }

  private Region createRegion(String name, LocalTopology topology) throws IOException {
    var cluster = new LocalCluster(Files.createDirectories(directory.resolve(name)));
    cluster.stopNodesAtExit(/* shouldDeleteDirectory= */ false);
    var network =
        new ProxyNetwork(
            cluster.prepareConfig(topology, /* isTlsRequired= */ false),
            settings.roundTrip().dividedBy(2));
    Path remoteFile = cluster.getOverrideFile("remote");
    network.createProxiedConfig(ProxyNetwork.CLIENTS).save(remoteFile);
    return new Region(
        cluster,
        network,
        ClientConfig.load(cluster.getClusterFile()),
        ClientConfig.load(remoteFile));
  }

  private Lag runPlannedSteps(Region first, Region second, Workload workload)
      throws IOException, InterruptedException {
    Lag lag;
    try (OnsaleLoad onsale = startOnsale(first, second)) {
      if (onsale != null) {
        onsale.waitUntilMeasuring();
      }
      lag = measureLag(first, second);
      progress.accept(lag.toString());
      runStep("switchover", workload, () -> promote(second, /* isForced= */ false));
      waitUntilHealthy(first);
      runStep("switchback", workload, () -> promote(first, /* isForced= */ false));
      if (onsale != null) {
        onsale.waitForAudit();
      }
    }
    waitUntilHealthy(second);
    runStep(
        "cut link, trim and catch-up",
        workload,
        () -> {
          setCut(first, second, true);
          first.cluster().runCheckpoint();
          setCut(first, second, false);
          waitUntilHealthy(second);
        });
    runStep(
        "interrupted switchover",
        workload,
        () -> promoteWithInterruption(second, first, /* isForced= */ false));
    waitUntilHealthy(first);
    runStep(
        "interrupted switchback",
        workload,
        () -> promoteWithInterruption(first, second, /* isForced= */ false));
    waitUntilHealthy(second);
    return lag;
  }

  private Result runFailover(Region first, Region second, Workload workload, Lag lag)
      throws IOException, InterruptedException {
    long cutNanos = workload.getElapsedNanos();
    setCut(first, second, true);
    Thread.sleep(LOSS_DURATION);
    first.cluster().stopNodes();
    // The operator is in the region that is left.
    var survivor = new Region(second.cluster(), second.network(), second.direct(), second.direct());
    runStep(
        "interrupted forced failover",
        workload,
        () -> promoteWithInterruption(survivor, first, /* isForced= */ true));
    long failoverNanos = workload.getElapsedNanos();
    workload.finishHistory();
    setCut(first, second, false);
    for (NodeConfig node : first.direct().cluster().nodes()) {
      first.cluster().launchNode(node.id());
    }
    Polling.waitUntil(TIMEOUT, () -> findOtherMode(first, "deposed"));
    Path lostFile = directory.resolve("lost.jsonl");
    progress.accept(
        LostCommitExport.exportCommits(first.direct(), second.direct(), 0, lostFile, TIMEOUT)
            .toString());
    SharedHistory shared;
    try (var admin = new ClusterAdmin(second.direct())) {
      shared = admin.fetchLayout().getReplication().history();
    }
    List<Operation> history = workload.getHistory();
    HistoryFile.writeHistory(directory.resolve("history.jsonl"), history);
    Set<Long> lostPositions =
        history.stream()
            .filter(operation ->
                operation.status() == Operation.Status.COMMITTED
                    && shared.isLost(operation.position()))
            .map(Operation::position)
            .collect(Collectors.toCollection(HashSet::new));
    int lostCount = lostPositions.size();
    for (String line : Files.readAllLines(lostFile)) {
      lostPositions.remove(JsonMapper.shared().readTree(line).path("position").asLong());
    }
    List<Operation> survivors =
        SurvivingHistory.removeLoss(
            history, shared, cutNanos - CALL_DURATION.toNanos(), failoverNanos);
    return new Result(
        lag, steps, lostCount, lostPositions.size(), HistoryChecker.checkHistory(survivors));
  }

  private @Nullable OnsaleLoad startOnsale(Region first, Region second) throws IOException {
    return settings.onsaleRate() == 0
        ? null
        : new OnsaleLoad(
            first.cluster().getClusterFile(),
            directory.resolve("onsale.txt"),
            settings.onsaleRate(),
            settings.lagDuration(),
            "--standby-config=" + second.cluster().getClusterFile());
  }

  /** Samples at a fixed rate, so that a stall of the standby counts for its whole duration. */
  private Lag measureLag(Region primary, Region standby) throws InterruptedException {
    List<CompletableFuture<Long>> samples = new ArrayList<>();
    Key key = Key.of("standby-demo", "lag");
    try (var writer = SealstoreClient.connect(primary.direct());
        var reader = SealstoreClient.connect(standby.direct())) {
      for (long endNanos = System.nanoTime() + settings.lagDuration().toNanos();
          System.nanoTime() < endNanos; ) {
        Position position =
            writer.commitConditionally(Map.of(), writes -> writes.put(key, new byte[0])).position();
        long startNanos = System.nanoTime();
        var options =
            TransactionOptions.DEFAULT
                .withReadMode(ReadMode.STALE)
                .withMinimumPosition(position)
                .withTimeout(TIMEOUT);
        samples.add(
            reader
                .getAsyncClient()
                .runReadOnly(options, view -> view.get(key))
                .thenApply(_ -> NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
        Thread.sleep(Duration.ofMillis(20));
      }
      long[] millis = samples.stream().mapToLong(CompletableFuture::join).sorted().toArray();
      return new Lag(
          millis.length,
          millis[millis.length / 2],
          millis[millis.length * 99 / 100],
          millis[millis.length - 1]);
    }
  }

  /** Returns once a call that began after {@code action} has committed. */
  private void runStep(String name, Workload workload, Action action)
      throws IOException, InterruptedException {
    long startNanos = workload.getElapsedNanos();
    action.runAction();
    long endNanos = workload.getElapsedNanos();
    Supplier<Stream<Operation>> commits =
        () ->
            workload.getHistory().stream()
                .filter(operation -> operation.status() == Operation.Status.COMMITTED);
    Polling.waitUntil(
        TIMEOUT,
        () ->
            commits.get().anyMatch(commit -> commit.invokeNanos() > endNanos)
                ? Optional.empty()
                : Optional.of("no commit has followed the " + name));
    long previousNanos = startNanos;
    long gapNanos = 0;
    for (long nanos :
        commits
            .get()
            .mapToLong(Operation::completeNanos)
            .filter(time -> time > startNanos)
            .sorted()
            .toArray()) {
      gapNanos = Math.max(gapNanos, nanos - previousNanos);
      previousNanos = nanos;
    }
    steps.add(
        new Step(
            name, NANOSECONDS.toMillis(endNanos - startNanos), NANOSECONDS.toMillis(gapNanos)));
    progress.accept(steps.getLast().toString());
  }

  private static void promote(Region standby, boolean isForced)
      throws IOException, InterruptedException {
    try (var admin = new StandbyAdmin(standby.remote(), TIMEOUT)) {
      var _ = isForced ? admin.failOver() : admin.switchOver();
    }
  }

  /**
   * Ends the command and kills the standby's sequencer in mid-change, and then repeats the command.
   */
  private static void promoteWithInterruption(Region standby, Region primary, boolean isForced)
      throws IOException, InterruptedException {
    String sequencerId;
    try (var admin = new ClusterAdmin(standby.direct())) {
      sequencerId = admin.fetchLayout().sequencer().nodeId();
    }
    Thread command =
        Thread.startVirtualThread(() -> {
          try {
            promote(standby, isForced);
          } catch (IOException | InterruptedException _) {
            // The repeat reports a lasting failure.
          }
        });
    if (isForced) {
      Thread.sleep(LOSS_DURATION);
    } else {
      Polling.waitUntil(TIMEOUT, () -> findOtherMode(primary, "standby"));
    }
    command.interrupt();
    standby.cluster().stopNode(sequencerId);
    command.join();
    promote(standby, isForced);
    standby.cluster().launchNode(sequencerId);
  }

  private static Optional<String> findOtherMode(Region region, String mode) {
    try (var admin = new ClusterAdmin(region.direct())) {
      StatusReport.Pairing pairing = admin.fetchStatus().replication();
      return pairing != null && pairing.mode().equals(mode)
          ? Optional.empty()
          : Optional.of("the cluster has replication=" + pairing + ", expected mode=" + mode);
    }
  }

  /** A standby is healthy only once it has caught up. */
  private static void waitUntilHealthy(Region region) throws IOException, InterruptedException {
    try (var admin = new ClusterAdmin(region.direct())) {
      Polling.waitUntil(
          TIMEOUT,
          () -> {
            StatusReport status = admin.fetchStatus();
            Long lagMillis = status.replication() == null ? null : status.replication().lagMillis();
            return status.isHealthy()
                    && lagMillis != null
                    && lagMillis < NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS)
                ? Optional.empty()
                : Optional.of(
                    "the standby has lagMillis="
                        + lagMillis
                        + " and problems="
                        + status.problems());
          });
    }
  }

  private static void setCut(Region first, Region second, boolean isCut) {
    for (ProxyNetwork network : List.of(first.network(), second.network())) {
      if (isCut) {
        network.addRule(CUT);
      } else {
        network.removeRule(CUT);
      }
    }
  }
}
