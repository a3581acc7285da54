package io.sealstore.systemtest;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientPool;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Opens many connections at once to a local cluster with one gateway, reads a record on each, and
 * prints the time and the gateway's CPU and memory use. Arguments: cluster directory, connection
 * count, round count. The connections of earlier rounds stay open.
 */
final class ConnectionBenchmark {
  private static final int THREAD_COUNT = 4;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1));

  private ConnectionBenchmark() {}

  static void main(String[] arguments) throws IOException {
    var cluster = new LocalCluster(Path.of(arguments[0]));
    int connectionCount = Integer.parseInt(arguments[1]);
    ProcessHandle gateway = cluster.getNodeProcess("gateway-1").findProcess().orElseThrow();
    try (var pool = ClientPool.open(ClientConfig.load(cluster.getClusterFile()), THREAD_COUNT)) {
      for (int round = 1; round <= Integer.parseInt(arguments[2]); round++) {
        long startNanos = System.nanoTime();
        long startCpuMicros = getCpuMicros(gateway);
        long startResidentBytes = getResidentBytes(gateway);
        IntStream.range(0, connectionCount)
            .mapToObj(_ -> readOnNewConnection(pool))
            .toList()
            .forEach(CompletableFuture::join);
        System.out.printf(
            "round=%d elapsedMillis=%d cpuMicrosPerConnection=%d residentBytesPerConnection=%d%n",
            round,
            Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
            (getCpuMicros(gateway) - startCpuMicros) / connectionCount,
            (getResidentBytes(gateway) - startResidentBytes) / connectionCount);
      }
    }
  }

  private static CompletableFuture<?> readOnNewConnection(ClientPool pool) {
    return pool.createConnection()
        .createClient()
        .runReadOnly(OPTIONS, transaction -> transaction.get(Key.of("table", "key")));
  }

  private static long getCpuMicros(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1000;
  }

  private static long getResidentBytes(ProcessHandle process) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
