package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.LayerFetcher.Fetch;
import io.sealstore.transaction.checkpoint.LoadShares.Use;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.PartitionLoad;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Loads evicted partitions: for reads, for their deferred writes, before their records expire, and
 * for a full copy of their slice (rule 11). {@link BucketBases} selects the files.
 */
final class ColdLoader {
  /** The lookups of reads. Their queue outlasts the reads that time out. */
  private static final int MAX_LOOKUP_COUNT = 1 << 16;

  /** The lookups of each use other than reads. They do not queue behind those of reads. */
  private static final int MAX_BACKGROUND_LOOKUP_COUNT = 32;

  /** So many may run while they delay no lookup of a read. */
  private static final int MAX_SMALL_LOOKUP_COUNT = 256;

  /** The scans of each use. */
  private static final int MAX_SCAN_COUNT = 3;

  private static final int STEPS_PER_SCAN = 16;

  /** Whether all due loads have started, or what the next one waits for. */
  enum DueLoads {
    STARTED,
    LACK_LOOKUPS,
    LACK_MEMORY
  }

  /** The side of the reader's memory. */
  interface Listener {
    /** Returns false while eviction has to make room first. */
    boolean hasRoom();

    void handleLookupEnd(long partitionHash);

    void handleScanEnd(BucketRange buckets);

    /** The base of a deferred write has been deleted. Only a running restore depends on it. */
    void handleLostBase();
  }

  private final CheckpointSettings settings;
  private final CheckpointCatalog catalog;
  private final LayerFetcher fetcher;
  private final CheckpointedState state;
  private final ColdPartitions partitions;
  private final LoadShares shares;
  private final Listener listener;
  private final Metrics.Counter lookupCounter;
  private final Metrics.Counter scanCounter;
  private final BucketBases bases;

  /** The buckets with a lost base that reads wait for. */
  private final BitSet awaitedBuckets = new BitSet();

  /** Per bucket, the position through which deferred writes are loaded whatever the memory. */
  private final long[] requiredPositions = new long[BucketRange.BUCKET_COUNT];

  private final int[] fetchCounts = new int[BucketRange.BUCKET_COUNT];
  private final BitSet scannedBuckets = new BitSet();
  private final Map<Long, Fetch> lookupsByHash = new LinkedHashMap<>();
  private final Map<BucketRange, Fetch> scansByBuckets = new LinkedHashMap<>();
  private boolean isStopped;

  ColdLoader(
      Metrics metrics,
      CheckpointSettings settings,
      CheckpointCatalog catalog,
      LayerFetcher fetcher,
      CheckpointedState state,
      LoadShares shares,
      Listener listener) {
    this.settings = settings;
    this.catalog = catalog;
    this.fetcher = fetcher;
    this.state = state;
    this.partitions = state.coldPartitions();
    this.bases = new BucketBases(catalog, partitions);
    this.shares = shares;
    this.listener = listener;
    this.lookupCounter = FileLoader.getLookupCounter(metrics);
    this.scanCounter = getScanCounter(metrics);
  }

  static Metrics.Counter getScanCounter(Metrics metrics) {
    return metrics.getCounter("reader_file_scans", "Ranges of evicted buckets that were loaded");
  }

  /** See {@link PartitionSource#countAdmittedPartitions}. */
  int countAdmittedPartitions(List<Long> partitionHashes) {
    long freeBytes = hasRoomBeyondLimit() ? Math.max(0, shares.getFreeBytes(Use.READ)) : 0;
    long reservedBytes = shares.getReservedBytes(Use.READ);
    long sizeBytes = 0;
    for (int index = 0; index < partitionHashes.size(); index++) {
      long hash = partitionHashes.get(index);
      // A partition that only a restore has yet to load, as of a system table, has no size.
      sizeBytes += shares.isHeld(hash) ? 0 : partitions.getMaxLoadBytes(hash);
      if (sizeBytes > freeBytes) {
        // Each part costs a round trip, so it waits for at least half of the share.
        return reservedBytes == 0 ? Math.max(1, index) : reservedBytes <= freeBytes ? index : 0;
      }
    }
    return partitionHashes.size();
  }

  /** See {@link PartitionSource#holdPartition}. It starts no lookup. */
  Runnable holdPartition(long partitionHash) {
    return shares.holdPartition(partitionHash, partitions.getMaxLoadBytes(partitionHash));
  }

  /** Loads the evicted partition with {@code partitionHash} for a read. */
  void requestPartition(long partitionHash) {
    if (lookupsByHash.size() < MAX_LOOKUP_COUNT
        && (!partitions.isStalled() || !hasDeferredWrite(partitionHash))) {
      startLookup(partitionHash, Use.READ);
    }
  }

  /**
   * Starts to load the first of {@code buckets} that need it, if there is room.
   *
   * @return the size of the buckets that it has started
   */
  long requestBuckets(BucketRange buckets, Use use) {
    int from = buckets.from();
    while (from < buckets.to() && !needsScan(from)) {
      from++;
    }
    if (from == buckets.to()
        || shares.getShare(use).scanCount == MAX_SCAN_COUNT
        || !(use == Use.CHECKPOINT ? hasRoomBeyondLimit() : listener.hasRoom())
        || !shares.hasRoom(use, estimateBucketBytes(from))) {
      return 0;
    }
    // The checkpoint makes the writes evictable.
    boolean mayLoadWrites = use == Use.CHECKPOINT || !partitions.isStalled();
    int to = from;
    long sizeBytes = 0;
    while (to < buckets.to()
        && sizeBytes < (long) STEPS_PER_SCAN * settings.stepBytes()
        && (to == from || sizeBytes + estimateBucketBytes(to) <= shares.getFreeBytes(use))
        && !scannedBuckets.get(to)
        && (mayLoadWrites || partitions.getFirstDeferredPosition(to) == ColdPartitions.NO_POSITION)
        && (partitions.isBucketResident(to) || bases.haveSameSource(from, to))) {
      sizeBytes += estimateBucketBytes(to++);
    }
    if (to > from) {
      startScan(new BucketRange(from, to), sizeBytes, use);
    }
    return sizeBytes;
  }

  /** Loads the deferred writes of {@code buckets} through {@code snapshot}, whatever the memory. */
  void requireWrites(BucketRange buckets, long snapshot) {
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      requiredPositions[bucket] = Math.max(requiredPositions[bucket], snapshot);
    }
  }

  /** The catalog must already contain the manifest at {@code offset}. */
  void handleManifest(BucketRange buckets, long offset) {
    requireWrites(buckets, Position.getSnapshotAt(offset));
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      bases.updateBase(bucket);
    }
  }

  /** Returns false if no partition of {@code bucket} may be evicted at present. */
  boolean prepareEviction(int bucket) {
    if (fetchCounts[bucket] > 0) {
      return false; // The fetch may be older than the partition's next eviction.
    }
    return bases.getBase(bucket).offset() == catalog.getCheckpoint(bucket).offset();
  }

  /** Starts to load the partitions that have deferred writes, with the buckets taking turns. */
  void loadDeferredWrites() {
    if (!awaitedBuckets.isEmpty()) {
      loadAwaitedBuckets();
    }
    if (hasRoomBeyondLimit()) {
      loadDeferredWrites(Use.CHECKPOINT);
    }
    if (!partitions.isStalled()) {
      loadDeferredWrites(Use.WRITE);
    }
  }

  /**
   * Starts to load the partitions with a record that expires by {@code timeMillis}.
   *
   * @param maxBytes bounds these loads together with the running ones of purges
   * @param admitsOne whether one load may exceed {@code maxBytes} if none of those runs
   */
  DueLoads loadDuePartitions(long timeMillis, long maxBytes, boolean admitsOne) {
    LoadShares.Share share = shares.getShare(Use.PURGE);
    for (int count = 0; count < BucketRange.BUCKET_COUNT; count++) {
      int bucket = share.nextBucket;
      if (needsScan(bucket) && partitions.getDueMillis(bucket) <= timeMillis) {
        if (!canStartLookup(share)) {
          return DueLoads.LACK_LOOKUPS;
        }
        var batch = new LookupBatch(bucket, Use.PURGE, maxBytes, admitsOne);
        partitions.visitDueHashes(bucket, timeMillis, batch::addHash);
        DueLoads result = batch.startLoading();
        if (result != DueLoads.STARTED) {
          return result;
        }
      }
      share.nextBucket = (bucket + 1) % BucketRange.BUCKET_COUNT;
    }
    return DueLoads.STARTED;
  }

  /** No call of the listener, and no use of the store, follows. */
  void stopLoading() {
    isStopped = true;
    List.copyOf(lookupsByHash.values()).forEach(Fetch::cancel);
    scansByBuckets.values().forEach(Fetch::cancel);
  }

  private void loadAwaitedBuckets() {
    for (int bucket : awaitedBuckets.stream().toArray()) {
      var _ = requestBuckets(new BucketRange(bucket, bucket + 1), Use.CHECKPOINT);
      awaitedBuckets.set(bucket, needsScan(bucket));
    }
  }

  /** Above the limit, eviction must keep up only once the deferred writes are stalled. */
  private boolean hasRoomBeyondLimit() {
    return !partitions.isStalled() || listener.hasRoom();
  }

  private void loadDeferredWrites(Use use) {
    int startBucket = shares.getShare(use).nextBucket;
    if (loadDeferredWrites(use, startBucket, BucketRange.BUCKET_COUNT)) {
      var _ = loadDeferredWrites(use, 0, startBucket);
    }
  }

  /** Returns whether further lookups can start. */
  private boolean loadDeferredWrites(Use use, int fromBucket, int toBucket) {
    LoadShares.Share share = shares.getShare(use);
    for (int bucket = partitions.findDeferredBucket(fromBucket);
        bucket >= 0 && bucket < toBucket;
        bucket = partitions.findDeferredBucket(bucket + 1)) {
      boolean isRequired = partitions.getFirstDeferredPosition(bucket) <= requiredPositions[bucket];
      if (scannedBuckets.get(bucket) || (use == Use.CHECKPOINT && !isRequired)) {
        continue;
      }
      if (!canStartLookup(share) || !tryLoadDeferredWrites(bucket, use)) {
        share.nextBucket = bucket;
        return false;
      }
    }
    return true;
  }

  private boolean tryLoadDeferredWrites(int bucket, Use use) {
    var batch = new LookupBatch(bucket, use, Long.MAX_VALUE, /* admitsOne= */ true);
    partitions.visitDeferredHashes(bucket, batch::addHash);
    return batch.startLoading() == DueLoads.STARTED;
  }

  private boolean canStartLookup(LoadShares.Share share) {
    int maxCount =
        fetcher.hasFullLookupLane() ? MAX_BACKGROUND_LOOKUP_COUNT : MAX_SMALL_LOOKUP_COUNT;
    return share.lookupCount < maxCount && share.scanCount < MAX_SCAN_COUNT;
  }

  private boolean hasDeferredWrite(long partitionHash) {
    var hashes = new LongHashSet();
    partitions.visitDeferredHashes(
        BucketRange.getBucket(partitionHash), hash -> hash != partitionHash || !hashes.add(hash));
    return !hashes.isEmpty();
  }

  private boolean needsScan(int bucket) {
    return !partitions.isBucketResident(bucket) && !scannedBuckets.get(bucket);
  }

  private long estimateBucketBytes(int bucket) {
    return state.estimateRecordBytes(new BucketRange(bucket, bucket + 1));
  }

  private void startLookup(long hash, Use use) {
    if (lookupsByHash.containsKey(hash)) {
      return;
    }
    int bucket = BucketRange.getBucket(hash);
    if (bases.isLost(bucket) && hasDeferredWrite(hash)) {
      awaitedBuckets.set(bucket); // Only the whole bucket shows which records the writes replaced.
      return;
    }
    Checkpoint source = bases.getSource(bucket);
    lookupCounter.increment();
    fetchCounts[bucket]++;
    boolean isBackground = use != Use.READ;
    long sizeBytes = partitions.getMaxLoadBytes(hash);
    Runnable endLoad =
        isBackground ? shares.reserveBytes(use, sizeBytes) : shares.holdPartition(hash, sizeBytes);
    shares.getShare(use).lookupCount++;
    PartitionLoad load = partitions.startLoad(hash);
    Runnable endLookup =
        () -> {
          endLoad.run();
          shares.getShare(use).lookupCount--;
          lookupsByHash.remove(hash);
          fetchCounts[bucket]--;
          listener.handleLookupEnd(hash);
        };
    lookupsByHash.put(
        hash,
        fetcher.fetchPartition(
            source.manifest().files(),
            hash,
            /* isQueued= */ !isBackground,
            load::loadRecord,
            /* onFinished= */ () -> {
              load.finishLoad();
              endLookup.run();
            },
            /* onMissing= */ () -> {
              endLookup.run();
              if (handleMissingFile(new BucketRange(bucket, bucket + 1), source)
                  && !isBackground
                  && !partitions.isResident(hash)) {
                requestPartition(hash);
              }
            }));
  }

  private void startScan(BucketRange buckets, long sizeBytes, Use use) {
    Runnable endLoad = shares.reserveBytes(use, sizeBytes);
    shares.getShare(use).scanCount++;
    scanCounter.increment();
    scannedBuckets.set(buckets.from(), buckets.to());
    streamBuckets(buckets).forEach(bucket -> fetchCounts[bucket]++);
    Runnable endScan =
        () -> {
          endLoad.run();
          shares.getShare(use).scanCount--;
          scansByBuckets.remove(buckets);
          scannedBuckets.clear(buckets.from(), buckets.to());
          streamBuckets(buckets).forEach(bucket -> fetchCounts[bucket]--);
          listener.handleScanEnd(buckets);
        };
    Checkpoint source = bases.getSource(buckets.from());
    boolean isBaseLost = bases.isLost(buckets.from());
    // Every evicted record precedes the start of its base, and every deferred write follows it.
    long maxVersion =
        isBaseLost
            ? Position.getSnapshotAt(bases.getBase(buckets.from()).getStartOffset())
            : Long.MAX_VALUE;
    scansByBuckets.put(
        buckets,
        fetcher.fetchRange(
            source.manifest().files(),
            HashRange.ofBuckets(buckets),
            (records, onConsumed) -> loadRecords(records, maxVersion, onConsumed),
            /* onFinished= */ () -> {
              for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
                if (isBaseLost) {
                  partitions.discardReplacedRecords(
                      bucket, Position.getSnapshotAt(source.offset()));
                }
                partitions.finishBucket(bucket);
              }
              endScan.run();
            },
            /* onMissing= */ () -> {
              endScan.run();
              var _ = handleMissingFile(buckets, source);
            }));
  }

  /** A scan waits for the store, so that the event loop, which replays, does not have to. */
  private void loadRecords(RecordBuffer records, long maxVersion, Runnable onConsumed) {
    records.emitRecords(
        (version,
            bytes,
            prefixOffset,
            sortKeyOffset,
            sortKeySize,
            valueOffset,
            valueSize,
            expiryMillis) -> {
          if (version <= maxVersion) {
            partitions.loadRecord(
                version,
                bytes,
                prefixOffset,
                sortKeyOffset,
                sortKeySize,
                valueOffset,
                valueSize,
                expiryMillis);
          }
        });
    state.store().submitQuery(/* recordCount= */ 0, () -> records, _ -> onConsumed.run());
  }

  /**
   * Returns whether a load can be repeated with other files. A file that the catalog still has is
   * only unavailable, and the next request retries.
   */
  private boolean handleMissingFile(BucketRange buckets, Checkpoint source) {
    if (streamBuckets(buckets).noneMatch(bucket -> bases.isReplaced(bucket, source))) {
      return false;
    }
    if (bases.markReplacedBasesLost()) {
      listener.handleLostBase();
    }
    return !isStopped;
  }

  private static IntStream streamBuckets(BucketRange buckets) {
    return IntStream.range(buckets.from(), buckets.to());
  }

  /** Partitions of one bucket that no read waits for. If they are many, one scan loads them. */
  private final class LookupBatch {
    private final int bucket;
    private final Use use;
    private final long maxBytes;
    private final boolean admitsOne;
    private final LongHashSet hashes = new LongHashSet();

    /** The last two parameters are those of {@link #loadDuePartitions}. */
    LookupBatch(int bucket, Use use, long maxBytes, boolean admitsOne) {
      this.bucket = bucket;
      this.use = use;
      this.maxBytes = maxBytes;
      this.admitsOne = admitsOne;
    }

    /** Returns whether it takes more. */
    boolean addHash(long hash) {
      if (!lookupsByHash.containsKey(hash)) {
        hashes.add(hash);
      }
      return hashes.size() < MAX_BACKGROUND_LOOKUP_COUNT;
    }

    /** Unless it has started a load, the bucket keeps its turn, so no large one is starved. */
    DueLoads startLoading() {
      if (bases.isLost(bucket)
          || (hashes.size() == MAX_BACKGROUND_LOOKUP_COUNT
              && estimateBucketBytes(bucket) <= maxBytes - shares.getReservedBytes(use))) {
        DueLoads result = checkRoom(estimateBucketBytes(bucket));
        if (result == DueLoads.STARTED) {
          var _ = requestBuckets(new BucketRange(bucket, bucket + 1), use);
        }
        return result;
      }
      boolean hasStarted = false;
      for (LongHashSet.LongIterator iterator = hashes.iterator(); iterator.hasNext(); ) {
        long hash = iterator.nextValue();
        DueLoads result = checkRoom(partitions.getMaxLoadBytes(hash));
        if (result != DueLoads.STARTED) {
          return hasStarted ? DueLoads.STARTED : result;
        }
        startLookup(hash, use);
        hasStarted = true;
      }
      return DueLoads.STARTED;
    }

    private DueLoads checkRoom(long sizeBytes) {
      long reservedBytes = shares.getReservedBytes(use);
      if (sizeBytes > maxBytes - reservedBytes && !(admitsOne && reservedBytes == 0)) {
        return DueLoads.LACK_MEMORY;
      }
      return shares.hasRoom(use, sizeBytes) ? DueLoads.STARTED : DueLoads.LACK_LOOKUPS;
    }
  }
}
