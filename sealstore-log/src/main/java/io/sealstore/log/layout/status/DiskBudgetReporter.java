package io.sealstore.log.layout.status;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.protocol.message.LayoutMessage.DiskReserve;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Tells storage nodes how much space the next checkpoints need, and readers how much log the disks
 * can hold. Only the layout servers hear from both.
 */
public final class DiskBudgetReporter {
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final Map<Long, Set<String>> replicaIdsByFileSystem = new HashMap<>();
  private final Set<String> informedNodeIds = new HashSet<>();

  /** The last size that each shard has reported, and the sizes since the last update. */
  private final Map<Integer, Long> bytesByShard = new TreeMap<>();

  private final Map<Integer, Long> recentBytesByShard = new TreeMap<>();

  private boolean hasCurrentSizes;
  private DiskBudget budget = DiskBudget.UNLIMITED;

  public DiskBudgetReporter(Environment environment, ClusterView cluster, NodeMonitor monitor) {
    this.cluster = cluster;
    this.monitor = monitor;
    environment.addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    environment.scheduleRepeatedly(DetectionTiming.STALL_TIMEOUT_NANOS, this::updateBudget);
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Topology.Node node = cluster.findNode(heartbeat.node().nodeId());
    if (node != null && heartbeat.health().reader().checkpointBytes() > 0) {
      recentBytesByShard.merge(
          node.shard(), heartbeat.health().reader().checkpointBytes(), Math::max);
    }
    // A server that has yet to hear from the replicas must not contradict the others.
    if (node == null || replicaIdsByFileSystem.isEmpty() || !informedNodeIds.add(node.id())) {
      return;
    }
    if (node.hasRole(Role.READER)) {
      sender.send(budget);
    }
    if (node.hasRole(Role.STORAGE)) {
      Set<String> replicaIds =
          replicaIdsByFileSystem.getOrDefault(
              heartbeat.health().storage().disk().fileSystemId(), Set.of());
      // A spare is judged by the share that it would have in addition to the replicas.
      int shareCount = replicaIds.size() + (replicaIds.contains(node.id()) ? 0 : 1);
      long stripeBytes = budget.checkpointBytes() / cluster.getLayout().stripes().size();
      sender.send(
          new DiskReserve(hasCurrentSizes ? stripeBytes : DiskReserve.UNKNOWN_BYTES, shareCount));
    }
  }

  private void updateBudget() {
    informedNodeIds.clear();
    replicaIdsByFileSystem.clear();
    long capacityBytes = Long.MAX_VALUE;
    long headroomBytes = Long.MAX_VALUE;
    int overheadBytes = 0;
    int stripeCount = cluster.getLayout().stripes().size();
    for (Member replica : Membership.of(cluster.getLayout()).getReplicas()) {
      DiskSpace disk = monitor.getHealth(replica.nodeId()).storage().disk();
      if (monitor.isUp(replica) && !disk.equals(DiskSpace.UNKNOWN)) {
        replicaIdsByFileSystem
            .computeIfAbsent(disk.fileSystemId(), _ -> new HashSet<>())
            .add(replica.nodeId());
        overheadBytes = Math.max(overheadBytes, disk.entryOverheadBytes());
        headroomBytes =
            Math.min(headroomBytes, stripeCount * (disk.capacityBytes() - disk.storedBytes()));
      }
    }
    // Entries are spread evenly, so the smallest disk limits every stripe. Replicas on one file
    // system keep different numbers of trimmed files, so only the mean of their shares is steady.
    for (Set<String> replicaIds : replicaIdsByFileSystem.values()) {
      long sumBytes =
          replicaIds.stream()
              .mapToLong(id -> monitor.getHealth(id).storage().disk().capacityBytes())
              .sum();
      capacityBytes = Math.min(capacityBytes, stripeCount * sumBytes / replicaIds.size());
    }
    budget = new DiskBudget(capacityBytes, headroomBytes, updateCheckpointBytes(), overheadBytes);
  }

  private long updateCheckpointBytes() {
    int shardCount = cluster.getTopology().shardCount();
    bytesByShard.putAll(recentBytesByShard);
    bytesByShard.keySet().removeIf(shard -> shard >= shardCount);
    hasCurrentSizes = IntStream.range(0, shardCount).allMatch(recentBytesByShard::containsKey);
    recentBytesByShard.clear();
    return bytesByShard.values().stream().mapToLong(Long::longValue).sum();
  }
}
