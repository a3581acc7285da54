package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The order in which readers write each part of a checkpoint, and how long this one has waited. */
final class WriterShares {
  /** The buckets that one replica normally writes, or none for the tables. */
  final class Share {
    final BucketRange buckets;
    final int rank;

    /** The readers that come before this one. */
    private List<String> predecessorIds;

    /** Since when a file has been due without a manifest of another reader. */
    private long dueNanos = context.environment().getNanoTime();

    boolean isTakenOver;

    /** Whether this reader writes without a wait, until no file is due. */
    boolean hasSlowOwner;

    private Share(BucketRange buckets, List<Topology.Node> predecessors) {
      this.buckets = buckets;
      this.predecessorIds = predecessors.stream().map(Topology.Node::id).toList();
      this.rank = predecessors.size();
    }

    boolean hasActivePredecessor() {
      return !predecessorIds.stream().allMatch(auditor::isSilent);
    }

    boolean isOwn() {
      return predecessorIds.isEmpty();
    }

    /** Waiting for a reader that cannot write would lengthen the log that it has to replay. */
    long countAwaitedReaders() {
      return hasSlowOwner
          ? 0
          : predecessorIds.stream().filter(nodeId -> !auditor.isSilent(nodeId)).count();
    }

    /** Returns whether this reader should write the next file. Each predecessor has a timeout. */
    boolean updateTurn(boolean isDue, long timeoutNanos) {
      if (!isDue) {
        restartWait();
        hasSlowOwner = false;
      }
      isTakenOver = isDue && (isTakenOver || hasWaited(countAwaitedReaders() * timeoutNanos));
      return isTakenOver;
    }

    boolean hasWaited(long durationNanos) {
      return context.environment().getNanoTime() - dueNanos >= durationNanos;
    }

    private void restartWait() {
      dueNanos = context.environment().getNanoTime();
      isTakenOver = false;
    }
  }

  private final NodeContext context;
  private final BucketRange shard;
  private final StateAuditor auditor;

  /** That of the tables, and then those of the shard by rank. */
  private final List<Share> shares = new ArrayList<>();

  WriterShares(NodeContext context, BucketRange shard, StateAuditor auditor) {
    this.context = context;
    this.shard = shard;
    this.auditor = auditor;
    createShares();
    context.topologies().addListener(this::createShares);
  }

  Share getTableShare() {
    return shares.getFirst();
  }

  /** Returns this reader's own share first. */
  List<Share> listSliceShares() {
    return shares.subList(1, shares.size());
  }

  /** Follows the manifest of another reader's slice. */
  void recordSlice(BucketRange covered) {
    shares.stream().filter(share -> share.buckets.overlaps(covered)).forEach(Share::restartWait);
  }

  /**
   * Follows the manifest that starts a generation. Its writer comes first for the next tables,
   * unless it was late. So a slow reader delays only one checkpoint.
   *
   * @param hasLost whether this reader was writing those tables too
   */
  void recordTables(boolean isOwn, boolean hasLost, boolean isLate) {
    shares.forEach(Share::restartWait);
    Share share = getTableShare();
    List<String> readerIds = listReaders().stream().map(Topology.Node::id).toList();
    if (isOwn ? !isLate : isLate && share.rank <= 1) {
      share.predecessorIds = List.of();
    } else if (share.rank > 0) {
      share.predecessorIds = readerIds.subList(0, share.rank);
    } else if (isOwn || hasLost) {
      share.predecessorIds = readerIds.stream().skip(1).limit(1).toList();
    }
  }

  /** The replicas of a shard audit each other, so each of the first two knows if one is silent. */
  private List<Topology.Node> listReaders() {
    return context.getTopology().getNodes(Role.READER).stream()
        .sorted(Comparator.comparingInt(Topology.Node::shard))
        .toList();
  }

  private void createShares() {
    shares.clear();
    List<Topology.Node> readers = listReaders();
    Topology.Node self = context.getTopology().getNode(context.environment().getSelf().nodeId());
    shares.add(new Share(BucketRange.NONE, readers.subList(0, readers.indexOf(self))));
    List<Topology.Node> replicas =
        readers.stream().filter(node -> node.shard() == self.shard()).toList();
    for (int rank = 0; rank < replicas.size(); rank++) {
      int index = Math.floorMod(replicas.indexOf(self) - rank, replicas.size());
      List<Topology.Node> order = new ArrayList<>(replicas);
      Collections.rotate(order, -index);
      shares.add(new Share(shard.getPart(index, replicas.size()), order.subList(0, rank)));
    }
  }
}
