package io.sealstore.tools.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.tools.admin.RollingRestart;
import io.sealstore.tools.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Starts the nodes of a local cluster again, also for a restart that was interrupted. */
public final class LocalSupervisor implements RollingRestart.Supervisor {
  private final LocalCluster cluster;

  /** Holds the id of the node that is being restarted. */
  private final Path marker;

  public LocalSupervisor(LocalCluster cluster) {
    this.cluster = cluster;
    this.marker = cluster.getClusterFile().resolveSibling("restart.pending");
  }

  @Override
  public void prepareStop(String nodeId) throws IOException {
    if (cluster.getNodeProcess(nodeId).isLocal()) {
      DurableFiles.replacePublicFile(marker, nodeId.getBytes(UTF_8));
    }
  }

  @Override
  public void startStoppedNode() throws IOException, InterruptedException {
    if (!Files.exists(marker)) {
      return;
    }
    String nodeId = Files.readString(marker);
    if (cluster.getNodeProcess(nodeId).findProcess().isEmpty()) {
      if (cluster.hasNode(nodeId)) {
        cluster.launchNode(nodeId);
      }
      DurableFiles.deleteFile(marker);
    }
  }
}
