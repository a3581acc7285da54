package io.sealstore.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.server.NodeRoles;
import io.sealstore.server.NodeServer;
import io.sealstore.server.NodeSettings;
import io.sealstore.server.disk.FileSystemShare;
import io.sealstore.server.identity.AbandonedLog;
import io.sealstore.tools.warmup.WarmUp;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore server}. */
@Command(name = "server", description = "Run one node in the foreground.")
final class ServerCommand implements Callable<Integer> {
  /** EX_TEMPFAIL, so that a supervisor that restarts only after a failure does so too. */
  private static final int RESTART_EXIT_CODE = 75;

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  @Mixin ClusterFileOption config;

  @Option(names = "--node", required = true, paramLabel = "ID", description = "Id of the node.")
  String nodeId;

  @Option(names = "--insecure", description = ConfigOption.INSECURE_DESCRIPTION)
  boolean isInsecureAllowed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig cluster = ClusterConfig.load(config.clusterFile);
    NodeSettings settings =
        NodeSettings.createForNode(cluster, nodeId)
            .withFileSystemShare(
                FileSystemShare.countStorageNodes(cluster, config.clusterFile, nodeId));
    var warmUp = WarmUp.startWarmUp(cluster, cluster.getNode(nodeId));
    var abandonedLog = new AbandonedLog();
    var server =
        new NodeServer(
            config.clusterFile,
            nodeId,
            isInsecureAllowed,
            (context, disk) -> {
              NodeRoles.start(context, disk, settings, abandonedLog);
              warmUp.attachTo(context);
            });
    var stopped = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server, stopped), "stop"));
    try {
      server.serveUntilStopped();
    } finally {
      stopped.countDown();
    }
    // After a signal the JVM is already exiting, with the code of that signal.
    return RESTART_EXIT_CODE;
  }

  private static void stopServer(NodeServer server, CountDownLatch stopped) {
    server.requestStop();
    try {
      var _ = stopped.await(STOP_TIMEOUT.toSeconds(), SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
