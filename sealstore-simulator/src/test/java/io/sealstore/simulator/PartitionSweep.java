package io.sealstore.simulator;

import io.sealstore.simulator.PartitionCheck.Deployment;
import io.sealstore.simulator.PartitionCheck.Result;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the whole set of {@link PartitionCheck}s. */
@Command(
    name = "scripts/partition-check",
    description = "Simulates sets of cut links. Exits with status 1 if one stops commits.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class PartitionSweep implements Callable<Integer> {
  /** All links of the four shared nodes. */
  private static final int SHARED_LINK_COUNT = 6;

  @Option(names = "--links", description = "Check every set of up to this many links.")
  private int maxLinkCount = PartitionCheck.EXHAUSTIVE_LINK_COUNT;

  @Option(names = "--shard-count", description = "Divide all sets into this many equal shards.")
  private int shardCount = 1;

  @Option(names = "--shard-index", description = "Check only this shard, counted from 0.")
  private int shardIndex;

  @Option(names = "--random", description = "The number of random larger sets.")
  private int randomCount = 5000;

  @Option(names = "--threads", description = "The number of sets that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Print every message of one set, as quoted by a failure.")
  private @Nullable String tracedCheck;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PartitionSweep()).execute(arguments));
  }

  @Override
  public Integer call() {
    System.setProperty("log.level", tracedCheck != null ? "INFO" : "OFF");
    if (tracedCheck != null) {
      System.setProperty("trace", "true");
      return runChecks("traced", List.of(PartitionCheck.parseCheck(tracedCheck))) ? 0 : 1;
    }
    Objects.checkIndex(shardIndex, shardCount);
    boolean hasPassed = true;
    for (Deployment deployment : Deployment.values()) {
      boolean isSeparate = deployment == Deployment.SEPARATE;
      List<PartitionCheck> checks =
          PartitionCheck.listExhaustiveChecks(
              deployment, isSeparate ? maxLinkCount : SHARED_LINK_COUNT);
      hasPassed &= runChecks(deployment.name(), selectShard(checks));
    }
    hasPassed &=
        runChecks(
            "random", selectShard(PartitionCheck.drawChecks(Deployment.SEPARATE, randomCount)));
    return hasPassed ? 0 : 1;
  }

  /** A set has the same seed in every division, so the shards add up to one whole run. */
  private List<PartitionCheck> selectShard(List<PartitionCheck> checks) {
    return IntStream.range(0, checks.size())
        .filter(index -> index % shardCount == shardIndex)
        .mapToObj(checks::get)
        .toList();
  }

  private boolean runChecks(String name, List<PartitionCheck> checks) {
    List<Result> results;
    try (var pool = new ForkJoinPool(threadCount)) {
      results = pool.submit(() -> checks.parallelStream().map(this::runCheck).toList()).join();
    }
    long[] gapsMillis =
        results.stream()
            .filter(Result::hasPlacement)
            .mapToLong(result -> result.gap().toMillis())
            .sorted()
            .toArray();
    long failureCount = results.stream().filter(result -> result.violation().isPresent()).count();
    System.out.printf(
        "%s: sets=%d failed=%d withPlacement=%d maxGapMillis=%d maxEpoch=%d%n",
        name,
        results.size(),
        failureCount,
        gapsMillis.length,
        gapsMillis.length == 0 ? 0 : gapsMillis[gapsMillis.length - 1],
        results.stream().mapToLong(Result::epoch).max().orElse(0));
    return failureCount == 0;
  }

  private Result runCheck(PartitionCheck check) {
    Result result;
    try {
      result = check.runCheck();
    } catch (RuntimeException | Error e) {
      // An oracle has found a violation. The other sets still run.
      result = new Result(false, Duration.ZERO, 0, Optional.of("'" + check + "': " + e));
    }
    result.violation().ifPresent(violation -> System.out.println("FAILED " + violation));
    return result;
  }
}
