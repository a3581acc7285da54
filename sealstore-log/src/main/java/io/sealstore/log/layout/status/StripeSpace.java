package io.sealstore.log.layout.status;

import io.sealstore.protocol.log.DiskSpace;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The space of one stripe. A commit needs only f+1 of its replicas, so the others may be full. Each
 * result is scaled to the whole log, and is {@link Long#MAX_VALUE} without a disk.
 *
 * @param disks those of the running replicas that have reported
 * @param neededCount f+1, less the other replicas that have not failed, which count as large
 */
record StripeSpace(List<DiskSpace> disks, int neededCount, int stripeCount) {
  /** From this multiple of a checkpoint's size on, a capacity causes no refusals. */
  private static final int SUFFICIENT_CHECKPOINT_COUNT = 2;

  private static final long MIN_SUFFICIENT_DISK_BYTES = 256 << 20;

  /** A disk with this share of the quorum's capacity is its equal. */
  private static final double SIMILAR_CAPACITY_SHARE = 0.75;

  /** Returns the capacity for which checkpoints are planned. */
  long computePlannedCapacity(long checkpointBytes) {
    return selectPlannedDisks(checkpointBytes)
        .mapToLong(this::getCapacity)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  long computePlannedHeadroom(long checkpointBytes) {
    return selectPlannedDisks(checkpointBytes)
        .mapToLong(this::getHeadroom)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns how much the log can grow until fewer than f+1 replicas have space. */
  long computeQuorumHeadroom() {
    return computeQuorumValue(this::getHeadroom);
  }

  int getEntryOverheadBytes() {
    return disks.stream().mapToInt(DiskSpace::entryOverheadBytes).reduce(0, Math::max);
  }

  /** Omits the disks outside the quorum that only refusals of commits could keep from filling. */
  private Stream<DiskSpace> selectPlannedDisks(long checkpointBytes) {
    double minBytes =
        Math.min(
            SIMILAR_CAPACITY_SHARE * computeQuorumValue(this::getCapacity),
            (double)
                Math.max(
                    SUFFICIENT_CHECKPOINT_COUNT * checkpointBytes,
                    MIN_SUFFICIENT_DISK_BYTES * stripeCount));
    return disks.stream().filter(disk -> getCapacity(disk) >= minBytes);
  }

  /** Returns the highest value that a quorum reaches, or all disks if they are fewer. */
  private long computeQuorumValue(ToLongFunction<DiskSpace> getValue) {
    return disks.stream()
        .mapToLong(getValue)
        .sorted()
        .skip(Math.max(0, disks.size() - neededCount))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private long getCapacity(DiskSpace disk) {
    return stripeCount * disk.capacityBytes();
  }

  private long getHeadroom(DiskSpace disk) {
    return stripeCount * (disk.capacityBytes() - disk.storedBytes());
  }
}
