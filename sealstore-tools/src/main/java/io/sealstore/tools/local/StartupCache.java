package io.sealstore.tools.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.security.CredentialIssuer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Creates the JDK's ahead-of-time cache of a node's classes, by running a temporary node with every
 * role. See journal/decisions/startup-cache.md.
 */
public final class StartupCache {
  private static final String NODE_ID = "training";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private StartupCache() {}

  /** Replaces {@code cacheFile}. {@code cluster} must be new, and its nodes stopped at exit. */
  public static void createCache(LocalCluster cluster, Path cacheFile)
      throws IOException, InterruptedException {
    // The launcher would pass it to the training node.
    Files.deleteIfExists(cacheFile);
    Path newFile =
        Files.createDirectories(cacheFile.toAbsolutePath().getParent())
            .resolve(UUID.randomUUID() + ".tmp");
    try {
      Files.createFile(newFile);
      runTrainingNode(cluster, newFile);
      Files.setPosixFilePermissions(newFile, PosixFilePermissions.fromString("rw-r--r--"));
      try (var channel = FileChannel.open(newFile, WRITE)) {
        channel.force(/* metaData= */ true);
      }
      Files.move(newFile, cacheFile, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(newFile);
    }
  }

  private static void runTrainingNode(LocalCluster cluster, Path outputFile)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.saveConfig(createConfig());
    new CredentialIssuer(cluster.getClusterFile(), config).issueMissingCredentials();
    NodeProcess node = cluster.getNodeProcess(NODE_ID);
    // The method profiles of an idle node would mislead the compiler.
    node.launchProcess(
        "-XX:AOTCacheOutput="
            + outputFile
            + " -XX:+UnlockDiagnosticVMOptions -XX:-AOTRecordTraining",
        /* isWarmUpEnabled= */ false);
    try (var admin = cluster.openAdmin()) {
      cluster.launchNodes(config, admin);
      admin.bootstrapCluster(TIMEOUT, /* isForRestore= */ false, /* isForStandby= */ false);
      var _ = admin.waitUntilServing(TIMEOUT);
      cluster.commitProbeTransaction();
      admin.runCheckpoint(TIMEOUT);
    }
    ProcessHandle process = node.findProcess().orElseThrow();
    process.destroy();
    process.onExit().join();
    if (!Files.readString(node.getLogFile()).contains("AOTCache creation is complete")) {
      throw node.createStartFailure();
    }
  }

  private static ClusterConfig createConfig() throws IOException {
    NodeConfig model =
        LocalTopology.createDefault(0).withFreePorts().createConfig(NODE_ID).nodes().getFirst();
    var node =
        new NodeConfig(
            NODE_ID, model.address(), List.of(Role.values()), "data", null, 0, model.httpAddress());
    return new ClusterConfig(
        UUID.randomUUID().toString(), 0, 1, 1, CredentialIssuer.DEFAULT_DIRECTORY, List.of(node));
  }
}
