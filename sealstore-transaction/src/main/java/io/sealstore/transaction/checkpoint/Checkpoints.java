package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reader's part in rule 11: it restores its shard, writes checkpoints and trims the log. */
public final class Checkpoints {
  /** Receives the single result of a restore. */
  public interface Listener {
    /**
     * Replay continues after {@code appliedOffset}. Records may be newer than that, so no snapshot
     * below {@code firstServedOffset} is consistent. Without a checkpoint, both are 0.
     */
    void handleRestored(long appliedOffset, long firstServedOffset);

    /** A chunk was trimmed. The partly loaded state must be replaced by an empty one. */
    void handleTrimmed(long trimOffset);
  }

  /** The last chunk that a checkpoint has had so far. */
  public record LastChunk(ChunkHeader header, long offset) {}

  /** What a reader that restarts from its files no longer replays. */
  public record SavedState(byte[] anchor, List<LastChunk> lastChunks) {}

  private final NodeHealth health;
  private final BucketRange buckets;
  private final LogTailer tailer;
  private final Listener listener;
  private final CheckpointCatalog catalog = new CheckpointCatalog();
  private final CheckpointLocator locator;
  private final EntryPipeline pipeline;
  private final CheckpointScheduler scheduler;
  private final LogTrimmer trimmer;
  private final CheckpointRequests requests;
  private final OnDemandTimer checkTimer;
  private final Metrics.Counter restoreCounter;
  private final Metrics.Counter restartCounter;
  private @Nullable CheckpointedState state;
  private boolean isRestoring;
  private long restoredOffset;
  private long firstServedOffset;

  /** The reader must apply each entry of {@code tailer} before its listener returns. */
  public Checkpoints(
      NodeContext context,
      CheckpointSettings settings,
      BucketRange buckets,
      ReleaseTracker releases,
      EntryFetcher fetcher,
      LogTailer tailer,
      StateAuditor auditor,
      Listener listener) {
    ChunkCompression.loadLibrary();
    this.health = context.health();
    this.buckets = buckets;
    this.tailer = tailer;
    this.listener = listener;
    this.locator =
        new CheckpointLocator(context, buckets, catalog, releases, fetcher, this::startLoading);
    this.pipeline =
        new EntryPipeline(
            context, fetcher, settings.chunkBytes(), this::finishRestore, this::abortRestore);
    var diskPressure = new DiskPressureTracker(context.environment());
    this.scheduler =
        new CheckpointScheduler(
            context,
            settings,
            buckets,
            catalog,
            tailer,
            diskPressure,
            auditor,
            () -> Objects.requireNonNull(state));
    this.trimmer = new LogTrimmer(context, settings, buckets, catalog, releases, diskPressure);
    this.requests = new CheckpointRequests(context);
    this.checkTimer = new OnDemandTimer(context.environment(), this::runChecks);
    Metrics metrics = context.environment().getMetrics();
    this.restoreCounter = metrics.getCounter("restore_starts", "Restores from a checkpoint");
    this.restartCounter = metrics.getCounter("restore_restarts", "Restores overtaken by a trim");
    metrics.setGauge(
        "checkpoint_start_offset",
        "Start of the tables from which this shard would replay",
        () -> catalog.getReplayOffset(buckets) - 1);
    context.environment().scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::runChecks);
  }

  /** Loads the empty {@code replayer} and {@code store}. The tailer must be stopped. */
  public void startRestore(long trimOffset, Replayer replayer, RecordStore store) {
    if (isRestoring) {
      throw new IllegalStateException("trimOffset=" + trimOffset + " arrived during a restore");
    }
    isRestoring = true;
    state = new CheckpointedState(replayer, store);
    scheduler.stopWriting();
    health.checkpointBytes = 0;
    locator.startSearch(trimOffset);
  }

  /**
   * Continues with a state from the reader's files, in place of a restore. Nothing is written or
   * trimmed until {@link #handleLoaded}.
   *
   * @param savedState a result of {@link #exportState}
   */
  public void resumeState(
      Replayer replayer, RecordStore store, byte[] savedState, long requestOffset) {
    isRestoring = true;
    state = new CheckpointedState(replayer, store);
    SavedState saved = RecordCodec.decode(SavedState.class, savedState);
    catalog.addAnchor(saved.anchor());
    saved.lastChunks().forEach(chunk -> scheduler.recordChunk(chunk.header(), chunk.offset()));
    scheduler.handleRequest(requestOffset);
    trimmer.handleRequest(requestOffset);
  }

  /** Declares that the store of {@link #resumeState} holds all records. */
  public void handleLoaded() {
    isRestoring = false;
  }

  public byte[] exportState() {
    return RecordCodec.encode(new SavedState(catalog.encodeAnchor(), scheduler.listLastChunks()));
  }

  /**
   * Returns the offset of the last request for a checkpoint that this reader has replayed, or 0.
   */
  public long getRequestOffset() {
    return scheduler.getRequestOffset();
  }

  /** Returns an offset that a saved state must have reached, or the next trim may pass it. */
  public long getRequiredOffset() {
    return Math.max(getRequestOffset(), catalog.getNewestTables().getStartOffset());
  }

  /** Stops using the state until the next {@link #startRestore}. The tailer must be stopped. */
  public void releaseState() {
    pipeline.cancelReads();
    scheduler.stopWriting();
    isRestoring = false;
    state = null;
    health.checkpointBytes = 0;
  }

  /** Receives every replayed entry that is not an ordinary batch. */
  public void handleEntry(long epoch, long offset, byte[] entry) {
    switch (EntryKind.of(entry)) {
      case BATCH -> throw new IllegalArgumentException("offset=" + offset + " holds a batch");
      case PAYLOAD_PART, SPLIT_BATCH, TIME_RESET, TIME_IMPORT -> {}
      case PART_DISCARD -> {
        scheduler.handlePartDiscard();
        runChecks(); // The next entry may be a part again.
      }
      case CHECKPOINT_CHUNK ->
          scheduler.handleChunk(epoch, offset, CheckpointEntries.decodeChunkHeader(entry));
      case CHECKPOINT_MANIFEST, SLICE_MANIFEST -> {
        catalog.addManifest(epoch, offset, entry);
        scheduler.handleManifest(
            epoch, offset, CheckpointEntries.decodeManifestHeader(entry).buckets());
        checkTimer.arm(0);
      }
      case CHECKPOINT_REQUEST -> {
        requests.handleEntry(epoch, offset);
        scheduler.handleRequest(offset);
        trimmer.handleRequest(offset);
      }
    }
  }

  private void runChecks() {
    long appliedOffset = tailer.getNextOffset() - 1;
    if (state != null && !isRestoring && appliedOffset >= firstServedOffset) {
      trimmer.checkTrim(scheduler.isLimitedByDisks());
      scheduler.checkSchedule();
      requests.checkRequests(appliedOffset);
    }
  }

  private void startLoading() {
    restoredOffset = catalog.getReplayOffset(buckets) - 1;
    firstServedOffset = 0;
    var loader = new CheckpointLoader(pipeline, Objects.requireNonNull(state));
    if (!loader.startLoading(catalog, buckets)) {
      finishRestore();
      return;
    }
    for (Source source : catalog.listSources(buckets)) {
      firstServedOffset = Math.max(firstServedOffset, source.checkpoint().offset());
    }
    restoreCounter.increment();
  }

  private void finishRestore() {
    isRestoring = false;
    listener.handleRestored(restoredOffset, firstServedOffset);
  }

  private void abortRestore(long trimOffset) {
    isRestoring = false;
    state = null;
    restartCounter.increment();
    listener.handleTrimmed(trimOffset);
  }
}
