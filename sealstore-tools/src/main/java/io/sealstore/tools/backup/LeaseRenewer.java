package io.sealstore.tools.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renews one {@link TrimLease} at all layout nodes, on a thread that no file I/O can block. */
final class LeaseRenewer implements AutoCloseable {
  private static final long RENEWAL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final EventLoopGroup eventLoops = EventLoops.createGroup("sealstore-lease", 1);
  private final NetworkHost host;
  private final Environment environment;
  private final List<String> nodeIds;
  private volatile @Nullable TrimLease lease;

  LeaseRenewer(ClientConfig config) {
    host = new NetworkHost(eventLoops.next(), "(backup)", config.toClusterAddresses());
    environment = host.getEnvironment();
    nodeIds = config.cluster().toTopology().getNodeIds(Role.LAYOUT);
    host.execute(() -> environment.scheduleRepeatedly(RENEWAL_INTERVAL_NANOS, this::renewLease));
  }

  /** Must precede the first lease. The nodes of another log ignore the leases. */
  void setLogId(long logId) {
    host.execute(() -> environment.setLogId(logId));
  }

  /** Replaces the lease that is renewed. With null, the previous one expires. */
  void setLease(@Nullable TrimLease newLease) {
    boolean isFirst = lease == null;
    lease = newLease;
    if (isFirst) {
      host.execute(this::renewLease);
    }
  }

  @Override
  public void close() {
    host.close();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  private void renewLease() {
    TrimLease request = lease;
    if (request != null) {
      nodeIds.forEach(nodeId -> environment.getPeer(nodeId).send(request));
    }
  }
}
