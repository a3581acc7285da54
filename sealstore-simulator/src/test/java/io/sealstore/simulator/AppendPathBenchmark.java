package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Prints commit latency and message rates of 5 stripes, 6 shards and 33 gateways, with round trips
 * of 2 ms. The arguments are the seed, the staging interval in microseconds or "off", commits per
 * second, and pauses per second. Each pause stops a random node for 10 to 100 ms.
 */
final class AppendPathBenchmark {
  private static final int MEASURED_SECONDS = 5;
  private static final int VALUE_BYTES = 400;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<Long> latenciesNanos = new ArrayList<>();
  private final Map<String, Long> countsByName = new TreeMap<>();
  private final Map<List<String>, Long> lastSendNanosByLink = new HashMap<>();
  private final SplittableRandom pauseRandom;
  private long keyCount;

  private AppendPathBenchmark(SimulatedCluster cluster, long seed) {
    this.pauseRandom = new SplittableRandom(seed);
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    cluster.getNodes(Role.GATEWAY).forEach(_ -> clients.add(cluster.connectClient()));
  }

  public static void main(String[] arguments) {
    StagingSettings staging =
        arguments[1].equals("off")
            ? StagingSettings.OFF
            : StagingSettings.ofInterval(MICROSECONDS.toNanos(Long.parseLong(arguments[1])));
    ClusterSpec base = MessageCensus.createSpec(5, 6, 33);
    var settings =
        new NodeSettings(
            NodeSettings.DEFAULT.layout(),
            base.settings().storage(),
            NodeSettings.DEFAULT.reader(),
            NodeSettings.DEFAULT.gateway().withStaging(staging));
    long latencyNanos = MICROSECONDS.toNanos(500);
    var spec = new ClusterSpec(base.topology(), settings, latencyNanos, latencyNanos);
    long seed = Long.parseLong(arguments[0]);
    try (var cluster = SimulatedCluster.startCluster(seed, spec)) {
      new AppendPathBenchmark(cluster, seed)
          .measureLoad(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    }
  }

  private void measureLoad(int commitsPerSecond, int pausesPerSecond) {
    scheduleArrivals(commitsPerSecond, this::startCommit);
    cluster.runFor(Duration.ofMillis(500));
    latenciesNanos.clear();
    cluster.getNetwork().observeSends(this::countMessage);
    for (int index = 0; index < pausesPerSecond * MEASURED_SECONDS; index++) {
      schedulePause(Duration.ofSeconds(index).toNanos() / pausesPerSecond);
    }
    cluster.runFor(Duration.ofSeconds(MEASURED_SECONDS));
    latenciesNanos.sort(null);
    System.out.printf(
        Locale.ROOT,
        "commitsPerSecond=%d p50=%.1f p90=%.1f p99=%.1f p99.9=%.1f holes=%d epoch=%d%n",
        latenciesNanos.size() / MEASURED_SECONDS,
        getPercentileMillis(0.5),
        getPercentileMillis(0.9),
        getPercentileMillis(0.99),
        getPercentileMillis(0.999),
        cluster.getSequencer().getCounter("sequencer_holes"),
        cluster.getLayout().epoch());
    countsByName.replaceAll((_, count) -> count / MEASURED_SECONDS);
    System.out.println("per second: " + countsByName);
  }

  private void scheduleArrivals(int ratePerSecond, Runnable task) {
    simulation.schedule(
        (long) (simulation.getRandom().nextExponential() * 1e9 / ratePerSecond),
        () -> {
          task.run();
          scheduleArrivals(ratePerSecond, task);
        });
  }

  /** Draws all pauses before the run, from their own sequence, so both paths get the same ones. */
  private void schedulePause(long delayNanos) {
    SimulatedNode node = cluster.getNodes().get(pauseRandom.nextInt(cluster.getNodes().size()));
    simulation.schedule(delayNanos, node::pause);
    simulation.schedule(
        delayNanos + MILLISECONDS.toNanos(pauseRandom.nextInt(10, 101)), node::resume);
  }

  private void startCommit() {
    Key key = Key.of("seats", "seat-" + keyCount++);
    long startNanos = simulation.getNanoTime();
    var _ =
        simulation
            .drawElement(clients)
            .getApi()
            .runTransaction(transaction -> {
              transaction.put(key, new byte[VALUE_BYTES]);
              return completedFuture(true);
            })
            .thenRun(() -> latenciesNanos.add(simulation.getNanoTime() - startNanos));
  }

  /** The messages that one event sends on one link share a packet. */
  private void countMessage(Transmission sent) {
    if (sent.senderId().equals(sent.receiverId())) {
      return;
    }
    countsByName.merge(sent.message().getClass().getSimpleName(), 1L, Long::sum);
    Long nowNanos = simulation.getNanoTime();
    if (!nowNanos.equals(
        lastSendNanosByLink.put(List.of(sent.senderId(), sent.receiverId()), nowNanos))) {
      countsByName.merge("packets from " + getRoleName(sent.senderId()), 1L, Long::sum);
      countsByName.merge("packets to " + getRoleName(sent.receiverId()), 1L, Long::sum);
    }
  }

  private double getPercentileMillis(double fraction) {
    return latenciesNanos.get((int) (latenciesNanos.size() * fraction)) / 1e6;
  }

  private static String getRoleName(String hostId) {
    return hostId.replaceFirst("-.*", "");
  }
}
