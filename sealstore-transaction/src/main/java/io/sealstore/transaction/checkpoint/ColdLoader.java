package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.LayerFetcher.Fetch;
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

  /** The lookups for deferred writes and purges. They do not queue behind those of reads. */
  private static final int MAX_BACKGROUND_LOOKUP_COUNT = 32;

  /** So many may run while they delay no lookup of a read. */
  private static final int MAX_SMALL_LOOKUP_COUNT = 256;

  private static final int MAX_SCAN_COUNT = 3;
  private static final int STEPS_PER_SCAN = 16;

  /** Whether the loads of all due partitions have started, or what the next one waits for. */
  enum DueLoads {
    STARTED,
    LACK_LOOKUPS,
    LACK_MEMORY
  }

  /** The side of the reader's memory. */
  interface Listener {
    /** Returns false while eviction has to make room first. */
    boolean hasRoom();

    void handleLookupEnd(int bucket);

    void handleScanEnd(BucketRange buckets);

    /** The base of a deferred write has been deleted. Only a running restore depends on it. */
    void handleLostBase();
  }

  private final CheckpointSettings settings;
  private final CheckpointCatalog catalog;
  private final LayerFetcher fetcher;
  private final CheckpointedState state;
  private final ColdPartitions partitions;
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
  private int backgroundLookupCount;

  /** The estimated size of what the scans and the background lookups will add to the memory. */
  private long loadingBytes;

  private int nextDeferredBucket;
  private int nextDueBucket;
  private boolean isStopped;

  ColdLoader(
      Metrics metrics,
      CheckpointSettings settings,
      CheckpointCatalog catalog,
      LayerFetcher fetcher,
      CheckpointedState state,
      Listener listener) {
    this.settings = settings;
    this.catalog = catalog;
    this.fetcher = fetcher;
    this.state = state;
    this.partitions = state.coldPartitions();
    this.bases = new BucketBases(catalog, partitions);
    this.listener = listener;
    this.lookupCounter = FileLoader.getLookupCounter(metrics);
    this.scanCounter = getScanCounter(metrics);
  }

  static Metrics.Counter getScanCounter(Metrics metrics) {
    return metrics.getCounter("reader_file_scans", "Ranges of evicted buckets that were loaded");
  }

  /** Loads the evicted partition with {@code partitionHash} for a read. */
  void requestPartition(long partitionHash) {
    if (lookupsByHash.size() < MAX_LOOKUP_COUNT
        && (!partitions.isStalled() || !hasDeferredWrite(partitionHash))) {
      startLookup(partitionHash, /* isBackground= */ false);
    }
  }

  /**
   * Starts to load the first of {@code buckets} that need it, if there is room.
   *
   * @param isRequired whether a checkpoint needs them, which makes their writes evictable
   * @return the size of the buckets that it has started
   */
  long requestBuckets(BucketRange buckets, boolean isRequired) {
    int from = buckets.from();
    while (from < buckets.to() && !needsScan(from)) {
      from++;
    }
    if (from == buckets.to() || scansByBuckets.size() == MAX_SCAN_COUNT || !listener.hasRoom()) {
      return 0;
    }
    boolean mayLoadWrites = isRequired || !partitions.isStalled();
    int to = from;
    long sizeBytes = 0;
    while (to < buckets.to()
        && sizeBytes < (long) STEPS_PER_SCAN * settings.stepBytes()
        && !scannedBuckets.get(to)
        && (mayLoadWrites || partitions.getFirstDeferredPosition(to) == ColdPartitions.NO_POSITION)
        && (partitions.isBucketResident(to) || bases.haveSameSource(from, to))) {
      sizeBytes += estimateBucketBytes(to++);
    }
    if (to > from) {
      startScan(new BucketRange(from, to), sizeBytes);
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
    int startBucket = nextDeferredBucket;
    if (loadDeferredWrites(startBucket, BucketRange.BUCKET_COUNT)) {
      var _ = loadDeferredWrites(0, startBucket);
    }
  }

  /**
   * Starts to load the partitions with a record that expires by {@code timeMillis}.
   *
   * @param maxBytes bounds these loads together with the running ones
   * @param admitsOne whether one partition may exceed {@code maxBytes} if no other load runs
   */
  DueLoads loadDuePartitions(long timeMillis, long maxBytes, boolean admitsOne) {
    for (int count = 0; count < BucketRange.BUCKET_COUNT; count++) {
      int bucket = nextDueBucket;
      if (needsScan(bucket) && partitions.getDueMillis(bucket) <= timeMillis) {
        if (!canStartLookup()) {
          return DueLoads.LACK_LOOKUPS;
        }
        long freeBytes = maxBytes - loadingBytes;
        long maxCount =
            estimateBucketBytes(bucket) <= freeBytes
                ? MAX_BACKGROUND_LOOKUP_COUNT
                : Math.clamp(
                    freeBytes / estimatePartitionBytes(bucket),
                    admitsOne && loadingBytes == 0 ? 1 : 0,
                    MAX_BACKGROUND_LOOKUP_COUNT - 1);
        if (maxCount == 0) {
          return DueLoads.LACK_MEMORY;
        }
        var batch = new LookupBatch(bucket, maxCount);
        partitions.visitDueHashes(bucket, timeMillis, batch::addHash);
        batch.startLoading(/* isRequired= */ false);
      }
      nextDueBucket = (bucket + 1) % BucketRange.BUCKET_COUNT;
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
      var _ = requestBuckets(new BucketRange(bucket, bucket + 1), /* isRequired= */ true);
      awaitedBuckets.set(bucket, needsScan(bucket));
    }
  }

  /** Returns whether further lookups can start. */
  private boolean loadDeferredWrites(int fromBucket, int toBucket) {
    for (int bucket = partitions.findDeferredBucket(fromBucket);
        bucket >= 0 && bucket < toBucket;
        bucket = partitions.findDeferredBucket(bucket + 1)) {
      if (!canStartLookup()) {
        nextDeferredBucket = bucket;
        return false;
      }
      boolean isRequired = partitions.getFirstDeferredPosition(bucket) <= requiredPositions[bucket];
      if (!scannedBuckets.get(bucket)
          && (!partitions.isStalled() || (isRequired && listener.hasRoom()))) {
        var batch = new LookupBatch(bucket, MAX_BACKGROUND_LOOKUP_COUNT);
        partitions.visitDeferredHashes(bucket, batch::addHash);
        batch.startLoading(isRequired);
      }
    }
    return true;
  }

  private boolean canStartLookup() {
    int maxCount =
        fetcher.hasFullLookupLane() ? MAX_BACKGROUND_LOOKUP_COUNT : MAX_SMALL_LOOKUP_COUNT;
    return backgroundLookupCount < maxCount && scansByBuckets.size() < MAX_SCAN_COUNT;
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

  /** {@code bucket} must have an evicted partition. */
  private long estimatePartitionBytes(int bucket) {
    return 1 + estimateBucketBytes(bucket) / partitions.getPartitionCount(bucket);
  }

  private void startLookup(long hash, boolean isBackground) {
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
    long sizeBytes = isBackground ? estimatePartitionBytes(bucket) : 0;
    loadingBytes += sizeBytes;
    backgroundLookupCount += isBackground ? 1 : 0;
    PartitionLoad load = partitions.startLoad(hash);
    Runnable endLookup =
        () -> {
          loadingBytes -= sizeBytes;
          backgroundLookupCount -= isBackground ? 1 : 0;
          lookupsByHash.remove(hash);
          fetchCounts[bucket]--;
          listener.handleLookupEnd(bucket);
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

  private void startScan(BucketRange buckets, long sizeBytes) {
    loadingBytes += sizeBytes;
    scanCounter.increment();
    scannedBuckets.set(buckets.from(), buckets.to());
    streamBuckets(buckets).forEach(bucket -> fetchCounts[bucket]++);
    Runnable endScan =
        () -> {
          loadingBytes -= sizeBytes;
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
    private final long maxCount;
    private final LongHashSet hashes = new LongHashSet();

    LookupBatch(int bucket, long maxCount) {
      this.maxCount = maxCount;
      this.bucket = bucket;
    }

    /** Returns whether it takes more. */
    boolean addHash(long hash) {
      if (!lookupsByHash.containsKey(hash)) {
        hashes.add(hash);
      }
      return hashes.size() < maxCount;
    }

    void startLoading(boolean isRequired) {
      if (hashes.size() == MAX_BACKGROUND_LOOKUP_COUNT || bases.isLost(bucket)) {
        var _ = requestBuckets(new BucketRange(bucket, bucket + 1), isRequired);
      } else {
        hashes.forEachLong(hash -> startLookup(hash, /* isBackground= */ true));
      }
    }
  }
}
