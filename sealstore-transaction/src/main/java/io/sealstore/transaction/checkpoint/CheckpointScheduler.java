package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.LogTailer;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this replica writes a checkpoint of its shard. Replicas take turns by their order in
 * the topology and see each other's chunks in the log, so they need no election. If two write at
 * once, the one with fewer chunks stops.
 */
final class CheckpointScheduler {
  /** A replica that lags by more offsets would write a checkpoint that is already old. */
  private static final int MAX_LAG = 4096;

  private static final long STEP_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private final Environment environment;
  private final NodeHealth health;
  private final CheckpointSettings settings;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final LogTailer tailer;
  private final DiskPressureTracker diskPressure;
  private final StateAuditor auditor;
  private final ConfirmingAppender appender;
  private final ReusableChunks reusableChunks;
  private final FullDiskPolicy fullDiskPolicy;
  private final SizeEstimator sizeEstimator = new SizeEstimator();
  private final int shardCount;
  private final int replicaIndex;
  private final OnDemandTimer stepTimer;
  private final Metrics.Counter startCounter;
  private final Metrics.Counter takeoverCounter;
  private final Metrics.Counter abandonCounter;
  private final Metrics.Counter restartCounter;
  private final Metrics.Counter writtenBytesCounter;
  private @Nullable CheckpointWriter writer;

  private @Nullable CheckpointPacer pacer;

  /** Whether the writer builds the same chunks as any other with its start. */
  private boolean isReproducible;

  /** Whether the full disks still receive commits in flight, after which a checkpoint starts. */
  private boolean isDraining;

  /** The start of the checkpoint that the writer replaces. */
  private long replacedStartOffset;

  private long requestOffset;
  private CheckpointCycle cycle = new CheckpointCycle(1, 1, 0, false);
  private boolean isRequested;

  /** The multiple of the cycle's pace that the disks' headroom requires. */
  private double spaceSpeedup;

  /** A replica that writes too slowly keeps its turn only until the log is far too long. */
  private boolean isOverdue;

  /** The checkpoint of this shard that another replica was last seen writing. */
  private long otherStartOffset;

  private int otherChunkCount;

  /** When this replica starts a checkpoint that is due, unless another writes a chunk first. */
  private long turnNanos;

  CheckpointScheduler(
      NodeContext context,
      CheckpointSettings settings,
      BucketRange buckets,
      CheckpointCatalog catalog,
      EntryFetcher fetcher,
      LogTailer tailer,
      DiskPressureTracker diskPressure,
      StateAuditor auditor) {
    this.environment = context.environment();
    this.health = context.health();
    this.settings = settings;
    this.buckets = buckets;
    this.catalog = catalog;
    this.tailer = tailer;
    this.diskPressure = diskPressure;
    this.auditor = auditor;
    this.appender = new ConfirmingAppender(context);
    this.reusableChunks = new ReusableChunks(context, fetcher, settings.chunkBytes());
    this.fullDiskPolicy = new FullDiskPolicy(diskPressure);
    this.shardCount = context.getTopology().shardCount();
    this.replicaIndex = findReplicaIndex(context.getTopology(), environment.getSelf().nodeId());
    this.stepTimer = new OnDemandTimer(environment, this::runStep);
    Metrics metrics = environment.getMetrics();
    this.startCounter = metrics.getCounter("checkpoint_starts", "Checkpoints started");
    this.takeoverCounter =
        metrics.getCounter("checkpoint_takeovers", "Checkpoints started for another replica");
    this.abandonCounter =
        metrics.getCounter("checkpoint_abandons", "Checkpoints given up before their manifest");
    this.restartCounter =
        metrics.getCounter("checkpoint_restarts", "Checkpoints started again on full disks");
    this.writtenBytesCounter = metrics.getCounter("checkpoint_written_bytes", "Size of chunks");
    metrics.setGauge(
        "checkpoint_interval_bytes",
        "Growth of the log between two checkpoints",
        () -> cycle.intervalBytes());
    metrics.setGauge(
        "checkpoint_pending_chunks",
        "Chunks that are appended but not replayed",
        appender::getPendingCount);
    resetTurn();
  }

  void handleRequest(long offset) {
    requestOffset = Math.max(requestOffset, offset);
  }

  void handleChunk(long epoch, long offset, ChunkHeader header) {
    boolean isOwnChunk = appender.handleEntry(epoch, offset);
    if (!header.buckets().equals(buckets)) {
      return;
    }
    resetTurn();
    turnNanos += settings.takeoverDelayNanos();
    sizeEstimator.recordChunk(header.startOffset(), health.checkpointBytes);
    reusableChunks.addChunk(epoch, offset, header.startOffset());
    if (!isOwnChunk) {
      otherChunkCount = header.startOffset() == otherStartOffset ? otherChunkCount + 1 : 1;
      otherStartOffset = header.startOffset();
      // The disks reserve space for one checkpoint, not two.
      if (writer != null && !isOverdue && isSuperseded(writer)) {
        stopWriting();
      }
    }
  }

  /** The catalog must already contain the manifest. */
  void handleManifest(long epoch, long offset, ManifestHeader header) {
    if (header.buckets().equals(buckets)) {
      sizeEstimator.recordManifest(header, health.checkpointBytes);
      spaceSpeedup = 0;
      resetTurn();
    }
    if (writer != null && catalog.getReplayOffset(buckets) > writer.getStartOffset()) {
      appender.handleEntry(epoch, offset);
      stopWriting();
    }
  }

  /**
   * Starts or abandons a checkpoint. {@code state} must be readable at its applied offset.
   *
   * @param isTrimPending whether the headroom that the disks report is about to grow
   */
  void checkSchedule(CheckpointedState state, boolean isTrimPending) {
    appender.recordAppliedOffset(getAppliedOffset());
    CheckpointCatalog.Checkpoint last = catalog.getOldestCheckpoint(buckets);
    long growthBytes = state.replayer().getLogBytes() - last.header().startLogBytes();
    health.checkpointBytes = state.estimateBytes();
    cycle = createCycle(diskPressure.getBudget().capacityBytes());
    isOverdue =
        !diskPressure.isFull()
            && growthBytes >= (3 + replicaIndex) * createCycle(Long.MAX_VALUE).intervalBytes();
    long batchOffset = state.replayer().getBatchOffset();
    // The tables in a checkpoint must be those of its start (rule 11).
    reusableChunks.discardStartsBelow(Math.max(batchOffset, last.getStartOffset() + 1));
    checkFullDisks(batchOffset);
    int shard = BucketRange.getShard(buckets.from(), shardCount);
    long[] startLogBytesByShard = catalog.listStartLogBytes(shardCount);
    if (!isTrimPending) {
      spaceSpeedup =
          new SpaceForecast(
                  cycle, diskPressure.getBudget(), getCheckpointBytes(), startLogBytesByShard)
              .computeSpeedup(shard, writer == null ? 1 : writer.getRemainingShare());
    }
    // A cycle that has become longer is no reason to waste the chunks that are written.
    boolean isDue =
        isDue(shard, startLogBytesByShard, state.replayer().getLogBytes())
            || (writer != null && last.getStartOffset() == replacedStartOffset);
    // A full log stops growing, so any batch that a checkpoint would allow to trim is reason
    // enough.
    isRequested =
        requestOffset > last.getStartOffset() || (diskPressure.isFull() && growthBytes > 0);
    if (!isRequested && !isDue) {
      stopWriting();
      resetTurn();
    } else if (isDraining) {
      resetTurn();
    } else if (writer == null && tailer.getLag() <= MAX_LAG && isTurn()) {
      startWriting(state);
    }
  }

  boolean isLimitedByDisks() {
    return cycle.isLimitedByDisks();
  }

  void stopWriting() {
    if (writer != null) {
      abandonCounter.add(catalog.getReplayOffset(buckets) == writer.getStartOffset() + 1 ? 0 : 1);
      appender.cancelAppends();
      reusableChunks.discardDigests();
      writer = null;
      pacer = null;
    }
  }

  /** Of two writers that build the same chunks, both may stop, because either can continue. */
  private boolean isSuperseded(CheckpointWriter current) {
    return otherChunkCount > current.getReleasedChunkCount()
        || (isReproducible && otherStartOffset == current.getStartOffset());
  }

  private void checkFullDisks(long batchOffset) {
    isDraining = fullDiskPolicy.updateDraining(environment.getNanoTime(), batchOffset);
    isReproducible &= writer != null && batchOffset <= writer.getStartOffset();
    if (writer == null || isReproducible || isDraining || !diskPressure.isFull()) {
      return;
    }
    double remainingBytes = writer.getRemainingShare() * writer.getEstimatedBytes();
    if (fullDiskPolicy.shouldRestart(
        getCheckpointBytes(), CheckpointCycle.countWriters(shardCount) * remainingBytes)) {
      restartCounter.increment();
      stopWriting();
    }
  }

  private boolean isDue(int shard, long[] startLogBytesByShard, long logBytes) {
    // Only the oldest checkpoint's successor frees space. Further writers would delay it, and a set
    // of simultaneous checkpoints needs more space in the next cycle too.
    int rank = CheckpointCycle.computeRank(shard, startLogBytesByShard);
    if (rank >= CheckpointCycle.countWriters(shardCount)) {
      return isOverdue;
    }
    // Without the least growth, a disk that another program has filled would cause endless
    // checkpoints.
    return logBytes >= cycle.computeDueLogBytes(shard, startLogBytesByShard)
        || (spaceSpeedup >= 1 && logBytes - startLogBytesByShard[shard] >= cycle.windowBytes());
  }

  private CheckpointCycle createCycle(long capacityBytes) {
    return CheckpointCycle.create(settings, getCheckpointBytes(), shardCount, capacityBytes);
  }

  /** During a bulk load the records outgrow the last checkpoints, so the estimates count too. */
  private long getCheckpointBytes() {
    long estimatedBytes =
        Math.max(health.checkpointBytes, diskPressure.getBudget().checkpointBytes());
    return Math.max(catalog.getTotalBytes(), sizeEstimator.correctEstimate(estimatedBytes));
  }

  private boolean isTurn() {
    return isOverdue || environment.getNanoTime() - turnNanos >= 0;
  }

  private void resetTurn() {
    turnNanos = environment.getNanoTime() + replicaIndex * settings.takeoverDelayNanos();
  }

  private void startWriting(CheckpointedState state) {
    OptionalLong resumedStartOffset = reusableChunks.startLoading(getAppliedOffset());
    isReproducible = resumedStartOffset.isPresent() || diskPressure.isFull();
    writer =
        new CheckpointWriter(
            appender,
            auditor,
            reusableChunks,
            buckets,
            resumedStartOffset.orElse(getAppliedOffset()),
            state,
            sizeEstimator.correctEstimate(state.estimateBytes()));
    pacer = new CheckpointPacer(settings, writer, isReproducible, environment.getNanoTime());
    replacedStartOffset = catalog.getOldestCheckpoint(buckets).getStartOffset();
    startCounter.increment();
    takeoverCounter.add(replicaIndex > 0 ? 1 : 0);
    stepTimer.arm(0);
  }

  private void runStep() {
    CheckpointWriter current = writer;
    if (current == null || pacer == null) {
      return;
    }
    if (!current.hasMoreChunks()) {
      current.continueCompletion();
    } else if (!reusableChunks.isLoading() && (isReproducible || !isDraining)) {
      long appendedBytes = current.getAppendedBytes();
      pacer.addCredit(environment.getNanoTime(), cycle.windowBytes(), spaceSpeedup);
      pacer.writeChunks(isRequested);
      writtenBytesCounter.add(current.getAppendedBytes() - appendedBytes);
    }
    stepTimer.arm(STEP_INTERVAL_NANOS);
  }

  private long getAppliedOffset() {
    return tailer.getNextOffset() - 1;
  }

  private static int findReplicaIndex(Topology topology, String nodeId) {
    Topology.Node self = topology.getNode(nodeId);
    return topology.getNodes(Role.READER).stream()
        .filter(node -> node.shard() == self.shard())
        .toList()
        .indexOf(self);
  }
}
