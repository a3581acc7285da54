package io.sealstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  private static final long GIB = 1L << 30;

  @TempDir private Path rootDirectory;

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
  void dividesBoundOfStoresOnceHostLacksMemory() throws IOException {
    writeFile("proc/meminfo", "MemAvailable: 1048576 kB");
    assertThat(getMaxStoreBytesOfTwoReaders()).isGreaterThan(20 * GIB);

    writeFile("proc/meminfo", "MemAvailable: 262144 kB");
    assertThat(getMaxStoreBytesOfTwoReaders()).isLessThan(20 * GIB);
  }

  /** Each container's usage is at its limit, at first because of the page cache. */
  @ParameterizedTest
  @CsvSource({
    "0::/, '', memory.max, memory.current, ''",
    "0::/pod/node, pod/, memory.max, memory.current, ''",
    "4:memory:/docker/node, memory/, memory.limit_in_bytes, memory.usage_in_bytes, total_"
  })
  void dividesBoundOfStoresOnceContainerLacksMemory(
      String group, String directory, String limitName, String usageName, String prefix)
      throws IOException {
    writeFile("proc/meminfo", "MemAvailable: 104857600 kB");
    writeFile("proc/self/cgroup", "1:cpu:/other\n" + group);
    writeFile("sys/fs/cgroup/pod/node/memory.max", "max");
    String path = "sys/fs/cgroup/" + directory;
    writeFile(path + limitName, Long.toString(40 * GIB));
    writeFile(path + usageName, Long.toString(40 * GIB));
    String activeLine = prefix + "active_file " + GIB / 4 + "\n";

    writeFile(path + "memory.stat", activeLine + prefix + "inactive_file " + GIB / 3);
    assertThat(getMaxStoreBytesOfTwoReaders()).isGreaterThan(20 * GIB);

    writeFile(path + "memory.stat", activeLine + prefix + "inactive_file 0");
    assertThat(getMaxStoreBytesOfTwoReaders()).isLessThan(20 * GIB);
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

  private long getMaxStoreBytesOfTwoReaders() {
    List<NodeConfig> nodes = List.of(createNode("a", 7001), createNode("a", 7002));
    var cluster = new ClusterConfig("cluster", 0, 1, 1, null, nodes);
    return NodeSettings.createForNode(cluster, "node-7001", 40 * GIB, new HostMemory(rootDirectory))
        .reader()
        .store()
        .maxMemoryBytes()
        .getAsLong();
  }

  private void writeFile(String path, String text) throws IOException {
    Path file = rootDirectory.resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text + "\n");
  }

  private static NodeConfig createNode(String host, int port) {
    String id = "node-" + port;
    return new NodeConfig(
        id, new Address(host, port), List.of(Role.values()), id, null, null, null);
  }
}
