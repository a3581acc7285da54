package io.sealstore.cli;

import io.sealstore.bench.isolation.Disturbance;
import io.sealstore.bench.isolation.IsolationBenchmark;
import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.Role;
import io.sealstore.transport.security.Access;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore bench-isolation}. */
@Command(
    name = "bench-isolation",
    description = "Time small transactions beside one client's expensive requests.")
final class BenchIsolationCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Parameters(paramLabel = "DISTURBANCE", description = "One of: ${COMPLETION-CANDIDATES}.")
  Disturbance disturbance = Disturbance.QUEUE_HEAD;

  @Option(names = "--scale", paramLabel = "S", description = "Size of its data, up to 1 (1).")
  double scale = 1;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Of each phase (10).")
  int durationSeconds = 10;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (!(scale > 0 && scale <= 1) || durationSeconds < 1) {
      throw new IllegalArgumentException(
          "scale=" + scale + " must be in (0, 1] and duration=" + durationSeconds + " positive");
    }
    ClientConfig clientConfig = config.loadClientConfig(Access.READ_WRITE);
    String gatewayId = clientConfig.cluster().toTopology().getNodeIds(Role.GATEWAY).getFirst();
    IsolationBenchmark.Report report =
        IsolationBenchmark.runBenchmark(
            clientConfig.withPreferredGateway(gatewayId),
            disturbance,
            scale,
            Duration.ofSeconds(durationSeconds));
    output.printResult(report, report.formatText());
    return ExitCode.OK;
  }
}
