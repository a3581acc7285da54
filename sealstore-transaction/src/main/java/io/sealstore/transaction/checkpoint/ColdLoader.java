package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.LayerFetcher.Fetch;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.PartitionLoad;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Loads evicted partitions: for reads, for their deferred writes, before their records expire, and
 * for a full copy of their slice (rule 11).
 *
 * <p>A bucket's evicted records come from its <i>base</i>, the checkpoint that the catalog had at
 * their eviction. A newer one has the same records for them, unless it includes a write that is
 * still deferred here. Then the base stays, and those writes are loaded before its files are gone.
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

    /** The base of a deferred write has been deleted, so the state must be replaced. */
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

  private final @Nullable Checkpoint[] bases = new Checkpoint[BucketRange.BUCKET_COUNT];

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
        && (partitions.isBucketResident(to) || getBase(to).offset() == getBase(from).offset())) {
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
      updateBase(bucket);
    }
  }

  /** Returns false if no partition of {@code bucket} may be evicted at present. */
  boolean prepareEviction(int bucket) {
    if (fetchCounts[bucket] > 0) {
      return false; // The fetch may be older than the partition's next eviction.
    }
    if (partitions.isBucketResident(bucket)) {
      bases[bucket] = catalog.getCheckpoint(bucket);
    }
    return getBase(bucket).offset() == catalog.getCheckpoint(bucket).offset();
  }

  /** Starts to load the partitions that have deferred writes, with the buckets taking turns. */
  void loadDeferredWrites() {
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
    List.copyOf(lookupsByHash.values()).forEach(Fetch::cancel);
    scansByBuckets.values().forEach(Fetch::cancel);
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

  private Checkpoint getBase(int bucket) {
    updateBase(bucket);
    return Objects.requireNonNull(bases[bucket]);
  }

  private void updateBase(int bucket) {
    Checkpoint newest = catalog.getCheckpoint(bucket);
    if (partitions.getFirstDeferredPosition(bucket) > Position.getSnapshotAt(newest.offset())) {
      bases[bucket] = newest;
    }
  }

  private void startLookup(long hash, boolean isBackground) {
    if (lookupsByHash.containsKey(hash)) {
      return;
    }
    int bucket = BucketRange.getBucket(hash);
    var buckets = new BucketRange(bucket, bucket + 1);
    List<CheckpointFile> layers = getBase(bucket).manifest().files();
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
            layers,
            hash,
            /* isQueued= */ !isBackground,
            load::loadRecord,
            /* onFinished= */ () -> {
              load.finishLoad();
              endLookup.run();
            },
            /* onMissing= */ () -> {
              endLookup.run();
              checkBases(buckets);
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
    scansByBuckets.put(
        buckets,
        fetcher.fetchRange(
            getBase(buckets.from()).manifest().files(),
            HashRange.ofBuckets(buckets),
            this::loadRecords,
            /* onFinished= */ () -> {
              streamBuckets(buckets).forEach(partitions::finishBucket);
              endScan.run();
            },
            /* onMissing= */ () -> {
              endScan.run();
              checkBases(buckets);
            }));
  }

  /** A scan waits for the store, so that the event loop, which replays, does not have to. */
  private void loadRecords(RecordBuffer records, Runnable onConsumed) {
    records.emitRecords(partitions::loadRecord);
    state.store().submitQuery(/* recordCount= */ 0, () -> records, _ -> onConsumed.run());
  }

  /** While the catalog has a missing file, it is only unavailable, and the next request retries. */
  private void checkBases(BucketRange buckets) {
    if (streamBuckets(buckets).anyMatch(this::hasReplacedBase)) {
      listener.handleLostBase();
    }
  }

  private boolean hasReplacedBase(int bucket) {
    List<CheckpointFile> liveFiles = catalog.getCheckpoint(bucket).manifest().files();
    return !liveFiles.containsAll(getBase(bucket).manifest().files());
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
      if (hashes.size() == MAX_BACKGROUND_LOOKUP_COUNT) {
        var _ = requestBuckets(new BucketRange(bucket, bucket + 1), isRequired);
      } else {
        hashes.forEachLong(hash -> startLookup(hash, /* isBackground= */ true));
      }
    }
  }
}
