package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.checkpoint.EvictionSettings;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.store.StoreSettings;

/**
 * The sizes and timeouts of a {@link Reader}.
 *
 * @param replayFormat equal on all readers of a cluster
 * @param maxReplyBytes the size at which a reply takes no further value
 * @param maxQueuedBytes the bound on the waiting requests, and on the unsent replies to one peer
 * @param snapshotRetentionNanos how long an unused snapshot stays readable while memory allows
 * @param digestHistorySize the number of recent offsets whose digests can be compared
 * @param memoryLimitBytes the memory for the records and indexes. If eviction cannot keep them
 *     within it, gateways refuse puts and new counters.
 * @param counterLimitBytes the same limit for the heap that the counters of all shards occupy
 * @param cacheBytes makes a reader evict as if this were its limit, if it is lower, but neither
 *     slows nor refuses commits. With it, tests evict all the time.
 */
public record ReaderSettings(
    ReplayFormat replayFormat,
    StoreSettings store,
    CheckpointSettings checkpoints,
    int maxReplyBytes,
    long maxQueuedBytes,
    long snapshotRetentionNanos,
    int digestHistorySize,
    long memoryLimitBytes,
    long counterLimitBytes,
    long cacheBytes) {
  public static final ReaderSettings DEFAULT =
      new ReaderSettings(
          ReplayFormat.DEFAULT,
          StoreSettings.DEFAULT,
          CheckpointSettings.DEFAULT,
          4 << 20,
          32 << 20,
          SECONDS.toNanos(60),
          1 << 18,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE);

  /** The sizes follow from others, so that tiny settings evict like the default ones. */
  EvictionSettings getEviction() {
    return new EvictionSettings(
        memoryLimitBytes,
        Math.min(memoryLimitBytes, cacheBytes),
        /* maxPartitionBytes= */ 64L * checkpoints.stepBytes(),
        /* expiryLeadNanos= */ snapshotRetentionNanos / 30);
  }

  public ReaderSettings withMemoryLimit(long limitBytes) {
    return withMemory(store, limitBytes);
  }

  public ReaderSettings withReplayFormat(ReplayFormat newFormat) {
    return new ReaderSettings(
        newFormat,
        store,
        checkpoints,
        maxReplyBytes,
        maxQueuedBytes,
        snapshotRetentionNanos,
        digestHistorySize,
        memoryLimitBytes,
        counterLimitBytes,
        cacheBytes);
  }

  public ReaderSettings withCheckpoints(CheckpointSettings newCheckpoints) {
    return new ReaderSettings(
        replayFormat,
        store,
        newCheckpoints,
        maxReplyBytes,
        maxQueuedBytes,
        snapshotRetentionNanos,
        digestHistorySize,
        memoryLimitBytes,
        counterLimitBytes,
        cacheBytes);
  }

  public ReaderSettings withMemory(StoreSettings newStore, long limitBytes) {
    return new ReaderSettings(
        replayFormat,
        newStore,
        checkpoints,
        maxReplyBytes,
        maxQueuedBytes,
        snapshotRetentionNanos,
        digestHistorySize,
        limitBytes,
        counterLimitBytes,
        cacheBytes);
  }

  public ReaderSettings withCounterLimit(long limitBytes) {
    return new ReaderSettings(
        replayFormat,
        store,
        checkpoints,
        maxReplyBytes,
        maxQueuedBytes,
        snapshotRetentionNanos,
        digestHistorySize,
        memoryLimitBytes,
        limitBytes,
        cacheBytes);
  }

  public ReaderSettings withCacheSize(long newCacheBytes) {
    return new ReaderSettings(
        replayFormat,
        store,
        checkpoints,
        maxReplyBytes,
        maxQueuedBytes,
        snapshotRetentionNanos,
        digestHistorySize,
        memoryLimitBytes,
        counterLimitBytes,
        newCacheBytes);
  }
}
