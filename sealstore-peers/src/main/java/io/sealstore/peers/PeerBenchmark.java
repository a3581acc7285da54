package io.sealstore.peers;

import io.etcd.jetcd.KV;
import io.sealstore.bench.BenchOptions;
import io.sealstore.bench.BenchReport;
import io.sealstore.bench.Benchmark;
import io.sealstore.bench.Generator;
import io.sealstore.bench.onsale.OnsaleWorkload;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** Runs onsale on a store that is set up as in scripts/benchmarks/peers.py, and prints JSON. */
@Command(name = "peer-benchmark")
public final class PeerBenchmark implements Callable<Integer> {
  private static final double HOT_SHARE = 0.3;
  private static final int ETCD_CHANNEL_COUNT = 4;

  @Parameters(paramLabel = "STORE")
  String storeName;

  @Option(names = "--host")
  String host = "127.0.0.1";

  @Option(names = "--port", required = true)
  int port;

  @Option(names = "--server-pids", split = ",")
  List<Long> serverPids = List.of();

  @Option(names = "--clients", required = true)
  int clientCount;

  @Option(names = "--pool-size", description = "Connections per generator (one per client).")
  int poolSize;

  @Option(names = "--rate", description = "Visits per second of all generators (closed loop).")
  double visitsPerSecond;

  @Option(names = "--generators")
  int generatorCount = 1;

  @Option(names = "--generator")
  int generatorIndex;

  @Option(names = "--scale", required = true)
  double scale;

  @Option(names = "--warm-up", required = true)
  int warmUpSeconds;

  @Option(names = "--duration", required = true)
  int durationSeconds;

  @Option(names = "--seed", required = true)
  long seed;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PeerBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    var options =
        new BenchOptions(
            scale,
            clientCount,
            /* connectionCount= */ poolSize == 0 ? clientCount : poolSize * generatorCount,
            visitsPerSecond,
            BenchOptions.Burst.NONE,
            HOT_SHARE,
            Duration.ofSeconds(warmUpSeconds),
            Duration.ofSeconds(durationSeconds),
            seed);
    var generator = new Generator(generatorIndex, generatorCount);
    List<ProcessHandle> servers = serverPids.stream().map(PeerBenchmark::findProcess).toList();
    try (var store =
        new PeerStore(
            createConnector(), servers, storeName.equals("postgres-function"), poolSize)) {
      BenchReport report =
          new Benchmark(store, new OnsaleWorkload(scale), options, generator, System.err::println)
              .runBenchmark();
      System.out.println(JsonMapper.shared().writeValueAsString(report));
      return report.auditPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private Callable<PeerConnection> createConnector() throws IOException, SQLException {
    if (storeName.startsWith("postgres")) {
      var connection = new PostgresFunctionConnection(host, port);
      connection.createSchema();
      connection.close();
    }
    return switch (storeName) {
      case "valkey" -> () -> new ValkeyConnection(host, port);
      case "postgres-function" -> () -> new PostgresFunctionConnection(host, port);
      case "postgres-serializable" -> () -> new PostgresSerializableConnection(host, port);
      case "etcd" -> {
        List<KV> channels =
            Stream.generate(() -> EtcdConnection.openChannel(host, port))
                .limit(ETCD_CHANNEL_COUNT)
                .toList();
        var connectionCount = new AtomicInteger();
        yield () ->
            new EtcdConnection(channels.get(connectionCount.getAndIncrement() % channels.size()));
      }
      default -> throw new IllegalArgumentException("store=" + storeName + " is unknown");
    };
  }

  private static ProcessHandle findProcess(long pid) {
    return ProcessHandle.of(pid)
        .orElseThrow(() -> new IllegalArgumentException("server pid=" + pid + " is not running"));
  }
}
