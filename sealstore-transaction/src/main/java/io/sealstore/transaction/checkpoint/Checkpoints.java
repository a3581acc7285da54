package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.FileReader;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.store.PartialStore;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A reader's part in rule 11: it restores its shard, writes checkpoints and trims the log. */
public final class Checkpoints {
  /** The reader's side of a restore. */
  public interface Listener {
    /** Makes the store wait for the records of files, which arrive while replay continues. */
    PartialStore startLoading();

    /**
     * Replay continues after {@code appliedOffset}. Records may be newer than that, so no snapshot
     * below {@code firstServedOffset} is consistent. Without a checkpoint, both are 0.
     */
    void handleRestored(long appliedOffset, long firstServedOffset);

    /** Ends {@link #startLoading}: all records have arrived, and have their writers' digest. */
    void handleLoaded();

    /** A chunk or file is gone. The partly loaded state must be replaced by an empty one. */
    void handleTrimmed(long trimOffset);
  }

  private final NodeHealth health;
  private final BucketRange buckets;
  private final ReleaseTracker releases;
  private final LogTailer tailer;
  private final StateAuditor auditor;
  private final Listener listener;
  private final CheckpointCatalog catalog = new CheckpointCatalog();
  private final CheckpointLocator locator;
  private final EntryPipeline pipeline;
  private final LayerFetcher layerFetcher;
  private final FileLoader.Services loadServices;
  private final CheckpointScheduler scheduler;
  private final LogTrimmer trimmer;
  private final CheckpointRequests requests;
  private final OnDemandTimer checkTimer;
  private final Metrics.Counter restoreCounter;
  private final Metrics.Counter restartCounter;
  private @Nullable CheckpointedState state;
  private @Nullable RestorePlan plan;
  private @Nullable FileLoader fileLoader;
  private boolean isReplaying;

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
    Environment environment = context.environment();
    this.health = context.health();
    this.buckets = buckets;
    this.releases = releases;
    this.tailer = tailer;
    this.auditor = auditor;
    this.listener = listener;
    this.locator =
        new CheckpointLocator(context, buckets, catalog, releases, fetcher, this::loadChunks);
    this.pipeline =
        new EntryPipeline(
            context, fetcher, settings.stepBytes(), this::loadFiles, this::abortRestore);
    Worker compressor = environment.createWorker("compressor");
    this.layerFetcher =
        new LayerFetcher(
            environment,
            new FileReader(context),
            settings.stepBytes(),
            /* lookupWorker= */ environment.createWorker("loader"),
            /* scanWorker= */ compressor);
    this.loadServices = new FileLoader.Services(environment.getMetrics(), settings, layerFetcher);
    var diskPressure = new DiskPressureTracker(environment);
    this.scheduler =
        new CheckpointScheduler(
            context,
            settings,
            buckets,
            catalog,
            tailer,
            diskPressure,
            auditor,
            compressor,
            this::getState);
    this.trimmer = new LogTrimmer(context, settings, buckets, catalog, releases, diskPressure);
    this.requests = new CheckpointRequests(context);
    this.checkTimer = new OnDemandTimer(environment, this::runChecks);
    Metrics metrics = environment.getMetrics();
    this.restoreCounter = metrics.getCounter("restore_starts", "Restores from a checkpoint");
    this.restartCounter = metrics.getCounter("restore_restarts", "Restores overtaken by a trim");
    FileLoader.getLookupCounter(metrics);
    metrics.setGauge(
        "checkpoint_start_offset",
        "Start of the tables from which this shard would replay",
        () -> catalog.getReplayOffset(buckets) - 1);
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::runChecks);
  }

  /** Loads the empty {@code newState}. The tailer must be stopped. */
  public void startRestore(long trimOffset, CheckpointedState newState) {
    if (state != null) {
      throw new IllegalStateException("trimOffset=" + trimOffset + " arrived during a restore");
    }
    state = newState;
    newState.store().trackDeletedKeys();
    locator.startSearch(trimOffset);
  }

  /** Stops using the state until the next {@link #startRestore}. The tailer must be stopped. */
  public void releaseState() {
    locator.stopSearch();
    pipeline.cancelReads();
    stopLoading();
    scheduler.stopWriting();
    isReplaying = false;
    state = null;
    health.checkpointBytes = 0;
    health.slowdownPercent = 0;
  }

  /** Asks for the partition with {@code partitionHash}, which is not resident. */
  public void requestPartition(long partitionHash) {
    Objects.requireNonNull(fileLoader).requestPartition(partitionHash);
  }

  /** Must be called in every flush. */
  public void continueLoading() {
    if (fileLoader == null) {
      return;
    }
    if (!fileLoader.isComplete()) {
      fileLoader.continueScans();
    } else if (fileLoader.matchesDigest()) {
      stopLoading();
      listener.handleLoaded();
    } else {
      auditor.reportCorruptRecords();
    }
  }

  /** Receives every replayed entry that is not an ordinary batch. */
  public void handleEntry(long epoch, long offset, byte[] entry) {
    switch (EntryKind.of(entry)) {
      case BATCH -> throw new IllegalArgumentException("offset=" + offset + " holds a batch");
      case PAYLOAD_PART,
          SPLIT_BATCH,
          TIME_RESET,
          TIME_IMPORT,
          CHECKPOINT_CHUNK,
          VERDICT_ARCHIVE -> {}
      case PART_DISCARD -> {
        scheduler.handlePartDiscard();
        runChecks(); // The next entry may be a part again.
      }
      case CHECKPOINT_MANIFEST, SLICE_MANIFEST -> catalog.addManifest(epoch, offset, entry);
      case FILE_MANIFEST -> {
        catalog.addManifest(epoch, offset, entry);
        scheduler.handleManifest(offset, CheckpointEntries.decodeManifest(entry));
        checkTimer.arm(0);
      }
      case CHECKPOINT_REQUEST -> {
        requests.handleEntry(epoch, offset);
        scheduler.handleRequest(offset);
        trimmer.handleRequest(offset);
      }
    }
  }

  private CheckpointedState getState() {
    return Objects.requireNonNull(state);
  }

  /** Until replay has reached every manifest of the catalog, the records may not be exact. */
  private void runChecks() {
    long appliedOffset = tailer.getNextOffset() - 1;
    if (isReplaying && appliedOffset >= catalog.getAnchorOffset()) {
      trimmer.checkTrim(appliedOffset, scheduler.isLimitedByDisks(), getState().verdicts());
      requests.checkRequests(appliedOffset, trimmer);
      if (fileLoader == null) {
        scheduler.checkSchedule();
      }
    }
  }

  private void loadChunks() {
    plan = RestorePlan.create(catalog, buckets);
    restoreCounter.add(plan.sources().isEmpty() ? 0 : 1);
    plan.skipIncludedMutations(getState().store());
    if (!new ChunkLoader(pipeline, getState().replayer(), getState().store()).startLoading(plan)) {
      loadFiles();
    }
  }

  private void loadFiles() {
    RestorePlan currentPlan = Objects.requireNonNull(plan);
    if (currentPlan.listFiles().isEmpty()) {
      startReplay();
      return;
    }
    var loadListener =
        new FileLoader.Listener() {
          @Override
          public void handleTablesLoaded() {
            startReplay();
          }

          @Override
          public boolean isCatchingUp() {
            return !health.isReaderServing && tailer.isRunning() && tailer.getLag() > 0;
          }

          @Override
          public void handleMissingFile() {
            abortRestore(releases.getTrimOffset());
          }
        };
    fileLoader =
        new FileLoader(
            loadServices, currentPlan, getState(), listener.startLoading(), loadListener);
    fileLoader.startLoading();
  }

  private void startReplay() {
    RestorePlan currentPlan = Objects.requireNonNull(plan);
    isReplaying = true;
    listener.handleRestored(
        currentPlan.tables().getStartOffset(), currentPlan.getFirstServedOffset());
  }

  private void stopLoading() {
    if (fileLoader != null) {
      fileLoader.stopLoading();
      fileLoader = null;
      layerFetcher.retainFiles(Set.of());
    }
  }

  private void abortRestore(long trimOffset) {
    restartCounter.increment();
    listener.handleTrimmed(trimOffset);
  }
}
