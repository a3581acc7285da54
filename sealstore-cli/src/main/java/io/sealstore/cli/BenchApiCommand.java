package io.sealstore.cli;

import io.sealstore.bench.api.ApiBenchmark;
import io.sealstore.bench.api.CallTiming;
import io.sealstore.client.SealstoreClient;
import io.sealstore.transport.security.Access;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore bench-api}. */
@Command(name = "bench-api", description = "Write tables named api-* and time every client call.")
final class BenchApiCommand implements Runnable {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Option(names = "--records", paramLabel = "N", description = "Per large table (1000000).")
  int recordCount = 1_000_000;

  @Option(names = "--millis", paramLabel = "N", description = "Measured time per row (400).")
  int durationMillis = 400;

  @Option(names = "--filter", paramLabel = "REGEX", description = "Selects rows by name (all).")
  Pattern filter = Pattern.compile("");

  @Override
  public void run() {
    try (var client = SealstoreClient.connect(config.loadClientConfig(Access.READ_WRITE))) {
      Duration duration = Duration.ofMillis(durationMillis);
      List<CallTiming> timings =
          new ApiBenchmark(client, recordCount, filter, duration, System.err::println)
              .runBenchmark();
      String rows = timings.stream().map(CallTiming::formatRow).collect(Collectors.joining("\n"));
      output.printResult(Map.of("timings", timings), CallTiming.TABLE_HEADER + "\n" + rows);
    }
  }
}
