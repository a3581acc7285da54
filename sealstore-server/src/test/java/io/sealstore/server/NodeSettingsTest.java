package io.sealstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  private static final long GIB = 1L << 30;

  @Test
  void derivesMemoryLimitFromTotalMemoryUnlessConfigured() {
    assertThat(NodeSettings.computeMemoryLimitBytes(40 * GIB, 1, null)).isEqualTo(26 * GIB);
    assertThat(NodeSettings.computeMemoryLimitBytes(GIB, 1, null)).isEqualTo(GIB / 5);
    assertThat(NodeSettings.computeMemoryLimitBytes(40 * GIB, 2, "2048")).isEqualTo(2 * GIB);
  }

  @Test
  void dividesMemoryAmongReadersOfOneHost() {
    List<NodeConfig> nodes =
        List.of(createNode("a", 7001), createNode("a", 7002), createNode("b", 7003));
    var cluster = new ClusterConfig("cluster", 0, 1, 1, null, nodes);

    assertThat(NodeSettings.createForNode(cluster, "node-7001").reader().memoryLimitBytes())
        .isEqualTo(
            NodeSettings.createForNode(cluster, "node-7003").reader().memoryLimitBytes() / 2);
  }

  @Test
  void boundsStoresOfAllReadersOfOneHostByItsMemory() {
    long totalBytes = 40 * GIB;
    long limitBytes = NodeSettings.computeMemoryLimitBytes(totalBytes, 2, null);

    long maxStoreBytes =
        NodeSettings.computeMaxStoreBytes(totalBytes, GIB, limitBytes, 2, () -> GIB / 4);

    assertThat(2 * (maxStoreBytes + GIB)).isLessThan(totalBytes);
  }

  @Test
  void letsStoreExceedItsShareOfHostWhileMemoryIsAvailable() {
    long limitBytes = NodeSettings.computeMemoryLimitBytes(40 * GIB, 2, null);

    assertThat(NodeSettings.computeMaxStoreBytes(40 * GIB, GIB, limitBytes, 2, () -> GIB))
        .isGreaterThan(38 * GIB);
  }

  @Test
  void parsesAvailableMemoryOfLinux() {
    assertThat(HostMemory.parseAvailableBytes("MemFree:   7 kB\nMemAvailable:    2048 kB\n"))
        .isEqualTo(2 << 20);
    assertThat(HostMemory.parseAvailableBytes("MemFree:   7 kB\n")).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void rejectsMalformedMemoryLimit() {
    assertThatThrownBy(() -> NodeSettings.computeMemoryLimitBytes(GIB, 1, "2g"))
        .hasMessageContaining("sealstore.readerMemoryLimitMiB=2g");
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1, 10000000000", "127.0.0.2, 6500000000"})
  void lowersReplayBoundOnSeparateHosts(String secondHost, long expectedBytes) {
    List<NodeConfig> nodes = List.of(createNode("127.0.0.1", 7001), createNode(secondHost, 7002));

    NodeSettings settings =
        NodeSettings.DEFAULT.withCluster(new ClusterConfig("cluster", 0, 1, 1, null, nodes));

    assertThat(settings.reader().checkpoints().maxReplayBytes()).isEqualTo(expectedBytes);
  }

  private static NodeConfig createNode(String host, int port) {
    String id = "node-" + port;
    return new NodeConfig(
        id, new Address(host, port), List.of(Role.values()), id, null, null, null);
  }
}
