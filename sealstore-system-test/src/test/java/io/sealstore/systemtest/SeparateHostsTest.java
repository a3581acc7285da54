package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.checker.HistoryChecker;
import io.sealstore.checker.workload.Workload;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.security.CredentialIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Operates a cluster with TLS whose nodes have distinct addresses, the same ports, and only their
 * own copies of the cluster file and of their credentials.
 */
class SeparateHostsTest {
  private static final int RESTART_EXIT_CODE = 75;

  @TempDir Path directory;
  @TempDir Path operatorDirectory;
  private final List<NodeConfig> nodes = new ArrayList<>();
  private final List<SupervisedHost> hosts = new ArrayList<>();

  @AfterEach
  void stopNodes() throws InterruptedException {
    for (SupervisedHost host : hosts) {
      host.close();
    }
  }

  @Test
  void reloadsRotatesAndRestartsWithoutFailedTransaction() throws Exception {
    int port = PortRanges.reserveRange();
    for (int index = 0; index < 3; index++) {
      addHost(port);
    }
    new CredentialIssuer(getClusterFile(), saveConfig()).issueMissingCredentials();
    var application = new SupervisedHost(directory, "read-write");
    var retiredHost = new SupervisedHost(directory, "read-only");
    retiredHost.copyFilesFrom(operatorDirectory);
    distributeFiles(application);
    hosts.forEach(SupervisedHost::startNode);
    runCommand("bootstrap").assertSuccess();
    runCommand("status", "--wait").assertSuccess();

    ClientConfig config = ClientConfig.load(application.getClusterFile());
    var settings = new Workload.Settings(/* clientCount= */ 4, /* rate= */ 50, /* seed= */ 1);
    try (var workload = new Workload(config, settings);
        var client = SealstoreClient.connect(config);
        var increments = new IncrementLoop(client)) {
      addNode(port, application);
      replaceAuthority(application);
      runCommand("restart", "--gateway-warm-up=1").assertSuccess();
      increments.finishAndCheck();
      workload.finishHistory();
      assertThat(HistoryChecker.checkHistory(workload.getHistory()).violations()).isEmpty();
    }

    assertThat(hosts)
        .allSatisfy(host -> assertThat(host.getExitCodes()).containsExactly(RESTART_EXIT_CODE));
    // This identity trusts both authorities, so only the nodes can refuse its certificate.
    Files.write(
        retiredHost.getClusterFile().resolveSibling("credentials/ca.crt"),
        Files.readAllBytes(operatorDirectory.resolve("credentials/ca.crt")),
        StandardOpenOption.APPEND);
    assertThat(
            CommandResult.runCommand("status", "--config", retiredHost.getClusterFile())
                .assertSuccess())
        .contains("No layout server answers", "TLS");
  }

  private void addNode(int port, SupervisedHost application) throws Exception {
    addHost(port);
    saveConfig();
    runCommand("credentials", "issue", nodes.getLast().id()).assertSuccess();
    hosts.getFirst().copyFilesFrom(operatorDirectory);
    runCommand("reload").assertFailure("differs from the operator's");
    assertThat(hosts.getFirst().getLogFile()).content().doesNotContain("Reloaded file");

    distributeFiles(application);
    runCommand("reload").assertSuccess();
    hosts.getLast().startNode();
    runCommand("status", "--wait").assertSuccess();
  }

  private void replaceAuthority(SupervisedHost application) throws Exception {
    List<String> steps = List.of("add-authority", "renew", "retire-authorities");
    for (int index = 0; index < steps.size(); index++) {
      runCommand("credentials", steps.get(index)).assertSuccess();
      distributeFiles(application);
      for (SupervisedHost host : hosts) {
        SecureClusterTest.waitUntilReloadCount(host.getLogFile(), index + 1);
      }
    }
  }

  private void addHost(int port) {
    String id = "node-" + (nodes.size() + 1);
    String host = "127.0.0." + (nodes.size() + 2);
    nodes.add(
        new NodeConfig(
            id,
            new Address(host, port),
            List.of(Role.values()),
            "data",
            host,
            0,
            new Address(host, port + 1)));
    hosts.add(new SupervisedHost(directory, id));
  }

  private void distributeFiles(SupervisedHost application) throws IOException {
    application.copyFilesFrom(operatorDirectory);
    for (SupervisedHost host : hosts) {
      host.copyFilesFrom(operatorDirectory);
    }
  }

  private ClusterConfig saveConfig() {
    var config = new ClusterConfig("hosts", 1, 1, 1, CredentialIssuer.DEFAULT_DIRECTORY, nodes);
    config.save(getClusterFile());
    return config;
  }

  private Path getClusterFile() {
    return operatorDirectory.resolve("cluster.toml");
  }

  private CommandResult runCommand(Object... arguments) throws Exception {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--config", getClusterFile())).toArray());
  }
}
