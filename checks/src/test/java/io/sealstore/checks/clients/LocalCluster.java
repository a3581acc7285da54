package io.sealstore.checks.clients;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A local cluster of separate processes with one shard and two readers. */
final class LocalCluster {
  static final boolean IS_CONTROL = Boolean.getBoolean("control");
  private static final long START_NANOS = System.nanoTime();

  private final Path directory = Path.of(System.getProperty("work"), "cluster");
  private final Path configFile = directory.resolve("cluster.toml");
  private final int memoryLimitMib;

  LocalCluster(int memoryLimitMib) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
      error.printStackTrace(System.out);
      Runtime.getRuntime().halt(2);
    });
    this.memoryLimitMib = memoryLimitMib;
    startNodes();
  }

  /** Starts the nodes that are down. */
  void startNodes() throws Exception {
    runCommand(
        "local",
        "start",
        "--dir",
        directory.toString(),
        "--tolerance",
        "0",
        "--gateways",
        "1",
        "--reader-replicas",
        "2");
  }

  SealstoreClient connectClient() throws Exception {
    return SealstoreClient.connect(ClientConfig.load(configFile));
  }

  void writeCheckpoint() throws Exception {
    runCommand("checkpoint", "--config", configFile.toString());
  }

  /** Kills the node, starts it again, and waits until the cluster is healthy. */
  void restartNode(String nodeId) throws Exception {
    String pidLine = Files.readString(directory.resolve("pids").resolve(nodeId + ".pid"));
    ProcessHandle process =
        ProcessHandle.of(Long.parseLong(pidLine.split("\\s", -1)[0])).orElseThrow();
    process.destroyForcibly();
    process.onExit().get();
    startNodes();
    runCommand("status", "--wait", "--config", configFile.toString());
  }

  private String runCommand(String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("distribution") + "/bin/sealstore"));
    command.addAll(List.of(arguments));
    Path outputFile = Files.createTempFile(directory.getParent(), "command", ".txt");
    var builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder
        .environment()
        .put(
            "SEALSTORE_JAVA_OPTIONS",
            "-Xmx2g -XX:-UsePerfData -Dsealstore.readerMemoryLimitMiB=" + memoryLimitMib);
    int exitCode = builder.start().waitFor();
    if (exitCode != 0) {
      throw new IllegalStateException(
          "command="
              + arguments[0]
              + " ended with exitCode="
              + exitCode
              + ": "
              + Files.readString(outputFile));
    }
    return Files.readString(outputFile);
  }

  static long getElapsedMillis() {
    return (System.nanoTime() - START_NANOS) / 1_000_000;
  }

  static void printProgress(String text) {
    System.out.printf("%6.1f s  %s%n", getElapsedMillis() / 1000.0, text);
  }

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(Math.max(0, millis));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static void exitWithVerdict(boolean hasBug, String description) {
    System.out.println((hasBug ? "BUG: " : "OK: ") + description);
    Runtime.getRuntime().halt(hasBug ? 11 : 10);
  }
}
