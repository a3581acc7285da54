package io.sealstore.simulator;

import io.sealstore.simulator.runtime.OracleFailure;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.SimulationFailure;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds in parallel. */
@Command(
    name = "scripts/simulate",
    description = "Runs random simulations. Exits with status 1 if one violates a property.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  private long seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failed seeds.")
  private long maxFailureCount = 20;

  @Option(names = "--trace", description = "Print every message, fault and operation.")
  private boolean isTracing;

  private final Coverage coverage = new Coverage();
  private final AtomicLong nextIndex = new AtomicLong();
  private final AtomicLong passCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong simulatedNanos = new AtomicLong();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    System.setProperty("log.level", isTracing ? "INFO" : "OFF");
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < (isTracing ? 1 : threadCount); index++) {
        executor.execute(this::runSeeds);
      }
    }
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    System.out.print(isTracing ? "" : coverage.formatTable());
    System.out.printf(
        Locale.ROOT,
        "firstSeed=%d passed=%d failed=%d simulatedSeconds=%.0f wallSeconds=%.1f cpuSeconds=%d%n",
        firstSeed,
        passCount.get(),
        failureCount.get(),
        simulatedNanos.get() / 1e9,
        (System.nanoTime() - startNanos) / 1e9,
        cpuTime.toSeconds());
    return passCount.get() == seedCount ? 0 : 1;
  }

  private void runSeeds() {
    long index;
    while ((index = nextIndex.getAndIncrement()) < seedCount
        && failureCount.get() < maxFailureCount) {
      runSeed(firstSeed + index);
    }
  }

  private void runSeed(long seed) {
    var simulation = new Simulation(seed);
    if (isTracing) {
      simulation.setTraceOutput(System.out::println);
    }
    try {
      coverage.addRun(RandomRun.runSeed(simulation, _ -> {}).getPathCounts());
      passCount.incrementAndGet();
    } catch (RuntimeException | Error e) {
      failureCount.incrementAndGet();
      String message =
          (e instanceof SimulationFailure || e instanceof OracleFailure
                  ? e
                  : simulation.createFailure(e))
              .getMessage();
      System.out.printf("FAILED %s%n  Rerun: scripts/simulate --seed %d --trace%n", message, seed);
      if (isTracing) {
        e.printStackTrace(System.out);
      }
    }
    simulatedNanos.addAndGet(simulation.getNanoTime());
  }
}
