package io.sealstore.cli;

import io.sealstore.client.ClientConfig;
import io.sealstore.tools.local.Directories;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code sealstore demo}. */
@Command(
    name = "demo",
    description = "Run and audit an on-sale on a temporary cluster that is sized for this machine.")
final class DemoCommand implements Callable<Integer> {

  private static final int CLIENTS_PER_CPU = 64;
  private static final int MAX_CPU_COUNT = 16;

  @Mixin OutputOption output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Directories.createTemporaryDirectory("sealstore-demo-");
    var cluster = new LocalCluster(directory);
    cluster.stopNodesAtExit(/* shouldDeleteDirectory= */ true);
    cluster.startNodes(LocalTopology.createDefault(1).withFreePorts(), System.err::println);

    int cpuCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_CPU_COUNT);
    var bench = new BenchCommand();
    bench.scale = cpuCount >= 8 ? 0.1 : 0.01;
    bench.clientCount = CLIENTS_PER_CPU * cpuCount;
    bench.threadCount = Math.max(1, cpuCount / 4);
    bench.connectionCount = 2 * bench.threadCount;
    bench.durationSeconds = 10;
    return bench.runBenchmark(ClientConfig.load(cluster.getClusterFile()), output);
  }
}
