package io.sealstore.transport;

import io.netty.channel.EventLoop;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.RemoteConnection;
import io.sealstore.transport.security.Credentials;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The connections of a node to the other cluster of its pair. */
final class RemoteHost implements RemoteConnection {
  private final RemoteCluster cluster;
  private final NetworkHost host;

  RemoteHost(EventLoop eventLoop, RemoteCluster cluster, @Nullable Credentials credentials) {
    this.cluster = cluster;
    this.host =
        new NetworkHost(
            eventLoop,
            "(peer)",
            new ClusterAddresses(cluster.clusterId(), cluster.toSocketAddresses(), credentials));
  }

  @Override
  public Environment getEnvironment() {
    return host.getEnvironment();
  }

  @Override
  public boolean isOpen() {
    return host.isRunning();
  }

  @Override
  public Optional<String> findFailure() {
    Throwable failure =
        host.getTermination().<@Nullable Throwable>handle((unused, cause) -> cause).getNow(null);
    for (int index = 0; failure == null && index < cluster.nodes().size(); index++) {
      failure = host.getConnectionFailure(cluster.nodes().get(index).id());
    }
    return Optional.ofNullable(failure).map(cause -> String.valueOf(cause.getMessage()));
  }

  @Override
  public void close() {
    host.close();
  }
}
