package io.sealstore.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.runtime.Timing;
import java.io.UncheckedIOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows changes of the cluster file, so that a running client finds added gateways. */
final class ClusterFileWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterFileWatcher.class);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("sealstore-config", /* daemon= */ true));
  private final ClientConfig config;
  private final Consumer<ClusterConfig> listener;

  /** A cluster of a pair can be rebuilt with a new id. */
  private final boolean isPair;

  /** The modification time of the contents that the client uses. */
  private long modifiedMillis;

  private long lastWarnedMillis = -1;

  ClusterFileWatcher(ClientConfig config, boolean isPair, Consumer<ClusterConfig> listener) {
    this.isPair = isPair;
    this.config = config;
    this.listener = listener;
    this.modifiedMillis = config.getModifiedMillis();
    var unused =
        executor.scheduleWithFixedDelay(
            this::checkFile, /* initialDelay= */ 0, Timing.REFRESH_INTERVAL_NANOS, NANOSECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void checkFile() {
    long newMillis = config.clusterFile().toFile().lastModified();
    if (newMillis == modifiedMillis) {
      return;
    }
    try {
      ClientConfig newConfig = config.reloadCluster();
      ClusterConfig cluster = newConfig.cluster();
      if ((!isPair && !cluster.clusterId().equals(config.cluster().clusterId()))
          || cluster.usesTls() != config.cluster().usesTls()) {
        throw new IllegalArgumentException("cluster_id and the use of TLS cannot change");
      }
      var unused = newConfig.toClusterAddresses(); // Refuses new addresses that would need TLS.
      listener.accept(cluster);
      modifiedMillis = newMillis;
    } catch (IllegalArgumentException | UncheckedIOException e) {
      // The next check tries again, because the cause can end without a change of the time.
      if (newMillis != lastWarnedMillis) {
        LOG.warn("Ignoring the change of file={}: {}", config.clusterFile(), e.getMessage());
      }
      lastWarnedMillis = newMillis;
    }
  }
}
