package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Position;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.ColdLoader.DueLoads;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.CorruptRecordException;
import io.sealstore.transaction.store.EvictionRule;
import io.sealstore.transaction.store.EvictionSweep;
import io.sealstore.transaction.store.PartialStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one state's records within the memory limit, by evicting partitions that the checkpoint
 * holds unchanged (rule 11). A hand passes the buckets, and takes more the fuller the memory is. If
 * only dirty partitions remain, it asks for a checkpoint and slows the commits meanwhile.
 */
final class Evictor {
  /** From the limit to this share of it, puts slow down. Above it, writes stay deferred. */
  private static final double MAX_DIRTY_SHARE = 1.125;

  /** Below the limit, a checkpoint has to free this share of it, after as much log. */
  private static final double MIN_CHECKPOINT_SHARE = 0.125;

  /** About half a millisecond. */
  private static final int VISITS_PER_STEP = 2048;

  /** A pass that frees less than this share of the limit is not repeated at once. */
  private static final double MIN_PASS_SHARE = 1.0 / 32;

  private static final double SCANNED_SHARE = 1.0 / 32;

  /** Up to this share of the cache size, overwritten partitions stay for their snapshots. */
  private static final double OVERWRITTEN_SHARE = 1.0 / 32;

  /** The pause after such a pass, per step, leaves it 5% of the time. */
  private static final long PAUSE_NANOS_PER_STEP = 10 * Timing.STEP_DELAY_NANOS;

  /** The reader's side. */
  interface Listener {
    void addPartitionsInUse(PartitionsInUse partitions);

    /** Returns the offset through which the state has restored or replayed the catalog's files. */
    long getKnownOffset();

    /** Returns whether the reader sends purges at present. No partition waits for one otherwise. */
    boolean canPurge();

    void handleCorruptRecords();

    /** See {@link ColdLoader.Listener#handleLostBase}. */
    void handleLostBase();
  }

  private final Environment environment;
  private final EvictionSettings settings;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final CheckpointedState state;
  private final ColdPartitions partitions;
  private final Listener listener;
  private final LoadShares shares;
  private final ColdLoader loader;
  private final EvictionOrder order;
  private final OnDemandTimer stepTimer;
  private final OnDemandTimer flushTimer;
  private final Metrics.Counter evictionCounter;

  /** The slices that a full copy needs. */
  private final List<BucketRange> pinnedRanges = new ArrayList<>();

  /** The buckets in which the hand may find something. */
  private final BitSet dueBuckets = new BitSet();

  /** Those of them that the pass over all buckets has yet to visit. */
  private final BitSet unvisitedBuckets = new BitSet();

  /** Above the limit, the buckets in which the hand has passed something that was in use. */
  private final BitSet skippedBuckets = new BitSet();

  /** The buckets that scans have loaded. They go first, so that scans displace little else. */
  private final Queue<Integer> scannedBuckets = new ArrayDeque<>();

  private final KeptPartitions kept = new KeptPartitions();
  private IntPredicate isBucketLoaded = _ -> true;
  private LongSupplier restoreDeferredBytes = () -> 0;
  private @Nullable EvictionSweep sweep;
  private Pressure pressure = Pressure.NONE;
  private int nextBucket;
  private long usedBytes;
  private long dueMillis;
  private DueLoads dueLoads = DueLoads.STARTED;
  private long passFreedBytes;
  private long passStepCount;
  private long nextPassNanos;
  private boolean isFullPass;
  private boolean isMeasuring;
  private boolean isSweepOutOfTurn;

  /** Whether the last pass found that the unevictable data alone exceeds the limit. */
  private boolean isStuck;

  /** Whether the data exceeds the limit, and a whole pass has left the memory nearly full. */
  private boolean lacksOldPartitions;

  private boolean exceedsCache;
  private boolean isStopped;
  private boolean isCorrupt;

  Evictor(
      FileLoader.Services services,
      Environment environment,
      EvictionSettings settings,
      BucketRange buckets,
      CheckpointCatalog catalog,
      CheckpointedState state,
      Listener listener) {
    this.environment = environment;
    this.settings = settings;
    this.buckets = buckets;
    this.catalog = catalog;
    this.state = state;
    this.partitions = state.coldPartitions();
    this.listener = listener;
    this.shares = new LoadShares(settings.getLoadShareBytes(), this::requestMeasurement);
    this.loader =
        new ColdLoader(
            services.metrics(),
            services.settings(),
            catalog,
            services.fetcher(),
            state,
            shares,
            new LoadListener());
    this.order = new EvictionOrder(buckets, settings);
    this.stepTimer = new OnDemandTimer(environment, this::runStep);
    this.flushTimer = new OnDemandTimer(environment, () -> {});
    this.evictionCounter = getEvictionCounter(services.metrics());
    this.nextPassNanos = environment.getNanoTime();
  }

  static Metrics.Counter getEvictionCounter(Metrics metrics) {
    return metrics.getCounter("reader_evictions", "Partitions removed from memory");
  }

  /** Delays the eviction of a partition. */
  void recordRead(long partitionHash) {
    order.recordRead(partitionHash);
  }

  /** Returns false if the deferred writes wait for a checkpoint, and not only for their lookups. */
  private boolean hasRoomForWrites() {
    return getUsedShare() <= MAX_DIRTY_SHARE;
  }

  /** Returns whether checkpoints and eviction can end an excess over the limit. */
  boolean canFreeMemory() {
    return !isStuck;
  }

  /** Returns false while eviction has to make room for further loads. */
  boolean hasRoom() {
    return usedBytes <= settings.limitBytes() || dueBuckets.isEmpty();
  }

  /** Returns whether the memory is so empty that nothing has had to be evicted. */
  boolean hasSpareMemory() {
    return pressure == Pressure.NONE && partitions.getPartitionCount() == 0;
  }

  /** Returns whether the next checkpoint is due, {@code logBytes} after the last one's start. */
  boolean needsCheckpoint(long logBytes) {
    return (isUrgent() && logBytes > 0)
        || (pressure == Pressure.HIGH
            && Math.min(kept.getDirtyBytes(), logBytes)
                >= MIN_CHECKPOINT_SHARE * settings.limitBytes());
  }

  /** Returns whether commits or purges wait for a checkpoint. */
  boolean isUrgent() {
    boolean lacksMemory =
        (usedBytes > settings.limitBytes() && !isStuck)
            || (dueLoads == DueLoads.LACK_MEMORY && getFreeDueBytes() > getFreePurgeBytes());
    return (lacksMemory && kept.getDirtyBytes() > 0) || hasStalledWrites();
  }

  /** Returns the share of the puts into this shard that gateways should refuse, from 0 to 100. */
  int computeSlowdownPercent() {
    double excess = (getUsedShare() - 1) / (MAX_DIRTY_SHARE - 1);
    return !isStuck && (isUrgent() || !hasRoomForWrites())
        ? (int) (100 * Math.clamp(excess, 0, 1))
        : 0;
  }

  /** Returns whether deferred writes, and the reads of their partitions, wait for a checkpoint. */
  boolean hasStalledWrites() {
    return !hasRoomForWrites() && partitions.getDeferredBytes() > 0;
  }

  long getMaxSliceBytes() {
    return settings.getMaxSliceBytes();
  }

  ColdLoader getLoader() {
    return loader;
  }

  /** Restricts eviction to the buckets that a restore has loaded into {@code store}. */
  void followRestore(PartialStore store, long restoredOffset) {
    isBucketLoaded = store::isBucketLoaded;
    restoreDeferredBytes = store::getDeferredBytes;
    store.setBucketListener(bucket -> handleRestoredBucket(bucket, restoredOffset));
  }

  void finishRestore() {
    isBucketLoaded = _ -> true;
    restoreDeferredBytes = () -> 0;
  }

  void pinBuckets(BucketRange range) {
    pinnedRanges.add(range);
  }

  void unpinBuckets(BucketRange range) {
    pinnedRanges.remove(range);
    addScannedBuckets(range);
  }

  /** The catalog must already contain the manifest at {@code offset}. */
  void handleManifest(BucketRange range, long offset) {
    loader.handleManifest(range, offset);
    addDueBuckets(range);
  }

  /**
   * Follows a restore's load of {@code bucket}, and precedes the writes that waited for it. If they
   * would not fit, it evicts their partitions, so that they stay deferred.
   *
   * @param restoredOffset that of the highest manifest whose files are loaded
   */
  private void handleRestoredBucket(int bucket, long restoredOffset) {
    addScannedBuckets(new BucketRange(bucket, bucket + 1));
    if (!hasRoomForWrites()
        && state.store().getBucketRecordCount(bucket) > 0
        && catalog.getCheckpoint(bucket).offset() <= restoredOffset
        && loader.prepareEviction(bucket)) {
      PartitionsInUse inUse = collectPartitionsInUse();
      var _ = evictPartitions(partitions.openSweep(bucket), inUse, Integer.MAX_VALUE);
    }
  }

  /** Must be called in every flush. */
  void continueLoading() {
    if (shares.hasEndedLoads() && !isMeasuring) {
      requestMeasurement();
      flushTimer.arm(0); // The store runs its queries in a flush.
    }
    if (partitions.getPartitionCount() > 0) {
      loader.loadDeferredWrites();
      if (dueLoads == DueLoads.LACK_LOOKUPS) {
        loadDuePartitions();
      }
    }
  }

  /** Must be called regularly, with the log time once it is known. */
  void checkMemory(long logTimeMillis) {
    requestMeasurement();
    order.advanceTime(environment.getNanoTime(), listener.getKnownOffset());
    if (exceedsCache && usedBytes >= Pressure.MEDIUM.minShare * settings.cacheBytes()) {
      partitions.discardTombstones(order.findTombstoneSnapshot(), settings.getMaxTombstoneBytes());
    }
    dueMillis = logTimeMillis + getLeadMillis();
    loadDuePartitions();
    if (dueBuckets.isEmpty() && pressure != Pressure.NONE) {
      startFullPassIfDue();
    }
    armStep();
  }

  /** No call of the listener, and no use of the store, follows. */
  void stopEvicting() {
    isStopped = true;
    loader.stopLoading();
  }

  private void loadDuePartitions() {
    if (partitions.getPartitionCount() == 0 || !listener.canPurge()) {
      dueLoads = DueLoads.STARTED;
    } else if (isStuck && !hasRoom()) {
      dueLoads = DueLoads.LACK_LOOKUPS; // The hand has yet to count the previous loads.
    } else {
      long freeBytes = getFreePurgeBytes();
      // Unless a checkpoint or a purge will make room, one partition is loaded whatever its size.
      boolean isIdle =
          freeBytes > 0
              && (pressure != Pressure.HIGH || kept.getDueBytes() + kept.getDirtyBytes() == 0);
      dueLoads =
          loader.loadDuePartitions(dueMillis, Math.min(freeBytes, getFreeDueBytes()), isIdle);
    }
  }

  /**
   * A purge makes its partition dirty, so its load stays below the limit, and slows no commit.
   * While {@link #isStuck}, puts are refused anyway, and only purges free the evicted hashes.
   */
  private long getFreePurgeBytes() {
    return isStuck ? getFreeDueBytes() - kept.getDirtyBytes() : getFreeBytes();
  }

  private long getFreeBytes() {
    return settings.limitBytes() - usedBytes;
  }

  /** Only at the highest pressure does the hand evict due partitions, and count all of them. */
  private long getFreeDueBytes() {
    return settings.getMaxDueBytes() - (pressure == Pressure.HIGH ? kept.getDueBytes() : 0);
  }

  private long computeMaxDueBytes(int bucket) {
    if (!listener.canPurge()) {
      return 0;
    }
    if (!hasRoomForWrites() && kept.getDueBytes() > 0) {
      return kept.getDueBytes(bucket);
    }
    return pressure == Pressure.HIGH
        ? getFreeDueBytes() + kept.getDueBytes(bucket)
        : Long.MAX_VALUE;
  }

  private double getUsedShare() {
    return usedBytes / (double) settings.limitBytes();
  }

  private long getLeadMillis() {
    return NANOSECONDS.toMillis(settings.expiryLeadNanos());
  }

  /** Does not wait for the store, so that the event loop and the worker keep overlapping. */
  private void requestMeasurement() {
    if (!isMeasuring && !isStopped) {
      isMeasuring = true;
      shares.startMeasurement();
      partitions.submitMeasurement(this::handleMeasurement);
    }
  }

  private void handleMeasurement(long sizeBytes) {
    isMeasuring = false;
    if (isStopped) {
      return;
    }
    setUsedBytes(sizeBytes);
    if (shares.finishMeasurement() > 0 || shares.hasEndedLoads()) {
      flushTimer.arm(0);
    }
    armStep();
  }

  private void measureMemory() {
    setUsedBytes(partitions.measureUsedBytes());
  }

  private void setUsedBytes(long sizeBytes) {
    usedBytes = sizeBytes + restoreDeferredBytes.getAsLong();
    isStuck &= usedBytes > settings.limitBytes();
    partitions.setStalled(!hasRoomForWrites());
    Pressure previous = pressure;
    for (Pressure level : Pressure.values()) {
      pressure = usedBytes >= level.minShare * settings.cacheBytes() ? level : pressure;
    }
    lacksOldPartitions &= pressure == Pressure.HIGH;
    if (pressure != Pressure.HIGH) {
      var _ = order.setLacksUnreadPartitions(false);
    }
    if (order.setUsedBytes(usedBytes, kept.getUnusedDirtyBytes())
        || pressure.minShare > previous.minShare) {
      startFullPass();
    }
  }

  private void addDueBuckets(BucketRange range) {
    if (range.overlaps(buckets) && !isStopped) {
      dueBuckets.set(Math.max(range.from(), buckets.from()), Math.min(range.to(), buckets.to()));
      requestMeasurement();
    }
  }

  /** Follows a load, which must not add to earlier ones that are no longer in use. */
  private void revisitSkippedBuckets() {
    dueBuckets.or(skippedBuckets);
    skippedBuckets.clear();
  }

  private void armStep() {
    if (pressure != Pressure.NONE && !dueBuckets.isEmpty()) {
      stepTimer.arm(pressure == Pressure.LOW ? Timing.STEP_DELAY_NANOS : 0);
    }
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    if (isCorrupt) {
      listener.handleCorruptRecords();
      return;
    }
    PartitionsInUse inUse = collectPartitionsInUse();
    measureMemory();
    passStepCount++;
    int remainingCount = VISITS_PER_STEP;
    while (remainingCount > 0 && pressure != Pressure.NONE && !dueBuckets.isEmpty() && !isCorrupt) {
      remainingCount -= advanceHand(inUse, remainingCount);
    }
    armStep();
  }

  /** A read that has run, but whose result is undelivered, may still need a further page. */
  private PartitionsInUse collectPartitionsInUse() {
    state.store().flushWrites();
    state.store().deliverResults();
    var inUse = new PartitionsInUse();
    pinnedRanges.forEach(inUse::addBuckets);
    shares.addPartitionsInUse(inUse);
    listener.addPartitionsInUse(inUse);
    return inUse;
  }

  /** Returns the number of records that it has examined. */
  private int advanceHand(PartitionsInUse inUse, int maxVisitCount) {
    if (sweep == null) {
      isSweepOutOfTurn = hasManyScannedBuckets();
      int bucket = isSweepOutOfTurn ? scannedBuckets.remove() : dueBuckets.nextSetBit(nextBucket);
      if (bucket < 0) {
        finishPass();
        return 0;
      }
      sweep = partitions.openSweep(bucket);
    }
    EvictionSweep current = sweep;
    int bucket = current.getBucket();
    int visitCount = 0;
    if (state.store().getBucketRecordCount(bucket) == 0) {
      kept.recordSweep(current);
    } else if (isBucketLoaded.test(bucket)
        && catalog.getCheckpoint(bucket).offset() <= listener.getKnownOffset()
        && !inUse.containsBucket(bucket)
        && loader.prepareEviction(bucket)) {
      visitCount = evictPartitions(current, inUse, maxVisitCount);
      if (!current.isFinished()) {
        return visitCount;
      }
      kept.recordSweep(current);
    }
    sweep = null;
    skippedBuckets.set(
        bucket,
        getFreeBytes() < 0 && (current.hasPartitionInUse() || inUse.containsBucket(bucket)));
    if (!isSweepOutOfTurn) {
      nextBucket = bucket + 1;
      dueBuckets.clear(bucket);
      unvisitedBuckets.clear(bucket);
      if (dueBuckets.isEmpty()) {
        finishPass();
      }
    }
    return visitCount;
  }

  /** The newest ones stay, because their scan has yet to read them. */
  private boolean hasManyScannedBuckets() {
    double bucketBytes = state.store().getDataBytes() / (double) buckets.getBucketCount();
    return scannedBuckets.size() * bucketBytes > SCANNED_SHARE * settings.limitBytes();
  }

  private void addScannedBuckets(BucketRange range) {
    for (int bucket = range.from(); bucket < range.to(); bucket++) {
      scannedBuckets.add(bucket);
    }
    while (scannedBuckets.size() > buckets.getBucketCount()) {
      scannedBuckets.remove();
    }
    addDueBuckets(range);
  }

  private int evictPartitions(EvictionSweep current, PartitionsInUse inUse, int maxVisitCount) {
    Checkpoint checkpoint = catalog.getCheckpoint(current.getBucket());
    var rule =
        new EvictionRule(
            checkpoint.hasChunks() ? 0 : Position.getSnapshotAt(checkpoint.getStartOffset()),
            order.findIdleSnapshot(),
            /* evictsRecentInserts= */ pressure == Pressure.HIGH,
            mayRaiseHorizon(),
            /* minLifetimeMillis= */ 2 * getLeadMillis(),
            computeMaxDueBytes(current.getBucket()),
            settings.maxPartitionBytes(),
            hash -> inUse.containsPartition(hash) || order.wasRead(hash, pressure == Pressure.LOW));
    long startBytes = usedBytes;
    long startCount = partitions.getPartitionCount();
    try {
      int visitCount = current.evictPartitions(rule, maxVisitCount);
      evictionCounter.add(partitions.getPartitionCount() - startCount);
      measureMemory();
      passFreedBytes += startBytes - usedBytes;
      return visitCount;
    } catch (CorruptRecordException _) {
      isCorrupt = true;
      stepTimer.arm(0);
      return maxVisitCount;
    }
  }

  /** Evicting a recently overwritten partition ends the snapshots before the write. */
  private boolean mayRaiseHorizon() {
    return (lacksOldPartitions || usedBytes > MAX_DIRTY_SHARE * settings.cacheBytes())
        && kept.getOverwrittenBytes() > OVERWRITTEN_SHARE * settings.cacheBytes();
  }

  private void finishPass() {
    nextBucket = 0;
    if (isFullPass && unvisitedBuckets.isEmpty()) {
      isStuck = kept.computeUnevictableBytes(partitions, buckets) > settings.limitBytes();
      boolean lackedOldPartitions = lacksOldPartitions;
      exceedsCache = usedBytes + partitions.computeEvictedBytes() > settings.cacheBytes();
      lacksOldPartitions = order.hasShortAge() && exceedsCache;
      boolean isUseful =
          passFreedBytes > MIN_PASS_SHARE * settings.limitBytes()
              || (lacksOldPartitions && !lackedOldPartitions);
      nextPassNanos =
          environment.getNanoTime() + (isUseful ? 0 : (1 + passStepCount) * PAUSE_NANOS_PER_STEP);
      isFullPass = false;
    }
    if (pressure == Pressure.HIGH
        && !isFullPass
        && kept.getUnusedDirtyBytes() <= MIN_PASS_SHARE * settings.limitBytes()
        && order.setLacksUnreadPartitions(true)) {
      startFullPass();
    }
    startFullPassIfDue();
  }

  /** Time alone makes partitions evictable, because it raises the horizon. */
  private void startFullPassIfDue() {
    if (!isFullPass && environment.getNanoTime() - nextPassNanos >= 0) {
      startFullPass();
    }
  }

  private void startFullPass() {
    dueBuckets.set(buckets.from(), buckets.to());
    unvisitedBuckets.set(buckets.from(), buckets.to());
    isFullPass = true;
    passFreedBytes = 0;
    passStepCount = 0;
  }

  private final class LoadListener implements ColdLoader.Listener {
    @Override
    public boolean hasRoom() {
      return Evictor.this.hasRoom();
    }

    @Override
    public void handleLookupEnd(long partitionHash) {
      order.recordLoad(partitionHash);
      int bucket = BucketRange.getBucket(partitionHash);
      revisitSkippedBuckets();
      addDueBuckets(new BucketRange(bucket, bucket + 1));
    }

    @Override
    public void handleScanEnd(BucketRange range) {
      revisitSkippedBuckets();
      addScannedBuckets(range);
    }

    @Override
    public void handleLostBase() {
      listener.handleLostBase();
    }
  }
}
