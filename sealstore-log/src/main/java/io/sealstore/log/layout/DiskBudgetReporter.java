package io.sealstore.log.layout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.protocol.message.LayoutMessage.DiskReserve;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells storage nodes how much space the next checkpoints need, and readers how much log the disks
 * can hold. Only the layout servers hear from both.
 */
final class DiskBudgetReporter {
  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final Map<Long, Set<String>> replicaIdsByFileSystem = new HashMap<>();
  private final Set<String> informedNodeIds = new HashSet<>();

  private DiskBudget budget = DiskBudget.UNLIMITED;

  DiskBudgetReporter(Environment environment, ClusterView cluster, NodeMonitor monitor) {
    this.cluster = cluster;
    this.monitor = monitor;
    environment.addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    environment.scheduleRepeatedly(UPDATE_INTERVAL_NANOS, this::updateBudget);
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Topology.Node node = cluster.findNode(heartbeat.node().nodeId());
    // A server that has yet to hear from the replicas must not contradict the others.
    if (node == null || replicaIdsByFileSystem.isEmpty() || !informedNodeIds.add(node.id())) {
      return;
    }
    if (node.hasRole(Role.READER)) {
      sender.send(budget);
    }
    if (node.hasRole(Role.STORAGE)) {
      Set<String> replicaIds =
          replicaIdsByFileSystem.getOrDefault(heartbeat.health().disk().fileSystemId(), Set.of());
      // A spare is judged by the share that it would have in addition to the replicas.
      int shareCount = replicaIds.size() + (replicaIds.contains(node.id()) ? 0 : 1);
      sender.send(
          new DiskReserve(
              budget.checkpointBytes() / cluster.getLayout().stripes().size(), shareCount));
    }
  }

  private void updateBudget() {
    informedNodeIds.clear();
    replicaIdsByFileSystem.clear();
    long capacityBytes = Long.MAX_VALUE;
    long headroomBytes = Long.MAX_VALUE;
    int stripeCount = cluster.getLayout().stripes().size();
    for (Member replica : Membership.of(cluster.getLayout()).getReplicas()) {
      DiskSpace disk = monitor.getHealth(replica.nodeId()).disk();
      if (monitor.isUp(replica) && !disk.equals(DiskSpace.UNKNOWN)) {
        replicaIdsByFileSystem
            .computeIfAbsent(disk.fileSystemId(), _ -> new HashSet<>())
            .add(replica.nodeId());
        // Entries are spread evenly, so the smallest disk limits every stripe.
        capacityBytes = Math.min(capacityBytes, stripeCount * disk.capacityBytes());
        headroomBytes =
            Math.min(headroomBytes, stripeCount * (disk.capacityBytes() - disk.storedBytes()));
      }
    }
    budget = new DiskBudget(capacityBytes, headroomBytes, sumCheckpointBytes());
  }

  private long sumCheckpointBytes() {
    Map<Integer, Long> bytesByShard = new TreeMap<>();
    for (Topology.Node reader : cluster.getTopology().getNodes(Role.READER)) {
      bytesByShard.merge(
          reader.shard(), monitor.getHealth(reader.id()).checkpointBytes(), Math::max);
    }
    return bytesByShard.values().stream().mapToLong(Long::longValue).sum();
  }
}
