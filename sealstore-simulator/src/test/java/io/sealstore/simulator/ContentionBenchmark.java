package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.sealstore.bench.contention.ContentionRun;
import io.sealstore.bench.contention.Shape;
import io.sealstore.bench.contention.Testbed;
import io.sealstore.bench.contention.Traffic;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Runs {@code sealstore bench-contention} in simulated time. The arguments are the seed, the mean
 * time of a hop and of a disk task in microseconds, the duration in seconds, and shapes.
 */
record ContentionBenchmark(SimulatedCluster cluster) implements Testbed {
  public static void main(String[] arguments) {
    for (String name : List.of(arguments).subList(3, arguments.length)) {
      System.out.println(name);
      try (var cluster = startCluster(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]))) {
        Duration duration = Duration.ofSeconds(Long.parseLong(arguments[2]));
        for (Traffic.Summary summary :
            ContentionRun.runShape(
                new ContentionBenchmark(cluster), Shape.valueOf(name), duration)) {
          System.out.println("  " + summary.formatText());
        }
        for (String counter :
            List.of("conflicts", "reservations", "reservation_refusals", "reservation_expiries")) {
          System.out.print(
              "  " + counter + "=" + cluster.getSequencer().getCounter("filter_" + counter));
        }
        System.out.println();
      }
    }
  }

  static SimulatedCluster startCluster(long seed, long hopMicros) {
    ClusterSpec base = ClusterSpec.of(1, 1, 1, 0);
    var settings =
        new NodeSettings(
            NodeSettings.DEFAULT.layout(),
            base.settings().storage(),
            NodeSettings.DEFAULT.reader(),
            NodeSettings.DEFAULT.gateway());
    long hopNanos = MICROSECONDS.toNanos(hopMicros);
    return SimulatedCluster.startCluster(
        seed, new ClusterSpec(base.topology(), settings, hopNanos / 2, hopNanos));
  }

  @Override
  public AsyncSealstoreClient connectClient() {
    return cluster.connectClient().getApi();
  }

  @Override
  public long getNanoTime() {
    return cluster.getSimulation().getNanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return cluster.getSimulation().getRandom();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    cluster.getSimulation().schedule(delayNanos, task);
  }

  @Override
  public <T> T waitForResult(CompletableFuture<T> future) {
    return cluster.waitForResult(future);
  }
}
