package io.sealstore.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemShareTest {
  @TempDir Path directory;

  @Test
  void countsOnlyStorageNodesOfSameHostAndDevice() throws IOException {
    List<Role> storage = List.of(Role.STORAGE);
    List<NodeConfig> nodes =
        List.of(
            createNode("a", 7001, List.of(Role.values()), "data/1"),
            createNode("a", 7002, storage, "data/2"),
            createNode("a", 7003, storage, "/proc/absent"),
            createNode("a", 7004, List.of(Role.LAYOUT), "data/4"),
            createNode("b", 7005, storage, "data/5"));
    var cluster = new ClusterConfig("cluster", 0, 1, 1, null, nodes);

    assertThat(
            FileSystemShare.countStorageNodes(
                cluster, directory.resolve("cluster.toml"), "node-7001"))
        .isEqualTo(2);
  }

  private static NodeConfig createNode(String host, int port, List<Role> roles, String path) {
    return new NodeConfig("node-" + port, new Address(host, port), roles, path, null, null, null);
  }
}
