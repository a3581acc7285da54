package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.FileReader;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.LoadShares.Use;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.store.ChangeCursor;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.PartialStore;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A reader's part in rule 11: it restores its shard, writes checkpoints, evicts what they hold, and
 * trims the log.
 */
public final class Checkpoints implements PartitionSource {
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

    /** Adds what the unanswered reads need. The store has delivered all results. */
    void addPartitionsInUse(PartitionsInUse partitions);

    /** Returns whether the reader sends purges at present. */
    boolean canPurge();
  }

  private final Environment environment;
  private final EvictionSettings evictionSettings;
  private final NodeHealth health;
  private final BucketRange buckets;
  private final Supplier<BucketRange> firstLoadedBuckets;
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
  private final RestoreProgress progress;
  private final CheckpointRequests requests;
  private final OnDemandTimer checkTimer;
  private final Metrics.Counter restoreCounter;
  private final Metrics.Counter restartCounter;
  private @Nullable CheckpointedState state;
  private @Nullable RestorePlan plan;
  private @Nullable FileLoader fileLoader;
  private @Nullable Evictor evictor;
  private boolean isReplaying;

  /** The reader must apply each entry of {@code tailer} before its listener returns. */
  public Checkpoints(
      NodeContext context,
      CheckpointSettings settings,
      EvictionSettings evictionSettings,
      BucketRange buckets,
      ReleaseTracker releases,
      EntryFetcher fetcher,
      LogTailer tailer,
      StateAuditor auditor,
      Listener listener) {
    ChunkCompression.loadLibrary();
    this.environment = context.environment();
    this.evictionSettings = evictionSettings;
    this.health = context.health();
    this.buckets = buckets;
    this.firstLoadedBuckets =
        () -> context.getTopology().getFirstLoadedBuckets(environment.getSelf().nodeId());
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
    var missingFiles = new MissingFiles(environment, health);
    this.layerFetcher =
        new LayerFetcher(
            environment,
            new FileReader(context),
            missingFiles,
            this::isDispensable,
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
            this::getState,
            this::getEvictor);
    this.trimmer = new LogTrimmer(context, settings, buckets, catalog, releases, diskPressure);
    this.progress = new RestoreProgress(environment, health);
    this.requests = new CheckpointRequests(context);
    this.checkTimer = new OnDemandTimer(environment, this::runChecks);
    Metrics metrics = environment.getMetrics();
    this.restoreCounter = metrics.getCounter("restore_starts", "Restores from a checkpoint");
    this.restartCounter = metrics.getCounter("restore_restarts", "Restores overtaken by a trim");
    FileLoader.getLookupCounter(metrics);
    ColdLoader.getScanCounter(metrics);
    Evictor.getEvictionCounter(metrics);
    metrics.setGauge(
        "checkpoint_start_offset",
        "Start of the tables from which this shard would replay",
        () -> catalog.getReplayOffset(buckets) - 1);
    environment.scheduleRepeatedly(
        Timing.POLL_INTERVAL_NANOS,
        () -> {
          checkMemory();
          missingFiles.updateHealth();
          updateTrimHold();
          runChecks();
        });
  }

  /** Loads the empty {@code newState}. The tailer must be stopped. */
  public void startRestore(long trimOffset, CheckpointedState newState) {
    if (state != null) {
      throw new IllegalStateException("trimOffset=" + trimOffset + " arrived during a restore");
    }
    state = newState;
    newState.store().trackDeletedKeys();
    evictor =
        new Evictor(
            loadServices,
            environment,
            evictionSettings,
            buckets,
            catalog,
            newState,
            new EvictionListener());
    locator.startSearch(trimOffset);
  }

  /** Stops using the state until the next {@link #startRestore}. The tailer must be stopped. */
  public void releaseState() {
    locator.stopSearch();
    pipeline.cancelReads();
    stopLoading();
    if (evictor != null) {
      evictor.stopEvicting();
    }
    scheduler.stopWriting();
    isReplaying = false;
    evictor = null;
    plan = null;
    state = null;
    health.checkpointBytes = 0;
    health.slowdownPercent = 0;
    health.trimHold = TrimHold.NONE;
  }

  @Override
  public int countAdmittedPartitions(List<Long> partitionHashes) {
    return getEvictor().getLoader().countAdmittedPartitions(partitionHashes);
  }

  @Override
  public Runnable holdPartition(long partitionHash) {
    Runnable release = getEvictor().getLoader().holdPartition(partitionHash);
    requestPartition(partitionHash);
    return release;
  }

  private void requestPartition(long partitionHash) {
    ColdPartitions partitions = getState().coldPartitions();
    if (!partitions.isResident(partitionHash)) {
      getEvictor().getLoader().requestPartition(partitionHash);
    } else if (!partitions.isStalled()) {
      // It cannot be evicted until the restore has loaded its bucket.
      Objects.requireNonNull(fileLoader).requestPartition(partitionHash);
    }
  }

  @Override
  public void skipAbsentPartition(long partitionHash) {
    ColdPartitions partitions = getState().coldPartitions();
    if (fileLoader != null && partitions.isResident(partitionHash) && !partitions.isStalled()) {
      fileLoader.skipAbsentPartition(partitionHash);
    }
  }

  @Override
  public void requestBuckets(BucketRange range) {
    var _ = getEvictor().getLoader().requestBuckets(range, Use.TABLE_SCAN);
  }

  @Override
  public void recordRead(long partitionHash) {
    getEvictor().recordRead(partitionHash);
  }

  /** Returns whether checkpoints and eviction can end an excess over the memory limit. */
  public boolean canFreeMemory() {
    return evictor != null && evictor.canFreeMemory();
  }

  /** Returns the share of the puts into this shard that gateways should refuse, from 0 to 100. */
  public int computeSlowdownPercent() {
    int percent = evictor == null ? 0 : evictor.computeSlowdownPercent();
    // A restore's scans keep the memory at its limit.
    return fileLoader == null || percent == 100 ? percent : 0;
  }

  /** Must be called in every flush. */
  public void continueLoading() {
    if (evictor != null) {
      evictor.continueLoading();
    }
    if (fileLoader == null) {
      return;
    }
    if (!fileLoader.isComplete()) {
      if (getEvictor().hasRoom()) {
        fileLoader.continueScans(getEvictor().hasSpareMemory());
      }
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
        FileManifest manifest = CheckpointEntries.decodeManifest(entry);
        getEvictor().handleManifest(manifest.header().buckets(), offset);
        scheduler.handleManifest(offset, manifest);
        dropIndexes();
        checkTimer.arm(0);
      }
      case CHECKPOINT_REQUEST -> {
        requests.handleEntry(epoch, offset);
        if (CheckpointEntries.isRequestInEffect(entry, getState().replayer())) {
          scheduler.handleRequest(offset);
          trimmer.handleRequest(offset);
        }
      }
    }
  }

  private CheckpointedState getState() {
    return Objects.requireNonNull(state);
  }

  private Evictor getEvictor() {
    return Objects.requireNonNull(evictor);
  }

  private void checkMemory() {
    if (evictor != null) {
      // A worker imports the tables until replay starts.
      evictor.checkMemory(isReplaying ? getState().replayer().getLogTime().millis() : 0);
    }
  }

  private void updateTrimHold() {
    if (plan != null) {
      progress.updateHold(
          isReplaying ? tailer.getNextOffset() : plan.tables().getStartOffset() + 1,
          layerFetcher.getStepCount(),
          /* isLoading= */ fileLoader != null);
    }
  }

  /** A restore starts again without one of its files, while other loads use the newest ones. */
  private boolean isDispensable(StoredFile file) {
    return isReplaying && fileLoader == null && !catalog.getLiveFiles().files().contains(file);
  }

  /** Keeps the block indexes that a restore or a lookup of an evicted partition may need. */
  private void dropIndexes() {
    if (fileLoader == null) {
      layerFetcher.retainFiles(
          getState().coldPartitions().getPartitionCount() == 0
              ? Set.of()
              : catalog.listSources(buckets).stream()
                  .flatMap(source -> source.checkpoint().manifest().files().stream())
                  .collect(Collectors.toSet()));
    }
  }

  /** Until replay has reached every manifest of the catalog, the records may not be exact. */
  private void runChecks() {
    long appliedOffset = tailer.getNextOffset() - 1;
    if (isReplaying && appliedOffset >= catalog.getAnchorOffset()) {
      trimmer.checkTrim(appliedOffset, scheduler.isLimitedByDisks(), getState().verdicts());
      requests.checkRequests(appliedOffset, trimmer, getState().replayer());
      if (fileLoader == null) {
        scheduler.checkSchedule();
      }
    }
  }

  private void loadChunks() {
    plan = RestorePlan.create(catalog, buckets);
    restoreCounter.add(plan.sources().isEmpty() ? 0 : 1);
    plan.skipIncludedMutations(getState().store());
    ChangeCursor.addMark(
        getState().store(), Position.getSnapshotAt(plan.tables().getStartOffset()));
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
    PartialStore store = listener.startLoading();
    getEvictor().followRestore(store, currentPlan.getFirstServedOffset());
    fileLoader =
        new FileLoader(
            loadServices,
            currentPlan,
            getState(),
            store,
            evictionSettings.getMaxSliceBytes(),
            loadListener);
    progress.startRestore(catalog.getAnchorOffset());
    updateTrimHold();
    fileLoader.startLoading(firstLoadedBuckets.get());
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
      getEvictor().finishRestore();
      dropIndexes();
    }
  }

  private void abortRestore(long trimOffset) {
    restartCounter.increment();
    listener.handleTrimmed(trimOffset);
  }

  private final class EvictionListener implements Evictor.Listener {
    @Override
    public void addPartitionsInUse(PartitionsInUse partitions) {
      listener.addPartitionsInUse(partitions);
    }

    /** Without any checkpoint to restore, replay starts below the manifests that are known. */
    @Override
    public long getKnownOffset() {
      return Math.max(
          plan == null ? 0 : plan.getFirstServedOffset(),
          isReplaying ? tailer.getNextOffset() - 1 : 0);
    }

    @Override
    public boolean canPurge() {
      return listener.canPurge();
    }

    @Override
    public void handleCorruptRecords() {
      auditor.reportCorruptRecords();
    }

    @Override
    public void handleLostBase() {
      if (fileLoader != null) {
        abortRestore(releases.getTrimOffset());
      }
    }
  }
}
