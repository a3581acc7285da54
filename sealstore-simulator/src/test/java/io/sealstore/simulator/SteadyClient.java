package io.sealstore.simulator;

import io.sealstore.Key;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * An open-loop client that reads and writes a new record at random intervals. Every second
 * transaction needs a read barrier.
 */
final class SteadyClient {

  private final SimulatedClient client;
  private final Simulation simulation;
  private final long maxIntervalNanos;
  private final NavigableSet<Long> openStartsNanos = new TreeSet<>();
  private final List<Long> gapsNanos = new ArrayList<>();
  private long startCount;
  private long lastCommitNanos;
  private long maxLatencyNanos;

  SteadyClient(SimulatedCluster cluster, Duration maxInterval) {
    this(cluster, cluster.connectClient(), maxInterval);
  }

  SteadyClient(SimulatedCluster cluster, SimulatedClient client, Duration maxInterval) {
    this.maxIntervalNanos = maxInterval.toNanos();
    this.client = client;
    this.simulation = cluster.getSimulation();
    startTransaction();
  }

  void resetMeasurements() {
    gapsNanos.clear();
    maxLatencyNanos = 0;
  }

  /** Returns the times without a commit that exceed {@code minGap}. */
  List<Duration> getGapsAbove(Duration minGap) {
    return gapsNanos.stream()
        .map(Duration::ofNanos)
        .filter(gap -> gap.compareTo(minGap) > 0)
        .toList();
  }

  /** Returns the longest time without a commit, which may be the time since the last. */
  Duration getMaxGap() {
    long openNanos = simulation.getNanoTime() - lastCommitNanos;
    return Duration.ofNanos(gapsNanos.stream().reduce(openNanos, Math::max));
  }

  /** A transaction that has failed counts as still running. */
  Duration getMaxLatency() {
    long openNanos =
        openStartsNanos.isEmpty() ? 0 : simulation.getNanoTime() - openStartsNanos.first();
    return Duration.ofNanos(Math.max(maxLatencyNanos, openNanos));
  }

  private void startTransaction() {
    long startNanos = simulation.getNanoTime();
    openStartsNanos.add(startNanos);
    Key key = Key.of(ScenarioClient.TABLE, client.getId() + "-" + startCount++);
    ReadMode mode = startCount % 2 == 0 ? ReadMode.BARRIER : ReadMode.OPTIMISTIC;
    var _ =
        client
            .getApi()
            .runTransaction(
                TransactionOptions.DEFAULT.withReadMode(mode),
                transaction ->
                    transaction
                        .get(key)
                        .thenAccept(_ -> transaction.put(key, new byte[1]))
                        .thenApply(_ -> true))
            .thenRun(() -> recordCommit(startNanos));
    simulation.schedule(
        simulation.getRandom().nextLong(1, maxIntervalNanos), this::startTransaction);
  }

  private void recordCommit(long startNanos) {
    long nowNanos = simulation.getNanoTime();
    openStartsNanos.remove(startNanos);
    maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - startNanos);
    gapsNanos.add(nowNanos - lastCommitNanos);
    lastCommitNanos = nowNanos;
  }
}
