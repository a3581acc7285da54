package io.sealstore.testkit;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A server process with all roles, on free loopback ports and in a temporary directory. It ends
 * with {@link #close} or with this JVM.
 *
 * <p>The system property {@code sealstore.launcher} is the path of the archive's {@code
 * bin/sealstore}, which by default must be on {@code PATH}. That script finds Java 25.
 */
public final class TestStore implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  /** Ends the command at the end of its input, which also follows a SIGKILL of this JVM. */
  private static final String WATCHDOG_SCRIPT = "{ read -r; kill -9 $$ 2>&-; } <&0 & exec \"$@\"";

  private final Path directory;
  private final String gatewayAddress;
  private final String httpAddress;
  private final SealstoreClient client;
  private final List<Process> processes = new ArrayList<>();
  private final Thread shutdownHook = new Thread(this::deleteStore, "sealstore-testkit");
  private boolean isDeleted;

  private TestStore() throws IOException {
    try (var socket = new ServerSocket(0, 0, InetAddress.getAllByName(HOST)[0]);
        var httpSocket = new ServerSocket(0, 0, InetAddress.getAllByName(HOST)[0])) {
      gatewayAddress = HOST + ":" + socket.getLocalPort();
      httpAddress = HOST + ":" + httpSocket.getLocalPort();
    }
    directory = Files.createTempDirectory("sealstore-test");
    client = SealstoreClient.connect(ClientConfig.ofGateways(gatewayAddress));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /**
   * Returns an empty store that serves requests.
   *
   * @throws UncheckedIOException with the server's output if it does not start
   */
  public static TestStore start() {
    try {
      var store = new TestStore();
      try {
        store.startServer();
      } catch (IOException | RuntimeException e) {
        store.close();
        throw e;
      }
      return store;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a client that this store closes. */
  public SealstoreClient getClient() {
    return client;
  }

  /** Returns the argument for {@link ClientConfig#ofGateways(String)}. */
  public String getGatewayAddress() {
    return gatewayAddress;
  }

  /** Returns the base URL of the HTTP API. */
  public URI getHttpUrl() {
    return URI.create("http://" + httpAddress);
  }

  /** Returns the argument for {@link ClientConfig#load} and {@code sealstore --config}. */
  public Path getClusterFile() {
    return directory.resolve("cluster.toml");
  }

  /** Ends the server and deletes its data. */
  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The JVM is shutting down, and the first of this call and the hook deletes the store.
    }
    deleteStore();
  }

  private void startServer() throws IOException {
    Files.writeString(
        getClusterFile(),
        """
        cluster_id = "%s"
        tolerance = 0
        stripes = 1
        shards = 1

        [[nodes]]
        id = "node-1"
        address = "%s"
        http_address = "%s"
        roles = ["layout", "sequencer", "storage", "reader", "gateway"]
        data_directory = "data"
        """
            .formatted(UUID.randomUUID(), gatewayAddress, httpAddress));
    String launcher = System.getProperty("sealstore.launcher", "sealstore");
    Path logFile = directory.resolve("node.log");
    Process server = startCommand(logFile, launcher, "server", "--node=node-1");
    Process bootstrap =
        startCommand(logFile, launcher, "bootstrap", "--timeout=" + START_TIMEOUT.toSeconds());
    CompletableFuture.anyOf(server.onExit(), bootstrap.onExit()).join();
    if (!server.isAlive() || bootstrap.exitValue() != 0) {
      throw new IOException(
          "the store did not start with the system property sealstore.launcher=%s:%n%s"
              .formatted(launcher, Files.readString(logFile)));
    }
    client.runReadOnly(
        TransactionOptions.DEFAULT.withTimeout(START_TIMEOUT), tx -> tx.get(Key.of("test", "")));
  }

  private synchronized Process startCommand(Path logFile, String... command) throws IOException {
    var builder = new ProcessBuilder("bash", "-c", WATCHDOG_SCRIPT, "bash");
    builder.command().addAll(List.of(command));
    builder.command().add("--config=" + getClusterFile());
    // Without the optimizing compiler, the store starts a fifth sooner. The user's options follow.
    builder
        .environment()
        .merge(
            "SEALSTORE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1", (own, added) -> added + " " + own);
    builder.environment().put("SEALSTORE_WARM_UP", "false");
    Process process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private synchronized void deleteStore() {
    if (isDeleted) {
      return;
    }
    isDeleted = true;
    client.close();
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete directory=" + directory, e);
    }
  }
}
