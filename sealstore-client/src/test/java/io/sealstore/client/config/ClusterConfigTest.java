package io.sealstore.client.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterConfigTest {
  private static final String TEXT =
      """
      cluster_id = "test"
      tolerance = 0
      stripes = 1
      shards = 1

      [[nodes]]
      id = "n1"
      address = "127.0.0.1:7001"
      roles = ["layout", "sequencer", "storage", "reader"]
      data_directory = "data/n1"

      [[nodes]]
      id = "n2"
      address = "[::1]:7002"
      roles = ["gateway"]
      data_directory = "data/n2"
      failure_domain = "rack-2"
      http_address = "localhost:8002"
      """;

  @Test
  void stagesBatchesByDefaultOnlyOnSeveralHosts(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("cluster.toml");

    Files.writeString(file, TEXT);
    assertThat(ClusterConfig.load(file).resolveBindInterval()).hasMillis(2);
    Files.writeString(file, TEXT.replace("[::1]", "127.0.0.1"));
    assertThat(ClusterConfig.load(file).resolveBindInterval()).hasMillis(1);
    Files.writeString(file, "bind_interval_micros = 0\n" + TEXT);
    assertThat(ClusterConfig.load(file).resolveBindInterval()).isZero();
  }

  @Test
  void usesHostAsDefaultFailureDomainUnlessAllDisksAreOnOne() {
    assertThat(createConfig("a", "a", "b", "c").toTopology().nodes())
        .extracting(Topology.Node::failureDomain)
        .containsExactly("a", "a", "b", "c");
    assertThat(createConfig("a", "a", "a").toTopology().nodes())
        .extracting(Topology.Node::failureDomain)
        .containsExactly("n0", "n1", "n2");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createConfig("a", "a", "b"))
        .withMessageContaining("{a=2, b=1}");
  }

  /** The processes of one host would otherwise count as independent clocks. */
  @Test
  void usesHostAsDefaultFailureDomainOfNodesWithoutDisk() {
    List<NodeConfig> nodes = new ArrayList<>(createConfig("a", "a", "a").nodes());
    for (Role role : List.of(Role.READER, Role.GATEWAY)) {
      String id = "n" + nodes.size();
      var address = new Address("b", 7000 + nodes.size());
      nodes.add(new NodeConfig(id, address, List.of(role), id, null, null, null));
    }

    assertThat(new ClusterConfig("test", 1, 1, 1, null, nodes).toTopology().nodes())
        .extracting(Topology.Node::failureDomain)
        .containsExactly("n0", "n1", "n2", "b", "b");
  }

  private static ClusterConfig createConfig(String... hosts) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (String host : hosts) {
      String id = "n" + nodes.size();
      var address = new Address(host, 7000 + nodes.size());
      nodes.add(new NodeConfig(id, address, List.of(Role.values()), id, null, null, null));
    }
    return new ClusterConfig("test", 1, 1, 1, null, nodes);
  }

  @Test
  void loadsAndSavesFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.toml"), TEXT);
    ClusterConfig config = ClusterConfig.load(file);

    assertThat(config.getNode("n1").resolveDataDirectory(file))
        .isEqualTo(directory.resolve("data/n1"));
    assertThat(config.getNode("n2").address()).isEqualTo(new Address("::1", 7002));
    assertThat(config.toTopology().getNode("n1").failureDomain()).isEqualTo("n1");
    assertThat(config.toTopology().getNode("n2"))
        .isEqualTo(new Topology.Node("n2", List.of(Role.GATEWAY), "rack-2", 0));
    config.save(file);
    assertThat(ClusterConfig.load(file)).isEqualTo(config);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "windows-1252"})
  void namesTheRequiredEncoding(Charset charset, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.toml"), "# Zürich\n" + TEXT, charset);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ClusterConfig.load(file))
        .withMessageContainingAll(file.toString(), "save it as UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          failure_domain       | failure_zone    | key=nodes[1].failure_zone
          stripes = 1          | stripe = 1      | unknown key=stripe;
          tolerance = 0        | tolerance = -1  | tolerance=-1
          tolerance = 0        | tolerance = 0.5 | tolerance
          tolerance = 0        | tolerance = 1   | role=LAYOUT needs 1 group(s) of 3
          tolerance = 0        | tolerance =     | line=2
          stripes = 1          | stripes = 2     | role=STORAGE needs 2 group(s)
          shards = 1           | shards = 2      | role=READER and shard=1
          id = "n2"            | id = "n1"       | id=n1 is used more than once
          id = "n2"            | id = "n 2"      | id="n 2"
          id = "n2"            | # no id         | nodes[1].id
          127.0.0.1:7001       | 127.0.0.1       | nodes[0].address
          localhost:8002       | localhost:80020 | port=80020
          localhost:8002       | 127.0.0.1:7001  | address=127.0.0.1:7001 is used more than once
          "gateway"            | "getaway"       | getaway
          "data/n2"            | false           | nodes[1].data_directory
          localhost:8002       | local,host:8002 | host="local,host"
          "gateway"            | "reader"        | role=GATEWAY
          """)
  void namesTheError(
      String original, String replacement, String expectedMessage, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(directory.resolve("cluster.toml"), TEXT.replace(original, replacement));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ClusterConfig.load(file))
        .withMessageContainingAll(file.toString(), expectedMessage);
  }
}
