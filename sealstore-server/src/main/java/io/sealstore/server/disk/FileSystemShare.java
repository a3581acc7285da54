package io.sealstore.server.disk;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the storage nodes of a cluster file that use one file system. */
public final class FileSystemShare {
  private FileSystemShare() {}

  /** Counts {@code nodeId} too. A directory that does not exist counts for that of its parent. */
  public static int countStorageNodes(ClusterConfig cluster, Path clusterFile, String nodeId)
      throws IOException {
    NodeConfig self = cluster.getNode(nodeId);
    Object device = readDevice(self.resolveDataDirectory(clusterFile));
    int nodeCount = 1;
    for (NodeConfig node : cluster.nodes()) {
      if (!node.equals(self)
          && node.hasRole(Role.STORAGE)
          && node.address().host().equals(self.address().host())
          && readDevice(node.resolveDataDirectory(clusterFile)).equals(device)) {
        nodeCount++;
      }
    }
    return nodeCount;
  }

  private static Object readDevice(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path)
        ? Files.getAttribute(path, "unix:dev")
        : readDevice(parent);
  }
}
