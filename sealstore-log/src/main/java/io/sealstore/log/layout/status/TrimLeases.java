package io.sealstore.log.layout.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.TrimLimit;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells the readers which offsets backups and other readers still need. A lease outlives its
 * connection, for a backup's restart. It does not outlive this incarnation, so a restarted node is
 * silent until the leases that it may have forgotten have expired.
 */
public final class TrimLeases {
  private record Lease(long offset, long endNanos, int highestVersion) {}

  private record ReaderHold(TrimHold hold, long endNanos) {}

  private final Environment environment;
  private final ClusterView cluster;
  private final Map<Long, Lease> leasesById = new LinkedHashMap<>();
  private final Map<String, ReaderHold> holdsByReaderId = new LinkedHashMap<>();
  private boolean knowsAllLeases;

  public TrimLeases(NodeContext context, ClusterView cluster) {
    this.environment = context.environment();
    this.cluster = cluster;
    environment.addMessageHandler(TrimLease.class, (_, request) -> renewLease(request));
    environment.addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    environment.schedule(
        MILLISECONDS.toNanos(TrimLease.RESTART_MILLIS), () -> knowsAllLeases = true);
    context.layouts().addListener(_ -> knowsAllLeases |= isOlderThanLog());
  }

  /** Returns whether the holder of a lease does not support {@code version}. */
  public boolean hasHolderBelow(int version) {
    removeExpiredLeases();
    return leasesById.values().stream().anyMatch(lease -> lease.highestVersion() < version);
  }

  /** Returns a problem if this primary keeps its log for a standby that does not copy it. */
  Optional<Problem> findAbsentStandby() {
    Layout layout = cluster.getLayout();
    removeExpiredLeases();
    if (!knowsAllLeases
        || !layout.isPrimary()
        || !layout.getReplication().hasPeer()
        || findStandbyLease() != null) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "The standby, clusterId="
                + layout.getReplication().peer().clusterId()
                + ", does not copy the log, which this cluster keeps for it for up to 24 hours.",
            "See the status of that cluster, or start a new standby. If it is gone for good, run 'sealstore standby stop' here."));
  }

  private @Nullable Lease findStandbyLease() {
    Replication replication = cluster.getLayout().getReplication();
    return replication.hasPeer() ? leasesById.get(replication.peer().logId()) : null;
  }

  private boolean isOlderThanLog() {
    Layout layout = cluster.getLayout();
    return layout.epoch() == 1 && layout.layoutServers().isNamed(environment.getSelf());
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Topology.Node node = cluster.findNode(heartbeat.node().nodeId());
    if (node == null || !node.hasRole(Role.READER)) {
      return;
    }
    TrimHold readerHold = updateReaderHolds(node.id(), heartbeat.health().reader().trimHold());
    if (knowsAllLeases) {
      removeExpiredLeases();
      long offset =
          leasesById.values().stream().mapToLong(Lease::offset).min().orElse(Long.MAX_VALUE);
      Lease standby = findStandbyLease();
      sender.send(
          new TrimLimit(
              environment.getSelf().nodeId(),
              offset,
              standby == null ? 0 : standby.offset(),
              readerHold));
    }
  }

  /** Returns the hold of all readers. */
  private TrimHold updateReaderHolds(String readerId, TrimHold hold) {
    long nowNanos = environment.getNanoTime();
    if (hold.equals(TrimHold.NONE)) {
      holdsByReaderId.remove(readerId);
    } else {
      holdsByReaderId.put(readerId, new ReaderHold(hold, nowNanos + Timing.LOSS_TIMEOUT_NANOS));
    }
    holdsByReaderId.values().removeIf(each -> nowNanos - each.endNanos() >= 0);
    return holdsByReaderId.values().stream()
        .map(ReaderHold::hold)
        .reduce(TrimHold.NONE, TrimHold::mergeHold);
  }

  private void renewLease(TrimLease request) {
    removeExpiredLeases();
    long endNanos = environment.getNanoTime() + MILLISECONDS.toNanos(request.leaseMillis());
    leasesById.put(
        request.requestId(), new Lease(request.offset(), endNanos, request.highestVersion()));
  }

  private void removeExpiredLeases() {
    long nowNanos = environment.getNanoTime();
    leasesById.values().removeIf(lease -> nowNanos - lease.endNanos() >= 0);
  }
}
