package io.sealstore.cli;

import io.sealstore.bench.BenchOptions;
import io.sealstore.bench.BenchReport;
import io.sealstore.bench.Benchmark;
import io.sealstore.bench.Generator;
import io.sealstore.bench.WorkloadType;
import io.sealstore.bench.onsale.OnsaleForm;
import io.sealstore.bench.store.SealstoreStore;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ReadMode;
import io.sealstore.transport.security.Access;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore bench}. */
@Command(name = "bench", description = "Load a workload's data if absent, run it and audit it.")
final class BenchCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Parameters(paramLabel = "WORKLOAD", description = "One of: ${COMPLETION-CANDIDATES}.")
  WorkloadType workloadType = WorkloadType.ONSALE;

  @Option(names = "--scale", paramLabel = "S", description = "Data size; 1 is 40M records (0.1).")
  double scale = 0.1;

  @Option(names = "--clients", paramLabel = "N", description = "Independent clients (1024).")
  int clientCount = 1024;

  @Option(names = "--connections", paramLabel = "N", description = "Shared by them (one each).")
  @Nullable Integer connectionCount;

  @Option(names = "--rate", paramLabel = "R", description = "Visits per second (closed loop).")
  double visitsPerSecond;

  @Option(names = "--burst", paramLabel = "FACTOR", description = "Multiplies the rate (1).")
  double burstFactor = 1;

  @Option(
      names = "--burst-start",
      paramLabel = "SECONDS",
      description = "Measured time before (3).")
  int burstStartSecond = 3;

  @Option(names = "--burst-duration", paramLabel = "SECONDS", description = "Its length (10).")
  int burstDurationSeconds = 10;

  @Option(names = "--hot-share", paramLabel = "S", description = "Hot transactions (0.3).")
  double hotShare = 0.3;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Measured time (15).")
  int durationSeconds = 15;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Unmeasured time (5).")
  int warmUpSeconds = 5;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the visits (1).")
  long seed = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Client threads (CPUs / 3).")
  int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 3);

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "Processes that share the clients and the rate (1).")
  int generatorCount = 1;

  @Option(names = "--generator", paramLabel = "INDEX", description = "This one, from 0 (0).")
  int generatorIndex;

  @Option(
      names = "--read-mode",
      paramLabel = "MODE",
      description = "Of holds: barrier (default) or optimistic.")
  ReadMode readMode = ReadMode.BARRIER;

  @Option(
      names = "--one-round-trip",
      description = "Of onsale: send the reads as conditions (interactive).")
  boolean isOneRoundTrip;

  @Option(
      names = "--expiring-holds",
      description = "Of onsale: holds and their seats expire after 10 s.")
  boolean hasExpiringHolds;

  @Option(
      names = "--idempotent-payments",
      description = "Of onsale: payments have deadline keys, and a tenth are sent twice.")
  boolean hasIdempotentPayments;

  @Option(names = "--preferred-gateway", paramLabel = "ID", description = "Of all connections.")
  @Nullable String preferredGatewayId;

  @Override
  public Integer call() throws InterruptedException {
    return runBenchmark(loadClientConfig(), output);
  }

  ClientConfig loadClientConfig() {
    ClientConfig clientConfig = config.loadClientConfig(Access.READ_WRITE);
    return preferredGatewayId == null
        ? clientConfig
        : clientConfig.withPreferredGateway(preferredGatewayId);
  }

  /** Runs this benchmark, prints its report and returns the exit code. */
  int runBenchmark(ClientConfig clientConfig, OutputOption reportOutput)
      throws InterruptedException {
    BenchReport report = measureReport(clientConfig);
    reportOutput.printResult(report, report.formatText());
    return report.auditPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  BenchReport measureReport(ClientConfig clientConfig) throws InterruptedException {
    if (isOneRoundTrip && workloadType != WorkloadType.ONSALE) {
      throw new IllegalArgumentException(
          "--one-round-trip needs the workload onsale, not workload=" + workloadType);
    }
    var form = OnsaleForm.of(hasExpiringHolds, hasIdempotentPayments);
    if (!form.equals(OnsaleForm.PLAIN) && (isOneRoundTrip || workloadType != WorkloadType.ONSALE)) {
      throw new IllegalArgumentException(
          "--expiring-holds and --idempotent-payments need the workload onsale without --one-round-trip");
    }
    var options =
        new BenchOptions(
            scale,
            clientCount,
            connectionCount == null ? clientCount : connectionCount,
            visitsPerSecond,
            new BenchOptions.Burst(burstFactor, burstStartSecond, burstDurationSeconds),
            hotShare,
            Duration.ofSeconds(warmUpSeconds),
            Duration.ofSeconds(durationSeconds),
            seed);
    var generator = new Generator(generatorIndex, generatorCount);
    try (var store = new SealstoreStore(clientConfig, threadCount, readMode, isOneRoundTrip)) {
      return new Benchmark(
              store,
              workloadType.createWorkload(options, form),
              options,
              generator,
              System.err::println)
          .runBenchmark();
    }
  }
}
