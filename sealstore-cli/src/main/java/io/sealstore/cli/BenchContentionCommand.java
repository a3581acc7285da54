package io.sealstore.cli;

import static java.util.stream.Collectors.joining;

import io.sealstore.bench.contention.ContentionRun;
import io.sealstore.bench.contention.RealTestbed;
import io.sealstore.bench.contention.Shape;
import io.sealstore.bench.contention.Traffic;
import io.sealstore.transport.security.Access;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore bench-contention}. */
@Command(
    name = "bench-contention",
    description = "Time transactions that compete for keys, and unrelated ones beside them.")
final class BenchContentionCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Parameters(paramLabel = "SHAPE", description = "One of: ${COMPLETION-CANDIDATES}.")
  Shape shape = Shape.OVERLOADED_KEY;

  @Option(
      names = "--scale",
      paramLabel = "S",
      description = "Of its rates and clients, up to 10 (1).")
  double scale = 1;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Of the arrivals (10).")
  int durationSeconds = 10;

  @Override
  public Integer call() {
    if (!(scale > 0 && scale <= 10) || durationSeconds < 1) {
      throw new IllegalArgumentException(
          "scale=" + scale + " must be in (0, 10] and duration=" + durationSeconds + " positive");
    }
    try (var testbed = new RealTestbed(config.loadClientConfig(Access.READ_WRITE))) {
      List<Traffic.Summary> summaries =
          ContentionRun.runShape(testbed, shape, Duration.ofSeconds(durationSeconds), scale);
      output.printResult(
          summaries, summaries.stream().map(Traffic.Summary::formatText).collect(joining("\n")));
    }
    return ExitCode.OK;
  }
}
