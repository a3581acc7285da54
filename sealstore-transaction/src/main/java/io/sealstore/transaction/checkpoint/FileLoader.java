package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.checkpoint.LayerFetcher.Fetch;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.store.PartialStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Loads the files of one restore from the storage nodes. Replay waits only for the tables. During
 * the replay, scans load all records, and lookups load the partitions that reads wait for.
 *
 * <p>Scans and replay share the event loop, the store and the links. Until replay has caught up,
 * the scans get one byte for each byte of the log, so its duration does not grow with the records.
 */
final class FileLoader {
  /** Each has at most one step in the store's queue, where it delays reads and replay. */
  private static final int MAX_SCAN_COUNT = 5;

  /** After the replay, a step spends most of its time waiting for threads that answer reads. */
  private static final int MAX_SERVING_SCAN_COUNT = 10;

  /** A scan's buckets become resident together, after about this many steps. */
  private static final int STEPS_PER_SCAN = 16;

  /** The side of the restore. */
  interface Listener {
    /** The replayer and the verdicts are imported, so replay can start. */
    void handleTablesLoaded();

    /** No storage node returns a file. A newer checkpoint may have replaced it. */
    void handleMissingFile();

    /** Returns whether replay is running, and too far behind for reads. */
    boolean isCatchingUp();
  }

  /** What all loads of a reader share. */
  record Services(Metrics metrics, CheckpointSettings settings, LayerFetcher fetcher) {}

  private final Services services;
  private final RestorePlan plan;
  private final CheckpointedState state;
  private final PartialStore store;
  private final long maxLoadingBytes;
  private final Listener listener;
  private final Metrics.Counter lookupCounter;
  private final NavigableMap<Integer, Source> sourcesByFirstBucket = new TreeMap<>();
  private final Queue<Source> waitingScans = new ArrayDeque<>();
  private final Map<BucketRange, Fetch> scansByBuckets = new LinkedHashMap<>();
  private final NavigableMap<Long, Fetch> lookupsByHash = new TreeMap<>(Long::compareUnsigned);
  private @Nullable Fetch tableImport;

  /** The digest that the writers had for the chunks and the finished scans. */
  private long expectedDigest;

  /** While replay catches up, the size of the log from which the next scan may start. */
  private long nextScanLogBytes;

  private boolean hasTables;

  /**
   * {@code state} must hold exactly the chunks of {@code plan}.
   *
   * @param maxLoadingBytes bounds the running scans near the memory limit, whose records cannot be
   *     evicted yet
   */
  FileLoader(
      Services services,
      RestorePlan plan,
      CheckpointedState state,
      PartialStore store,
      long maxLoadingBytes,
      Listener listener) {
    this.maxLoadingBytes = maxLoadingBytes;
    this.services = services;
    this.plan = plan;
    this.state = state;
    this.store = store;
    this.listener = listener;
    this.lookupCounter = getLookupCounter(services.metrics());
    this.expectedDigest = state.store().getDigest();
    plan.listSourcesWithChunks().forEach(source -> store.finishBuckets(source.buckets()));
    addSources(plan.listSourcesWithFiles());
  }

  static Metrics.Counter getLookupCounter(Metrics metrics) {
    return metrics.getCounter(
        "reader_file_lookups", "Partitions that a read had loaded out of turn");
  }

  /** The scans of {@code firstBuckets} precede the others. */
  void startLoading(BucketRange firstBuckets) {
    List<Source> laterScans =
        waitingScans.stream().filter(scan -> !scan.buckets().overlaps(firstBuckets)).toList();
    waitingScans.removeIf(scan -> !scan.buckets().overlaps(firstBuckets));
    waitingScans.addAll(laterScans);
    services
        .fetcher()
        .startRestore(
            plan.listFiles().stream().map(file -> file.stored().stripeIndex()).distinct().count());
    if (plan.tables().hasChunks()) {
      finishTables();
    } else {
      CheckpointFile file = plan.tables().manifest().files().getFirst();
      tableImport =
          services
              .fetcher()
              .importTables(file, state, this::finishTables, listener::handleMissingFile);
    }
  }

  /** No call of the listener, and no use of the store, follows. */
  void stopLoading() {
    if (tableImport != null) {
      tableImport.cancel();
    }
    scansByBuckets.values().forEach(Fetch::cancel);
    lookupsByHash.values().forEach(Fetch::cancel);
    services.fetcher().finishRestore();
  }

  /** Spares a new partition its lookup. */
  void skipAbsentPartition(long partitionHash) {
    if (!lookupsByHash.containsKey(partitionHash)
        && services.fetcher().isKnownAbsent(getLayers(partitionHash), partitionHash)) {
      store.finishPartition(partitionHash);
    }
  }

  void requestPartition(long partitionHash) {
    if (lookupsByHash.containsKey(partitionHash)) {
      return;
    }
    lookupCounter.increment();
    List<CheckpointFile> layers = getLayers(partitionHash);
    Runnable onFinished =
        () -> {
          lookupsByHash.remove(partitionHash);
          store.finishPartition(partitionHash);
        };
    lookupsByHash.put(
        partitionHash,
        services
            .fetcher()
            .fetchPartition(
                layers,
                partitionHash,
                /* isQueued= */ true,
                store::loadRecord,
                onFinished,
                listener::handleMissingFile));
  }

  /**
   * Starts the next scans, if earlier ones have ended.
   *
   * @param hasSpareMemory false near the memory limit, which each running scan may exceed
   */
  void continueScans(boolean hasSpareMemory) {
    int maxCount =
        hasSpareMemory && !listener.isCatchingUp() ? MAX_SERVING_SCAN_COUNT : MAX_SCAN_COUNT;
    while (hasTables && scansByBuckets.size() < maxCount && !waitingScans.isEmpty()) {
      if (listener.isCatchingUp()) {
        if (state.replayer().getLogBytes() < nextScanLogBytes) {
          return;
        }
        nextScanLogBytes += estimatePlainBytes(waitingScans.element());
      }
      Source source = waitingScans.remove();
      scansByBuckets.put(
          source.buckets(),
          services
              .fetcher()
              .fetchRange(
                  getLayers(source),
                  HashRange.ofBuckets(source.buckets()),
                  this::loadRecords,
                  () -> finishScan(source.buckets()),
                  listener::handleMissingFile));
    }
  }

  boolean isComplete() {
    return hasTables && store.isComplete();
  }

  /** Returns whether the records of a complete load are those that their writers had. */
  boolean matchesDigest() {
    return store.computeLoadedDigest() == expectedDigest;
  }

  /**
   * Concurrent scans are in different slices, whose files are likely to be on different stripes.
   */
  private void addSources(List<Source> sources) {
    sources.forEach(source -> sourcesByFirstBucket.put(source.buckets().from(), source));
    for (List<Source> group :
        sources.stream().gather(Gatherers.windowFixed(MAX_SCAN_COUNT)).toList()) {
      Queue<Iterator<Source>> slices = new ArrayDeque<>();
      group.forEach(source -> slices.add(divideSource(source).iterator()));
      while (!slices.isEmpty()) {
        Iterator<Source> scans = slices.remove();
        waitingScans.add(scans.next());
        if (scans.hasNext()) {
          slices.add(scans);
        }
      }
    }
  }

  private List<Source> divideSource(Source source) {
    BucketRange buckets = source.buckets();
    List<Source> scans = new ArrayList<>();
    long scanBytes =
        Math.clamp(
            maxLoadingBytes / MAX_SCAN_COUNT,
            1,
            (long) STEPS_PER_SCAN * services.settings().stepBytes());
    int count = Math.clamp(estimatePlainBytes(source) / scanBytes, 1, buckets.getBucketCount());
    for (int index = 0; index < count; index++) {
      scans.add(new Source(buckets.getPart(index, count), source.checkpoint()));
    }
    return scans;
  }

  private void finishTables() {
    hasTables = true;
    nextScanLogBytes = state.replayer().getLogBytes();
    listener.handleTablesLoaded();
  }

  /** A scan waits for the store, so that the event loop, which replays, does not have to. */
  private void loadRecords(RecordBuffer records, Runnable onConsumed) {
    store.loadRecords(records::emitRecords, onConsumed);
  }

  private void finishScan(BucketRange buckets) {
    expectedDigest += Objects.requireNonNull(scansByBuckets.remove(buckets)).computeDigest(buckets);
    HashRange range = HashRange.ofBuckets(buckets);
    Map<Long, Fetch> overtakenLookups =
        lookupsByHash.subMap(range.firstHash(), true, range.lastHash(), true);
    overtakenLookups.values().forEach(Fetch::cancel);
    overtakenLookups.clear();
    store.finishBuckets(buckets);
  }

  private static long estimatePlainBytes(Source source) {
    return getLayers(source).stream()
        .mapToLong(layer -> layer.estimatePlainBytes(source.buckets()))
        .sum();
  }

  private List<CheckpointFile> getLayers(long partitionHash) {
    var entry = sourcesByFirstBucket.floorEntry(BucketRange.getBucket(partitionHash));
    return getLayers(Objects.requireNonNull(entry).getValue());
  }

  private static List<CheckpointFile> getLayers(Source source) {
    return source.checkpoint().manifest().files();
  }
}
