package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Permissions and rotation on a cluster of processes with mutual TLS. */
class SecureClusterTest {
  @TempDir static Path directory;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new ProcessCluster(directory, LocalTopology.createDefault(0));
    startWithTls(cluster);
  }

  private static void startWithTls(ProcessCluster target) throws Exception {
    runCommand(Stream.concat(Stream.of(target.getStartArguments()), Stream.of("--tls")).toArray())
        .assertSuccess();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void limitsEachIdentityToItsAccess() throws Exception {
    runCredentials("issue", "reports", "--access=read-only").assertSuccess();
    runCredentials("issue", "reports", "--access=admin").assertFailure("reports.pem exists");
    cluster.runSubcommand("put", "seat", "A1", "--value=held").assertSuccess();

    cluster
        .runSubcommand("delete", "seat", "A1", "--identity=reports")
        .assertFailure("PERMISSION_DENIED", "identity=reports");
    cluster
        .runSubcommand("check", "--duration=1", "--identity=reports")
        .assertFailure("PERMISSION_DENIED");
    cluster
        .runSubcommand("bootstrap", "--identity=read-write")
        .assertFailure("the command needs access=admin", "identity=read-write");
    // The library has no check of its own, so this denial comes from a node.
    try (var admin = new ClusterAdmin(ClientConfig.load(cluster.getClusterFile()))) {
      assertThatThrownBy(() -> admin.runCheckpoint(ProcessCluster.TIMEOUT))
          .hasMessageContaining("access=admin");
    }

    assertThat(cluster.runSubcommand("get", "seat", "A1", "--identity=reports").assertSuccess())
        .isEqualTo("held\n");
    cluster.runSubcommand("checkpoint").assertSuccess();
  }

  @Test
  void authenticatesHttpClients() throws Exception {
    runCredentials("issue", "dashboard", "--access=read-only").assertSuccess();
    String url = "https://" + cluster.getNode("gateway-1").httpAddress();
    Path credentials = directory.resolve("credentials");
    String certificate = "--cert " + credentials.resolve("dashboard.pem");
    String key = "{\"table\": \"seat\", \"partitionKey\": \"A2\"}";
    String post = certificate + " -H 'Content-Type: application/json' " + url;

    assertThat(runCurl(url + "/health").exitCode()).isNotZero();
    assertThat(runCurl(url.replace("https", "http") + "/health").exitCode()).isNotZero();
    assertThat(runCurl(certificate + " " + url + "/health").assertSuccess())
        .contains("incarnation");
    assertThat(runCurl(post + "/v1/read -d '{\"keys\": [" + key + "]}'").assertSuccess())
        .contains("records");
    assertThat(runCurl(post + "/v1/commit -d '{\"deletes\": [" + key + "]}'").assertSuccess())
        .contains("permission_denied", "identity=dashboard");
    assertThat(runCurl(post + "/v1/outcome -d {}").assertSuccess()).contains("permission_denied");
    assertThat(
            PythonClientTest.runPython(
                    url, "examples/python/transfer.py", url, credentials.toString())
                .assertSuccess())
        .contains("80 120");
  }

  /** Only a cluster with TLS has all metrics. The simulator's page lists counters of its own. */
  @Test
  void exportsEveryMetricUnderItsDocumentedName() throws Exception {
    // The metrics of tables have a series for each table and each quota.
    cluster.runSubcommand("put", "metric", "A1", "--value=v").assertSuccess();
    runCommand("table", "quota", "metric", "--bytes=1", "--config", cluster.getClusterFile())
        .assertSuccess();
    Set<String> exportedNames = new TreeSet<>();
    for (String nodeId : List.of("layout-1", "storage-1", "reader-1", "gateway-1")) {
      String url = "https://" + cluster.getNode(nodeId).httpAddress() + "/metrics";
      String metrics = runCurl("--cert credentials/read-only.pem " + url).assertSuccess();
      exportedNames.addAll(findMatches(metrics, "# HELP (\\w+)"));
    }
    Path root = DocumentationTest.ROOT_DIRECTORY;
    List<Path> files = new ArrayList<>(DocumentationLinksTest.listPages(root));
    files.removeIf(
        file -> file.startsWith(root.resolve("journal")) || file.endsWith("simulation.md"));
    files.add(root.resolve("config/prometheus/alerts.yml"));

    assertThat(files)
        .allSatisfy(file -> {
          String text = Files.readString(file);
          assertThat(findMatches(text, "\\b(sealstore_\\w+)")).isSubsetOf(exportedNames);
          assertThat(findMatches(text, "`(\\w+_\\w+)`"))
              .as("metric names without their prefix")
              .noneMatch(name ->
                  exportedNames.contains("sealstore_" + name)
                      || exportedNames.contains("sealstore_" + name + "_total"));
        });
  }

  private static List<String> findMatches(String text, String regex) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }

  @Test
  void replacesAuthorityWithoutFailedTransaction() throws Exception {
    var isStopping = new AtomicBoolean();
    long initialEpoch = cluster.fetchStatus().get("epoch").asLong();
    try (SealstoreClient client = cluster.connectClient()) {
      var load =
          CompletableFuture.runAsync(() -> {
            while (!isStopping.get()) {
              writeRecord(client);
            }
          });
      try {
        rotateAuthority();
      } finally {
        isStopping.set(true);
      }
      load.join();
      writeRecord(client);
    }

    assertThat(cluster.fetchStatus().get("epoch").asLong()).isEqualTo(initialEpoch);
  }

  @Test
  void refusesResizeWithoutSigningKey(@TempDir Path clusterDirectory) throws Exception {
    try (var resizedCluster =
        new ProcessCluster(clusterDirectory, LocalTopology.createDefault(0))) {
      startWithTls(resizedCluster);
      Path authorityFile = clusterDirectory.resolve("authority.pem");
      Path trustFile = clusterDirectory.resolve("credentials/ca.crt");
      String trustedAuthorities = Files.readString(trustFile);
      Files.delete(authorityFile);

      runCommand("local", "start", "--dir", clusterDirectory, "--gateways=2")
          .assertFailure("authority.pem is missing", "add-authority");

      // The refusal leaves no pending resize.
      runCommand("local", "start", "--dir", clusterDirectory).assertSuccess();
      assertThat(authorityFile).doesNotExist();
      assertThat(trustFile).hasContent(trustedAuthorities);
    }
  }

  @Test
  void addsNoAuthorityToTrustFileThatNodesDoNotUse(
      @TempDir Path clusterDirectory, @TempDir Path copyDirectory) throws Exception {
    try (var target = new ProcessCluster(clusterDirectory, LocalTopology.createDefault(0))) {
      startWithTls(target);
      Path clusterFile = Files.copy(target.getClusterFile(), copyDirectory.resolve("cluster.toml"));
      Path trustFile =
          Files.createDirectory(copyDirectory.resolve("credentials")).resolve("ca.crt");
      String nodeAuthority = Files.readString(clusterDirectory.resolve("credentials/ca.crt"));
      String untrustedAuthority = Files.readString(directory.resolve("credentials/ca.crt"));

      for (String text : new String[] {untrustedAuthority, untrustedAuthority + nodeAuthority}) {
        Files.writeString(trustFile, text);
        runCommand("credentials", "add-authority", "--config", clusterFile)
            .assertFailure("copy ca.crt from a node");
        assertThat(trustFile).hasContent(text);
      }

      Files.writeString(trustFile, nodeAuthority);
      runCommand("credentials", "add-authority", "--config", clusterFile).assertSuccess();

      // With the current key, a repeat is accepted, but not a file that has a retired authority.
      runCommand("credentials", "add-authority", "--config", clusterFile).assertSuccess();
      String currentAuthorities = Files.readString(trustFile);
      Files.writeString(trustFile, untrustedAuthority + currentAuthorities);
      runCommand("credentials", "add-authority", "--config", clusterFile)
          .assertFailure("copy ca.crt from a node");
      Files.writeString(trustFile, currentAuthorities);

      runCommand("credentials", "add-authority", "--replace", "--config", clusterFile)
          .assertFailure("are running");

      target.killNodes();
      Files.delete(copyDirectory.resolve("authority.pem"));
      runCommand("credentials", "add-authority", "--config", clusterFile)
          .assertFailure("may be outdated");
      runCommand("credentials", "add-authority", "--replace", "--config", clusterFile)
          .assertSuccess();
    }
  }

  @Test
  void addsAndRetiresNoAuthorityWhileOneNodeIsSilent(@TempDir Path clusterDirectory)
      throws Exception {
    try (var target = new ProcessCluster(clusterDirectory, LocalTopology.createDefault(0))) {
      startWithTls(target);
      target.killNode("reader-1");

      for (String step : new String[] {"add-authority", "retire-authorities"}) {
        runCommand("credentials", step, "--config", target.getClusterFile())
            .assertFailure("nodes=[reader-1] do not answer");
      }
    }
  }

  @Test
  void addsNoAuthorityToTrustFileOfOneOutdatedNode(@TempDir Path outdatedDirectory)
      throws Exception {
    try (var outdatedCluster =
        new ProcessCluster(outdatedDirectory, LocalTopology.createDefault(0))) {
      startWithTls(outdatedCluster);
      // In this cluster file, only reader-1 has the authorities of the operator's ca.crt.
      Path credentials = Files.createDirectories(outdatedDirectory.resolve("operator/credentials"));
      Files.copy(outdatedDirectory.resolve("credentials/ca.crt"), credentials.resolve("ca.crt"));
      Path clusterFile = credentials.resolveSibling("cluster.toml");
      Files.writeString(
          clusterFile,
          Files.readString(cluster.getClusterFile())
              .replace(
                  cluster.getNode("reader-1").address().toString(),
                  outdatedCluster.getNode("reader-1").address().toString()));

      runCommand("credentials", "add-authority", "--config", clusterFile)
          .assertFailure("has other authorities");
    }
  }

  private static void rotateAuthority() throws Exception {
    runCredentials("add-authority").assertSuccess();
    runCredentials("retire-authorities").assertFailure("signed by an earlier authority");
    waitUntilReloadCount(1);
    runCredentials("renew").assertSuccess();
    waitUntilReloadCount(2);
    runCredentials("retire-authorities").assertSuccess();
    waitUntilReloadCount(3);
    assertThat(Files.readString(directory.resolve("credentials/ca.crt"))).containsOnlyOnce("BEGIN");
  }

  private static void waitUntilReloadCount(int expectedCount) throws Exception {
    for (String nodeId : new String[] {"layout-1", "storage-1", "reader-1", "gateway-1"}) {
      waitUntilReloadCount(directory.resolve("logs/" + nodeId + ".log"), expectedCount);
    }
  }

  static void waitUntilReloadCount(Path logFile, int expectedCount) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            Files.readString(logFile).split("Reloaded credentials", -1).length > expectedCount
                ? Optional.empty()
                : Optional.of("logFile=" + logFile + " lacks reloadCount=" + expectedCount));
  }

  private static CommandResult runCurl(String arguments) throws Exception {
    String command = "curl -sS --cacert credentials/ca.crt " + arguments;
    return CommandResult.runProcess(
        new ProcessBuilder("sh", "-c", command).directory(directory.toFile()));
  }

  private static void writeRecord(SealstoreClient client) {
    client.runTransaction(transaction -> {
      transaction.put(Key.of("rotation", "key"), new byte[1]);
      return true;
    });
  }

  private static CommandResult runCredentials(Object... arguments) throws Exception {
    return runCommand(
        Stream.of(
                Stream.of("credentials"),
                Stream.of(arguments),
                Stream.of("--config", cluster.getClusterFile()))
            .flatMap(part -> part)
            .toArray());
  }
}
