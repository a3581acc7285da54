package io.sealstore.log.layout.status;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.protocol.message.LayoutMessage.DiskReserve;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells storage nodes how much space the next checkpoints need, and readers and gateways how much
 * log the disks can hold. Only the layout servers hear from both.
 */
public final class DiskBudgetReporter {
  /** Trims free whole files, so smaller differences between stripes say nothing. */
  private static final int IMBALANCE_DIVISOR = 32;

  private static final int FILTERED_UPDATE_COUNT = 4;

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final FailureDetector detector;

  private final Set<String> informedNodeIds = new HashSet<>();

  /** The last size that each shard has reported, and the sizes since the last update. */
  private final Map<Integer, Long> bytesByShard = new TreeMap<>();

  private final Map<Integer, Long> recentBytesByShard = new TreeMap<>();

  private final Deque<Long> recentCapacities = new ArrayDeque<>();
  private final Deque<Long> recentQuorumCapacities = new ArrayDeque<>();
  private boolean hasCurrentSizes;
  private int recentSlowdownPercent;
  private DiskBudget budget = DiskBudget.UNLIMITED;

  public DiskBudgetReporter(
      Environment environment, ClusterView cluster, NodeMonitor monitor, FailureDetector detector) {
    this.detector = detector;
    this.cluster = cluster;
    this.monitor = monitor;
    environment.addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    environment.scheduleRepeatedly(DetectionTiming.STALL_TIMEOUT_NANOS, this::updateBudget);
  }

  /** Returns the size of a checkpoint of all shards, or -1 while that of one is unknown. */
  public long getCheckpointBytes() {
    return hasCurrentSizes ? budget.checkpointBytes() : -1;
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Topology.Node node = cluster.findNode(heartbeat.node().nodeId());
    if (node != null && heartbeat.health().reader().checkpointBytes() > 0) {
      recentBytesByShard.merge(
          node.shard(), heartbeat.health().reader().checkpointBytes(), Math::max);
      recentSlowdownPercent =
          Math.max(recentSlowdownPercent, heartbeat.health().reader().slowdownPercent());
    }
    // A server that has yet to hear from the replicas must not contradict the others.
    if (node == null
        || budget.capacityBytes() == Long.MAX_VALUE
        || !informedNodeIds.add(node.id())) {
      return;
    }
    if (node.hasRole(Role.READER) || node.hasRole(Role.GATEWAY)) {
      sender.send(budget);
    }
    if (node.hasRole(Role.STORAGE) && hasCurrentSizes) {
      sender.send(new DiskReserve(budget.checkpointBytes() / getStripeCount(heartbeat.node())));
    }
  }

  /** A spare that waits for an added stripe must hold only its part of the data from then on. */
  private int getStripeCount(Member node) {
    Layout layout = cluster.getLayout();
    return layout.findStripeIndex(node) >= 0
        ? layout.stripes().size()
        : Math.max(layout.stripes().size(), cluster.getTopology().stripeCount());
  }

  private void updateBudget() {
    informedNodeIds.clear();
    long checkpointBytes = updateCheckpointBytes();
    List<Group> stripes = cluster.getLayout().stripes();
    List<StripeSpace> spaces = stripes.stream().map(this::measureSpace).toList();
    // Entries are spread evenly, so the smallest stripe limits all others.
    long capacityBytes =
        spaces.stream()
            .mapToLong(space -> space.computePlannedCapacity(checkpointBytes))
            .reduce(Long.MAX_VALUE, Math::min);
    long[] headroomBytes =
        spaces.stream().mapToLong(space -> space.computePlannedHeadroom(checkpointBytes)).toArray();
    budget =
        new DiskBudget(
            filterCapacity(recentCapacities, capacityBytes),
            spaces.stream()
                .mapToLong(StripeSpace::computeQuorumHeadroom)
                .reduce(Long.MAX_VALUE, Math::min),
            checkpointBytes,
            spaces.stream().mapToInt(StripeSpace::getEntryOverheadBytes).reduce(0, Math::max),
            recentSlowdownPercent,
            selectFullerStripes(headroomBytes, capacityBytes),
            filterCapacity(
                recentQuorumCapacities,
                stripes.stream()
                    .mapToLong(this::computeQuorumCapacity)
                    .min()
                    .orElse(Long.MAX_VALUE)));
    recentSlowdownPercent = 0;
  }

  /** This server may be the one that is cut off, so only a failure removes a replica's space. */
  private StripeSpace measureSpace(Group stripe) {
    List<DiskSpace> disks = new ArrayList<>();
    int neededCount = cluster.getLayout().getQuorumSize();
    for (Member replica : stripe.members()) {
      DiskSpace disk = monitor.getHealth(replica.nodeId()).storage().disk();
      if (monitor.isUp(replica) && !disk.equals(DiskSpace.UNKNOWN)) {
        disks.add(disk);
      } else if (!detector.hasFailed(replica.nodeId())) {
        neededCount--;
      }
    }
    return new StripeSpace(disks, neededCount, cluster.getLayout().stripes().size());
  }

  /**
   * A full disk is a fault that the stripe tolerates, so f of them must not cost a named feed its
   * changes. A replica that is absent or has not reported counts as large.
   */
  private long computeQuorumCapacity(Group stripe) {
    Layout layout = cluster.getLayout();
    return stripe.members().stream()
        .map(replica -> monitor.getHealth(replica.nodeId()).storage().disk())
        .filter(disk -> !disk.equals(DiskSpace.UNKNOWN))
        .mapToLong(disk -> layout.stripes().size() * disk.capacityBytes())
        .sorted()
        .skip(layout.tolerance())
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Compares with the median, so at most half of the stripes move entries to the others. */
  private static long[] selectFullerStripes(long[] headroomBytes, long capacityBytes) {
    long medianBytes =
        LongStream.of(headroomBytes).sorted().skip(headroomBytes.length / 2).findFirst().orElse(0);
    // A stripe without a report has no median to offer, and a nearly empty disk needs no relief.
    long limitBytes =
        medianBytes == Long.MAX_VALUE
            ? Long.MIN_VALUE
            : Math.min(medianBytes, capacityBytes) - capacityBytes / IMBALANCE_DIVISOR;
    return IntStream.range(0, headroomBytes.length)
        .filter(index -> headroomBytes[index] < limitBytes)
        .asLongStream()
        .toArray();
  }

  /**
   * Replicas that share a file system delete trimmed files at different moments, and the first then
   * seems smaller. So a capacity must have fallen for several updates.
   */
  private static long filterCapacity(Deque<Long> recentCapacities, long capacityBytes) {
    recentCapacities.removeIf(sizeBytes -> sizeBytes == Long.MAX_VALUE);
    recentCapacities.addLast(capacityBytes);
    if (recentCapacities.size() > FILTERED_UPDATE_COUNT) {
      recentCapacities.removeFirst();
    }
    return Collections.max(recentCapacities);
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
