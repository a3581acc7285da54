package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Timing;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Makes the least recently used partitions go first. A read or write keeps its partition for an age
 * that falls as the memory fills. See journal/decisions/eviction-order.md.
 */
final class EvictionOrder {
  // Between these shares of the cache size, the age falls from its maximum to 0.
  private static final double MAX_AGE_SHARE = 0.9;
  private static final double ZERO_AGE_SHARE = 0.98;

  /** That at 96% of the cache size, where the age is a sixteenth of its maximum. */
  private static final double SHORT_AGE_ROOM = 0.25;

  /** Running transactions keep their snapshots. */
  private static final long MIN_TOMBSTONE_AGE_NANOS = Timing.READ_TIMEOUT_NANOS;

  /**
   * With this share of the cache size in dirty and unread partitions, as after a bulk load, a
   * checkpoint ends an excess of as much. Evicting read partitions would only delay that.
   */
  private static final double BULK_SHARE = 0.125;

  /** While the memory has unread partitions, the age of reads stays at this part of the maximum. */
  private static final double MIN_READ_AGE_SHARE = 1.0 / 6;

  private final EvictionSettings settings;
  private final ReferenceBits references;
  private final NavigableMap<Long, Long> offsetsByNanos = new TreeMap<>();
  private long nowNanos;
  private long periodStartNanos;
  private long ageNanos;
  private double room = 1;
  private boolean lacksUnreadPartitions;

  /** Then no read keeps its partition, or reads would make the shard refuse puts. */
  private boolean isOverfull;

  EvictionOrder(BucketRange buckets, EvictionSettings settings) {
    this.settings = settings;
    this.references = new ReferenceBits(buckets, settings.cacheBytes());
    this.ageNanos = settings.getMaxAgeNanos();
  }

  void recordRead(long partitionHash) {
    references.recordUse(partitionHash);
  }

  /** Only a repeated load is a use, so a flood of cold reads displaces just its own partitions. */
  void recordLoad(long partitionHash) {
    if (references.wasLoaded(partitionHash)) {
      references.recordUse(partitionHash);
    }
    references.recordLoad(partitionHash);
  }

  /** Returns whether the age has just fallen to 0, so that any partition may go. */
  boolean setUsedBytes(long usedBytes, long unreadDirtyBytes) {
    double share = usedBytes / (double) settings.cacheBytes();
    room = Math.clamp((ZERO_AGE_SHARE - share) / (ZERO_AGE_SHARE - MAX_AGE_SHARE), 0, 1);
    isOverfull =
        share > (unreadDirtyBytes >= BULK_SHARE * settings.cacheBytes() ? 1 + BULK_SHARE : 1);
    long previousNanos = ageNanos;
    ageNanos = (long) (room * room * settings.getMaxAgeNanos());
    return ageNanos == 0 && previousNanos > 0;
  }

  /** Must be called regularly. The writes through the first {@code appliedOffset} count as old. */
  void advanceTime(long newNowNanos, long appliedOffset) {
    nowNanos = newNowNanos;
    if (appliedOffset > 0) {
      offsetsByNanos.put(nowNanos, appliedOffset);
    }
    Long oldestNanos = offsetsByNanos.floorKey(nowNanos - settings.getMaxAgeNanos());
    if (oldestNanos != null) {
      offsetsByNanos.headMap(oldestNanos).clear();
    }
    if (references.isCrowded() || nowNanos - periodStartNanos >= getReadAgeNanos() / 2) {
      references.startPeriod();
      periodStartNanos = nowNanos;
    }
  }

  /** Returns whether that has just become true, so that partitions which were read may go. */
  boolean setLacksUnreadPartitions(boolean lacksPartitions) {
    boolean isNew = lacksPartitions && !lacksUnreadPartitions;
    lacksUnreadPartitions = lacksPartitions;
    return isNew;
  }

  boolean wasRead(long partitionHash, boolean includesFirstLoad) {
    return !isOverfull
        && getReadAgeNanos() > 0
        && (references.wasUsed(partitionHash)
            || (includesFirstLoad && references.wasLoaded(partitionHash)));
  }

  /** Returns whether the memory is so full that only the writes of a few seconds keep theirs. */
  boolean hasShortAge() {
    return room <= SHORT_AGE_ROOM;
  }

  /** Returns the snapshot after which a write keeps its partition. */
  long findIdleSnapshot() {
    return ageNanos == 0 ? Long.MAX_VALUE : findSnapshot(ageNanos);
  }

  /**
   * Returns the snapshot through which tombstones may go. They need no lookup, so they go sooner.
   */
  long findTombstoneSnapshot() {
    return findSnapshot(Math.max((long) (room * ageNanos), MIN_TOMBSTONE_AGE_NANOS));
  }

  private long getReadAgeNanos() {
    long minNanos = (long) (MIN_READ_AGE_SHARE * settings.getMaxAgeNanos());
    return lacksUnreadPartitions ? ageNanos : Math.max(ageNanos, minNanos);
  }

  private long findSnapshot(long minAgeNanos) {
    if (offsetsByNanos.isEmpty()) {
      return 0;
    }
    var sample = offsetsByNanos.floorEntry(nowNanos - minAgeNanos);
    return Position.getSnapshotAt(
        Objects.requireNonNullElse(sample, offsetsByNanos.firstEntry()).getValue());
  }
}
