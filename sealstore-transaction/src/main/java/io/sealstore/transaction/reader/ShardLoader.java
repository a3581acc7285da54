package io.sealstore.transaction.reader;

import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.file.FileSet;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.RangeReader;
import io.sealstore.transaction.file.SavedShard;
import io.sealstore.transaction.file.Savepoint;
import io.sealstore.transaction.store.PartialStore;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a reader from its own files. It imports the replay tables, and hands the state over once
 * the log is known to contain the savepoint. Meanwhile and afterwards, a scan loads all records in
 * hash order, and lookups load the partitions that reads wait for.
 */
final class ShardLoader {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLoader.class);

  /** One is read while the previous one is stored. */
  private static final int SCAN_TASK_COUNT = 2;

  private static final int BUCKETS_PER_RANGE = 16;

  /** Counted in polls, so that a pause of this process is no timeout. */
  private static final long TASK_TIMEOUT_POLLS =
      Timing.LOSS_TIMEOUT_NANOS / Timing.POLL_INTERVAL_NANOS;

  /** The share of the memory limit that deferred writes may take. */
  private static final int DEFERRED_MEMORY_DIVISOR = 4;

  /** Exceeds the writes between two savepoints. */
  private static final long MAX_CATCH_UP_BYTES = 512 << 20;

  /** The reader's side. */
  interface Listener {
    /** Replay can continue in {@code state}, which the listener now owns. */
    void handleOpened(ShardState state, Savepoint savepoint);

    /** Every partition is resident, and the records have the digest of the savepoint. */
    void handleLoaded();

    /** The shard must be restored from the log, also if the state has been handed over. */
    void handleUnusableFiles();

    /** The files pass their checksums, but do not hold the records that the savepoint had. */
    void handleCorruptRecords();
  }

  private final CacheDisk disk;
  private final ReaderSettings settings;
  private final BucketRange buckets;
  private final ReleaseTracker releases;
  private final Supplier<ShardState> stateFactory;
  private final Listener listener;
  private final Metrics.Counter lookupCounter;
  private final Metrics.Counter failureCounter;

  /** The polls since each queue with tasks has last completed one. */
  private final Map<Disk.Queue, Integer> idlePollCounts = new EnumMap<>(Disk.Queue.class);

  private @Nullable Load load;
  private boolean isStopped;

  ShardLoader(
      Environment environment,
      CacheDisk disk,
      ReaderSettings settings,
      BucketRange buckets,
      ReleaseTracker releases,
      Supplier<ShardState> stateFactory,
      Listener listener) {
    this.disk = disk;
    this.settings = settings;
    this.buckets = buckets;
    this.releases = releases;
    this.stateFactory = stateFactory;
    this.listener = listener;
    Metrics metrics = environment.getMetrics();
    this.lookupCounter =
        metrics.getCounter("reader_file_lookups", "Partitions that a read had loaded out of turn");
    this.failureCounter =
        metrics.getCounter("reader_file_load_failures", "Starts from files that were given up");
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::checkProgress);
  }

  void openFiles(FileSet files) {
    idlePollCounts.put(Disk.Queue.SHARD_WRITE, 0);
    disk.<@Nullable SavedShard>submitTask(
        Disk.Queue.SHARD_WRITE, files::openFiles, this::startLoad, this::failLoad);
  }

  /** Asks for the partition with {@code partitionHash} of the state that was handed over. */
  void requestPartition(long partitionHash) {
    Objects.requireNonNull(load).requestPartition(partitionHash);
  }

  /** Must be called in every flush. */
  void continueLoading() {
    if (load != null) {
      load.continueLoad();
    }
  }

  /**
   * Closes the files, and the state unless it has been handed over. No call of the listener
   * follows.
   */
  void stopLoading() {
    isStopped = true;
    idlePollCounts.clear();
    if (load != null) {
      closeFiles(load.saved);
      closeState();
      load = null;
    }
  }

  /** Frees the memory of a state that has not been handed over. */
  void closeState() {
    if (load != null && !load.isHandedOver) {
      load.state.close();
    }
  }

  private void startLoad(@Nullable SavedShard saved) {
    if (saved != null && isStopped) {
      closeFiles(saved);
    } else if (saved != null) {
      load = new Load(saved, stateFactory.get());
      load.importState();
      load.startScan();
    } else if (!isStopped) {
      stopLoading();
      listener.handleUnusableFiles();
    }
  }

  private void failLoad(String reason) {
    if (!isStopped) {
      LOG.warn("Restoring from the log instead of the reader's files: {}", reason);
      failureCounter.increment();
      stopLoading();
      listener.handleUnusableFiles();
    }
  }

  private void checkProgress() {
    idlePollCounts.replaceAll((_, pollCount) -> pollCount + 1);
    if (idlePollCounts.values().stream().anyMatch(pollCount -> pollCount > TASK_TIMEOUT_POLLS)) {
      failLoad("a disk task has not ended within timeoutNanos=" + Timing.LOSS_TIMEOUT_NANOS);
    } else if (load != null) {
      load.checkMemory();
    }
  }

  /** A task of another queue that still reads them fails, and its result is ignored. */
  private void closeFiles(SavedShard saved) {
    disk.submitTask(
        Disk.Queue.SHARD_SCAN,
        _ -> {
          saved.close();
          return saved;
        },
        _ -> {},
        reason -> LOG.warn("Could not close the reader's files: {}", reason));
  }

  private final class Load {
    final SavedShard saved;
    final ShardState state;
    boolean isHandedOver;

    private final PartialStore store;
    private final RangeReader scanReader;
    private final RangeReader lookupReader;

    /** The partitions that have been requested, and are not finished. */
    private final LongHashSet requestedHashes = new LongHashSet();

    private List<HashRange> newLookups = new ArrayList<>();
    private int scanTaskCount;
    private boolean hasLookupTask;
    private boolean hasTables;

    Load(SavedShard saved, ShardState state) {
      this.saved = saved;
      this.state = state;
      this.store = state.startLoading();
      this.scanReader = saved.createReader();
      this.lookupReader = saved.createReader();
    }

    /** Nothing on the event loop uses the replayer or the history before the handover. */
    void importState() {
      int maxBytes = settings.files().getTaskBytes();
      submitTask(
          Disk.Queue.SHARD_WRITE,
          _ -> saved.importState(maxBytes, state.getReplayer(), state.getHistory()::importPage),
          hasMore -> {
            hasTables = !hasMore;
            if (hasMore) {
              importState();
            }
          });
    }

    void startScan() {
      List<HashRange> ranges = new ArrayList<>();
      for (int from = buckets.from(); from < buckets.to(); from += BUCKETS_PER_RANGE) {
        int to = Math.min(buckets.to(), from + BUCKETS_PER_RANGE);
        ranges.add(HashRange.ofBuckets(new BucketRange(from, to)));
      }
      submitScanTask(ranges);
    }

    void requestPartition(long partitionHash) {
      if (requestedHashes.add(partitionHash)) {
        lookupCounter.increment();
        newLookups.add(new HashRange(partitionHash, partitionHash));
      }
    }

    void continueLoad() {
      continueScan();
      Savepoint savepoint = saved.getSavepoint();
      if (isHandedOver) {
        if (store.isComplete()) {
          finishLoad(savepoint);
        } else if (!hasLookupTask && !requestedHashes.isEmpty()) {
          continueLookups();
        }
      } else if (savepoint.offset() >= releases.getEndOffset()) {
        if (releases.hasReceivedRelease()) {
          failLoad("the log ends before savedOffset=" + savepoint.offset());
        }
      } else if (!savepoint.isInHistory(releases.getLayout())) {
        failLoad("savedOffset=" + savepoint.offset() + " is of another log, or was rolled back");
      } else if (hasTables) {
        isHandedOver = true;
        listener.handleOpened(state, savepoint);
      }
    }

    void checkMemory() {
      long deferredBytes = store.getDeferredBytes();
      long memoryBytes = state.getStore().getMemoryBytes() + deferredBytes;
      if (deferredBytes > getMaxDeferredBytes()
          || memoryBytes > settings.store().maxMemoryBytes().getAsLong()) {
        failLoad(
            "memoryBytes=" + memoryBytes + " with deferredBytes=" + deferredBytes + " is too much");
      }
    }

    /** Replay goes first until the reader serves, as long as its deferred writes are few. */
    private void continueScan() {
      boolean isCatchingUp =
          isHandedOver
              && !state.hasServed()
              && state.getAppliedOffset() + 1 < releases.getEndOffset()
              && store.getDeferredBytes() < Math.min(MAX_CATCH_UP_BYTES, getMaxDeferredBytes() / 2);
      while (!isCatchingUp && !store.isComplete() && scanTaskCount < SCAN_TASK_COUNT) {
        submitScanTask(List.of());
      }
    }

    private long getMaxDeferredBytes() {
      return settings.memoryLimitBytes() / DEFERRED_MEMORY_DIVISOR;
    }

    private void submitScanTask(List<HashRange> addedRanges) {
      scanTaskCount++;
      submitTask(
          Disk.Queue.SHARD_SCAN,
          _ -> scanReader.readChunk(addedRanges, settings.files().stepBytes()),
          chunk -> {
            chunk.emitRecords(store::loadRecord);
            for (HashRange range : chunk.getFinishedRanges()) {
              store.finishBuckets(BucketRange.getBucket(range.lastHash()) + 1);
            }
            scanTaskCount--;
          });
    }

    private void continueLookups() {
      List<HashRange> addedRanges = newLookups;
      newLookups = new ArrayList<>();
      hasLookupTask = true;
      submitTask(
          Disk.Queue.SHARD_LOOKUP,
          _ -> lookupReader.readChunk(addedRanges, settings.files().stepBytes()),
          chunk -> {
            hasLookupTask = false;
            chunk.emitRecords(store::loadRecord);
            for (HashRange range : chunk.getFinishedRanges()) {
              requestedHashes.remove(range.firstHash());
              store.finishPartition(range.firstHash());
            }
          });
    }

    private void finishLoad(Savepoint savepoint) {
      if (store.computeLoadedDigest() != savepoint.computeDigest(buckets)) {
        listener.handleCorruptRecords();
        return;
      }
      stopLoading();
      state.finishLoading();
      listener.handleLoaded();
    }

    private <T> void submitTask(Disk.Queue queue, Disk.Task<T> task, Consumer<T> onResult) {
      idlePollCounts.putIfAbsent(queue, 0);
      disk.submitTask(
          queue,
          task,
          result -> {
            if (!isStopped) {
              idlePollCounts.remove(queue);
              onResult.accept(result);
              if (scanTaskCount > 0) {
                idlePollCounts.putIfAbsent(Disk.Queue.SHARD_SCAN, 0);
              }
            }
          },
          ShardLoader.this::failLoad);
    }
  }
}
