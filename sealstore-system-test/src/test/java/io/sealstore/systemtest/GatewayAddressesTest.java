package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static io.sealstore.systemtest.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.Address;
import io.sealstore.tools.admin.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Clients without a cluster file, and nodes behind mapped ports. */
@ExtendWith(SharedCluster.class)
class GatewayAddressesTest {
  private static final Key COUNTER = Key.of("gateway-addresses", "counter");
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(ProcessCluster.TIMEOUT);

  @TempDir Path directory;
  private final ProcessCluster sharedCluster;

  GatewayAddressesTest(ProcessCluster sharedCluster) {
    this.sharedCluster = sharedCluster;
  }

  @Test
  void failsOverBehindLoadBalancerAndRefusesSecondCluster() throws Exception {
    try (var cluster = ProcessCluster.startShardedCluster(directory);
        var balancer =
            new TcpBalancer(
                cluster.getNode("gateway-1").address(), cluster.getNode("gateway-2").address());
        var client = SealstoreClient.connect(ClientConfig.ofGateways("" + balancer.getAddress()))) {
      incrementCounter(client);
      cluster.killNode("gateway-1");
      incrementCounter(client);
      assertThat(readCounter(client)).isEqualTo(2);

      String ownAddress = cluster.getNode("gateway-2").address().toString();
      ClientConfig mixedConfig =
          ClientConfig.ofGateways(ownAddress + ", " + sharedCluster.getNode("gateway-1").address());
      try (var mixedClient =
          SealstoreClient.connect(mixedConfig.withPreferredGateway(ownAddress))) {
        assertThat(readCounter(mixedClient)).isEqualTo(2);
        cluster.killNode("gateway-2");
        assertReadFails(mixedClient);
      }
    }
  }

  @Test
  void closesSocketOfPooledConnection() throws Exception {
    try (var balancer = new TcpBalancer(sharedCluster.getNode("gateway-1").address());
        var pool = ClientPool.open(ClientConfig.ofGateways("" + balancer.getAddress()), 1)) {
      ClientConnection connection = pool.createConnection();
      connection.createClient().fetchLatestPosition(OPTIONS).get();
      assertThat(balancer.getConnectionCount()).isPositive();

      connection.close();

      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () ->
              Optional.of(balancer.getConnectionCount())
                  .filter(count -> count > 0)
                  .map(count -> "connectionCount=" + count));
      assertThatThrownBy(() -> connection.createClient().fetchLatestPosition(OPTIONS).get())
          .hasMessageContaining("reason=CLOSED");
      pool.createConnection().createClient().fetchLatestPosition(OPTIONS).get();
    }
  }

  @Test
  void refusesNodeThatIsNoGateway() throws Exception {
    Address address = sharedCluster.getNode("reader-1").address();
    try (var client = SealstoreClient.connect(ClientConfig.ofGateways(address.toString()))) {
      assertReadFails(client);
    }
    assertThat(sharedCluster.getNodeProcess("reader-1").getLogFile())
        .content()
        .contains("this node is not a gateway");
  }

  @Test
  void refusesBadAddresses() {
    assertThatThrownBy(() -> ClientConfig.ofGateways("127.0.0.1:7400,"))
        .hasMessage("address=\"\" is not host:port");
    assertThatThrownBy(() -> SealstoreClient.connect(ClientConfig.ofGateways("0.0.0.0:7400")))
        .hasMessageContainingAll("address=0.0.0.0:7400", "credentialsDirectory");
  }

  /** Runs the recipe of docs/security.md with an intermediate authority. */
  @Test
  void servesMappedPortsWithExternalAuthority() throws Exception {
    runScript(
        """
        new_key=(openssl req -x509 -config /dev/null -newkey rsa:2048 -noenc)
        authority=(-addext basicConstraints=critical,CA:true -addext keyUsage=keyCertSign)
        "${new_key[@]}" "${authority[@]}" -subj /CN=root -keyout root.key -out root.crt
        "${new_key[@]}" "${authority[@]}" -subj /CN=issuer -CA root.crt -CAkey root.key -keyout issuer.key -out issuer.crt
        """
            + DocumentationTest.readCodeBlocks("docs/security.md", "sh").getLast()
            + """
            "${new_key[@]}" -subj /O=Example/OU=read-write/CN=rsa -CA issuer.crt -CAkey issuer.key \\
              -addext extendedKeyUsage=clientAuth -keyout credentials/rsa.pem -out credentials/rsa.pem
            """);
    var listenAddress = new Address("127.0.0.1", PortRanges.reserveRange());
    var httpListenAddress = new Address("127.0.0.1", listenAddress.port() + 1);
    try (var mapping = new TcpBalancer(listenAddress);
        var httpMapping = new TcpBalancer(httpListenAddress)) {
      Path clusterFile =
          Files.writeString(
              directory.resolve("cluster.toml"),
              """
              cluster_id = "mapped"
              tolerance = 0
              stripes = 1
              shards = 1
              credentials_directory = "credentials"
              [[nodes]]
              id = "node-1"
              roles = ["layout", "sequencer", "storage", "reader", "gateway"]
              data_directory = "data"
              address = "%s"
              http_address = "%s"
              listen_address = "%s"
              http_listen_address = "%s"
              """
                  .formatted(
                      mapping.getAddress(),
                      httpMapping.getAddress(),
                      listenAddress,
                      httpListenAddress));
      Process node =
          CommandResult.createCommand("server", "--config", clusterFile, "--node=node-1")
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("node.log").toFile())
              .start();
      ClientConfig config =
          ClientConfig.ofGateways("" + mapping.getAddress(), directory.resolve("credentials"));
      try (var client = SealstoreClient.connect(config);
          var rsaClient = SealstoreClient.connect(config.withIdentity("rsa"))) {
        runCommand("bootstrap", "--config", clusterFile).assertSuccess();
        incrementCounter(client);
        incrementCounter(rsaClient);
        assertThat(readCounter(client)).isEqualTo(2);
        runScript(
            "curl -fsS --cacert credentials/ca.crt --cert credentials/read-only.pem https://%s/health"
                .formatted(httpMapping.getAddress()));
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  private void runScript(String script) throws Exception {
    runProcess(new ProcessBuilder("bash", "-ec", script).directory(directory.toFile()))
        .assertSuccess();
  }

  private static void incrementCounter(SealstoreClient client) {
    client.runTransaction(
        OPTIONS,
        tx -> {
          tx.addToCounter(COUNTER, 1, /* minimum= */ 0);
          return true;
        });
  }

  private static long readCounter(SealstoreClient client) {
    return client.runReadOnly(OPTIONS, tx -> tx.getCounter(COUNTER)).value();
  }

  private static void assertReadFails(SealstoreClient client) {
    TransactionOptions options = OPTIONS.withTimeout(Duration.ofSeconds(2));
    assertThatThrownBy(() -> client.runReadOnly(options, tx -> tx.getCounter(COUNTER)))
        .isInstanceOf(NotAppliedException.class);
  }
}
