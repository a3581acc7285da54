package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogTailer;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this replica writes a checkpoint of its shard, and at what pace. Replicas take turns
 * by their order in the topology and see each other's chunks in the log, so they need no election.
 * If two write at once, the checkpoint with the higher start wins.
 */
final class CheckpointScheduler {
  /** The log grows by this multiple of all shards' checkpoints between two starts. */
  private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 2;

  /** While a disk is low on space, the interval between checkpoints is this many times shorter. */
  private static final int LOW_DISK_INTERVAL_DIVISOR = 4;

  /** A replica that lags by more offsets would write a checkpoint that is already old. */
  private static final int MAX_LAG = 4096;

  private static final long STEP_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private final Environment environment;
  private final CheckpointSettings settings;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final LogTailer tailer;
  private final DiskPressureTracker diskPressure;
  private final StateAuditor auditor;
  private final ConfirmingAppender appender;
  private final int replicaIndex;
  private final OnDemandTimer stepTimer;
  private final Metrics.Counter startCounter;
  private final Metrics.Counter takeoverCounter;
  private final Metrics.Counter abandonCounter;
  private final Metrics.Counter writtenBytesCounter;
  private @Nullable CheckpointWriter writer;

  private long writerStartNanos;
  private long requestOffset;
  private long intervalBytes;
  private boolean isRequested;

  /** When this replica starts a checkpoint that is due, unless another writes a chunk first. */
  private long turnNanos;

  CheckpointScheduler(
      NodeContext context,
      CheckpointSettings settings,
      BucketRange buckets,
      CheckpointCatalog catalog,
      LogTailer tailer,
      DiskPressureTracker diskPressure,
      StateAuditor auditor) {
    this.environment = context.environment();
    this.settings = settings;
    this.buckets = buckets;
    this.catalog = catalog;
    this.tailer = tailer;
    this.diskPressure = diskPressure;
    this.auditor = auditor;
    this.appender = new ConfirmingAppender(context);
    this.replicaIndex = findReplicaIndex(context.topology(), environment.getSelf().nodeId());
    this.stepTimer = new OnDemandTimer(environment, this::runStep);
    Metrics metrics = environment.getMetrics();
    this.startCounter = metrics.getCounter("checkpoint_starts", "Checkpoints started");
    this.takeoverCounter =
        metrics.getCounter("checkpoint_takeovers", "Checkpoints started for another replica");
    this.abandonCounter =
        metrics.getCounter("checkpoint_abandons", "Checkpoints given up before their manifest");
    this.writtenBytesCounter = metrics.getCounter("checkpoint_written_bytes", "Size of chunks");
    resetTurn();
  }

  void handleRequest(long offset) {
    requestOffset = Math.max(requestOffset, offset);
  }

  void handleChunk(long epoch, long offset, BucketRange chunkBuckets) {
    appender.handleEntry(epoch, offset);
    if (chunkBuckets.equals(buckets)) {
      resetTurn();
      turnNanos += settings.takeoverDelayNanos();
    }
  }

  /** The catalog must already contain the manifest. */
  void handleManifest(long epoch, long offset, BucketRange manifestBuckets) {
    if (manifestBuckets.equals(buckets)) {
      resetTurn();
    }
    if (writer != null && catalog.getReplayOffset(buckets) > writer.getStartOffset()) {
      appender.handleEntry(epoch, offset);
      stopWriting();
    }
  }

  /** Starts or abandons a checkpoint. {@code state} must be readable at its applied offset. */
  void checkSchedule(CheckpointedState state) {
    appender.recordAppliedOffset(getAppliedOffset());
    CheckpointCatalog.Checkpoint last = catalog.getOldestCheckpoint(buckets);
    long growthBytes = state.replayer().getLogBytes() - last.header().startLogBytes();
    if (writer == null) {
      intervalBytes = computeIntervalBytes(state);
    }
    // A full log stops growing, so any batch that a checkpoint would allow to trim is reason
    // enough.
    isRequested =
        requestOffset > last.getStartOffset() || (diskPressure.isFull() && growthBytes > 0);
    if (!isRequested && growthBytes < intervalBytes) {
      stopWriting();
      resetTurn();
    } else if (writer == null && tailer.getLag() <= MAX_LAG && isTurn(growthBytes)) {
      startWriting(state);
    }
  }

  void stopWriting() {
    if (writer != null) {
      abandonCounter.add(catalog.getReplayOffset(buckets) == writer.getStartOffset() + 1 ? 0 : 1);
      appender.cancelAppends();
      writer = null;
    }
  }

  /**
   * During a bulk load the records outgrow the last checkpoint, and a new one would save nothing.
   */
  private long computeIntervalBytes(CheckpointedState state) {
    long recordBytes =
        state.store().getDataBytes() * BucketRange.BUCKET_COUNT / (buckets.to() - buckets.from());
    long sizeBytes = Math.max(catalog.getTotalBytes(), recordBytes);
    return Math.max(settings.minLogBytes(), LOG_BYTES_PER_CHECKPOINT_BYTE * sizeBytes)
        / (diskPressure.isLow() ? LOW_DISK_INTERVAL_DIVISOR : 1);
  }

  /** A replica that writes too slowly keeps its turn only until the log is far too long. */
  private boolean isTurn(long growthBytes) {
    return environment.getNanoTime() - turnNanos >= 0
        || growthBytes / intervalBytes >= 3 + replicaIndex;
  }

  private void resetTurn() {
    turnNanos = environment.getNanoTime() + replicaIndex * settings.takeoverDelayNanos();
  }

  private void startWriting(CheckpointedState state) {
    writer =
        new CheckpointWriter(
            appender, auditor, settings.chunkBytes(), buckets, getAppliedOffset(), state);

    writerStartNanos = environment.getNanoTime();
    startCounter.increment();
    takeoverCounter.add(replicaIndex > 0 ? 1 : 0);
    stepTimer.arm(0);
  }

  private void runStep() {
    CheckpointWriter current = writer;
    if (current == null) {
      return;
    }
    long writtenBytes = current.getWrittenBytes();
    if (isRequested || writtenBytes <= computeAllowedBytes(current)) {
      current.runStep();
      writtenBytesCounter.add(current.getWrittenBytes() - writtenBytes);
    }
    stepTimer.arm(STEP_INTERVAL_NANOS);
  }

  /** Finishes within half an interval, but never writes faster than the log grows. */
  private double computeAllowedBytes(CheckpointWriter current) {
    double bytesPerLogByte = Math.min(1, 2.0 * current.getEstimatedBytes() / intervalBytes);
    double elapsedSeconds =
        (double) (environment.getNanoTime() - writerStartNanos) / SECONDS.toNanos(1);
    return Math.max(
        current.getLogGrowthBytes() * bytesPerLogByte,
        elapsedSeconds * settings.minBytesPerSecond());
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
