package io.sealstore.transaction.checkpoint;

import static io.sealstore.transaction.checkpoint.CheckpointPace.MAX_REPLAYED_CYCLES;
import static io.sealstore.transaction.checkpoint.CheckpointPace.TABLE_CHECKPOINTS_PER_CYCLE;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogAppender;
import io.sealstore.log.client.LogTailer;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Source;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import io.sealstore.transaction.checkpoint.CheckpointStream.Rate;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.replay.Replayer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Decides which checkpoint is next. The replicas of a shard divide its buckets, and each rewrites
 * its part slice by slice, oldest first, at the {@link CheckpointPace}. The tables are the same on
 * every shard, so one reader writes them. A request or full disks remove the pace.
 */
final class CheckpointScheduler {
  /** A replica that lags by more offsets would write a checkpoint that is already old. */
  private static final int MAX_LAG = 4096;

  /** A failure wastes at most one slice of each stream. */
  private static final int SLICES_PER_STREAM = 16;

  /** A slice is copied this much faster than the cycle needs, which leaves time for its audit. */
  private static final double COPY_SPEEDUP = 1.15;

  /** A stream that is behind gets faster with its delay, and counts as late above the minimum. */
  private static final double MIN_LATE_SPEEDUP = 1.025;

  private static final double SPEEDUP_PER_LATE_CYCLE = 0.2;
  private static final double MAX_SPEEDUP = 4;

  /** If the log will fill this share of the disks before its next trim, the slices are late. */
  private static final double LATE_FILL_SHARE = 0.9;

  private static final double LATE_DISK_SPEEDUP = 1.2;

  /** From this share on, gateways refuse more and more commits. */
  private static final double SLOWDOWN_FILL_SHARE = 0.93;

  private final NodeContext context;
  private final CheckpointSettings settings;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final LogTailer tailer;
  private final DiskPressureTracker diskPressure;
  private final StateAuditor auditor;
  private final Supplier<CheckpointedState> currentState;
  private final LogAppender appender;
  private final Worker compressor;
  private final ConfirmingAppender discards;
  private final OnDemandTimer stepTimer;
  private final List<CheckpointStream> streams = new ArrayList<>();

  /** The offset of the last chunk of each checkpoint that has one above the base. */
  private final Map<ChunkHeader, Long> lastChunkOffsets = new HashMap<>();

  private CheckpointPace pace;
  private long requestOffset;

  /** The applied offset since which the disks have needed a checkpoint, if they do. */
  private long pressureOffset = Long.MAX_VALUE;

  /** The highest start of any tables that have a chunk in the log. */
  private long tablesStartOffset;

  CheckpointScheduler(
      NodeContext context,
      CheckpointSettings settings,
      BucketRange buckets,
      CheckpointCatalog catalog,
      LogTailer tailer,
      DiskPressureTracker diskPressure,
      StateAuditor auditor,
      Supplier<CheckpointedState> currentState) {
    this.context = context;
    this.settings = settings;
    this.buckets = buckets;
    this.catalog = catalog;
    this.tailer = tailer;
    this.diskPressure = diskPressure;
    this.auditor = auditor;
    this.currentState = currentState;
    this.appender = new LogAppender(context);
    this.compressor = context.environment().createWorker("compressor");
    this.discards = new ConfirmingAppender(appender);
    this.stepTimer = new OnDemandTimer(context.environment(), this::runStep);
    this.pace =
        CheckpointPace.create(settings, 0, 1, diskPressure.getBudget(), /* isFirstCycle= */ true);
    Metrics metrics = context.environment().getMetrics();
    metrics.setGauge(
        "checkpoint_bytes",
        "Expected size of one cycle's checkpoints",
        () -> pace.checkpointBytes());
    metrics.setGauge(
        "checkpoint_interval_bytes",
        "Growth of the log during one cycle of checkpoints",
        () -> (long) Math.min(pace.cycleLogBytes(), pace.cycleDiskBytes()));
    metrics.setGauge(
        "checkpoint_pending_chunks",
        "Chunks that are appended but not replayed",
        () -> streams.stream().mapToLong(CheckpointStream::getPendingCount).sum());
    createStreams();
    context.topologies().addListener(this::createStreams);
  }

  void handleRequest(long offset) {
    requestOffset = Math.max(requestOffset, offset);
  }

  long getRequestOffset() {
    return requestOffset;
  }

  /** Returns the last chunk of each checkpoint that has one above the base. */
  List<Checkpoints.LastChunk> listLastChunks() {
    return lastChunkOffsets.entrySet().stream()
        .map(entry -> new Checkpoints.LastChunk(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Notes a chunk that this reader may have replayed before its restart. */
  void recordChunk(ChunkHeader header, long offset) {
    lastChunkOffsets.put(header, offset);
    if (header.hasOnlyTables()) {
      tablesStartOffset = Math.max(tablesStartOffset, header.startOffset());
    }
  }

  void handlePartDiscard() {
    discards.cancelAppends();
  }

  void handleChunk(long epoch, long offset, ChunkHeader header) {
    recordChunk(header, offset);
    var point = new LogPoint(offset, currentState.get().replayer().getLogBytes());
    streams.forEach(stream -> stream.handleChunk(epoch, header, point, pace));
  }

  /** The catalog must already contain the manifest. */
  void handleManifest(long epoch, long offset, BucketRange covered) {
    streams.forEach(stream -> stream.handleManifest(epoch, offset, covered, catalog));
  }

  /** Starts the checkpoints that are due. The state must be readable at its applied offset. */
  void checkSchedule() {
    LogPoint now = getAppliedPoint();
    appender.recordAppliedOffset(now.offset());
    long shardBytes =
        currentState.get().estimateCycleBytes(buckets, context.getTopology().shardCount());
    // A reader that is catching up would report the size of an old state.
    context.health().checkpointBytes = context.health().isReaderServing ? 1 + shardBytes : 0;
    long checkpointBytes = Math.max(shardBytes, diskPressure.getBudget().checkpointBytes());
    pace =
        CheckpointPace.create(
            settings,
            checkpointBytes,
            getCompressionRatio(),
            diskPressure.getBudget(),
            /* isFirstCycle= */ catalog.getBase(BucketRange.ALL).equals(Checkpoint.NONE));
    long baseStartOffset = catalog.getBase(BucketRange.ALL).getStartOffset();
    lastChunkOffsets.values().removeIf(offset -> offset <= baseStartOffset);
    pressureOffset =
        diskPressure.needsCheckpoint() ? Math.min(pressureOffset, now.offset()) : Long.MAX_VALUE;
    boolean isUrgent = requestOffset > baseStartOffset || diskPressure.needsCheckpoint();
    double fillShare = isUrgent || !isPaced() ? 0 : forecastFillShare(now);

    double slowdown =
        Math.clamp((fillShare - SLOWDOWN_FILL_SHARE) / (1 - SLOWDOWN_FILL_SHARE), 0, 1);
    context.health().slowdownPercent = (int) (100 * slowdown);
    // The pace follows the batches, so it rises as far as those are refused.
    double diskSpeedup =
        fillShare < LATE_FILL_SHARE
            ? 1
            : LATE_DISK_SPEEDUP / Math.max(1 - slowdown, 1 / MAX_SPEEDUP);
    for (CheckpointStream stream : streams) {
      if (stream.holdsTables()) {
        checkTables(stream, now, isUrgent);
      } else {
        checkSlices(stream, now, isUrgent || slowdown == 1, diskSpeedup);
      }
    }
  }

  boolean isLimitedByDisks() {
    return pace.cycleDiskBytes() < pace.cycleLogBytes();
  }

  void stopWriting() {
    streams.forEach(CheckpointStream::stopWriting);
    discards.cancelAppends();
  }

  private void checkTables(CheckpointStream stream, LogPoint now, boolean isUrgent) {
    double period = 1.0 / TABLE_CHECKPOINTS_PER_CYCLE;
    double age = pace.computeAge(catalog.getNewestTables(), now);
    double speedup = computeSpeedup(age + period);
    if (catalog.getBase(BucketRange.ALL).equals(catalog.getNewestTables())) {
      age += pace.computeFirstCycleLead();
    }
    long tableBytes = currentState.get().replayer().getRowBytes();
    stream.setRate(
        createRate(tableBytes / period, speedup, isRestoreLate(BucketRange.ALL, now), isUrgent));
    boolean isDue = isUrgent ? needsNewTables(now) : isPaced() && age >= period;
    if (updateTurn(stream, isDue, now)) {
      startTables(stream, now);
    }
  }

  /** Rule 14: a restore replays no part from before the start of the tables. */
  private void startTables(CheckpointStream stream, LogPoint now) {
    Replayer replayer = currentState.get().replayer();
    if (!replayer.hasParts()) {
      stream.startWriting(BucketRange.NONE, now, new TableChunks(replayer.takeSnapshot()));
      stepTimer.arm(0);
    } else if (discards.getPendingCount() == 0) {
      discards.startAppend(BatchEntry.encodePartDiscard(), (_, _) -> {});
    }
  }

  /** A slice is rewritten only if the trim gains by it: if tables have started after it. */
  private void checkSlices(
      CheckpointStream stream, LogPoint now, boolean isUrgent, double diskSpeedup) {
    CheckpointedState state = currentState.get();
    BucketRange range = stream.getBuckets();
    long rangeBytes = state.estimateRecordBytes(range);

    double speedup =
        Math.max(diskSpeedup, computeSpeedup(pace.computeAge(catalog.getBase(range), now)));
    boolean isLate = diskSpeedup > 1 || isRestoreLate(range, now);
    stream.setRate(createRate((double) rangeBytes, speedup, isLate, isUrgent));
    List<Source> sources = catalog.listSources(range);
    Comparator<Source> byStart = Comparator.comparingLong(Source::getStartOffset);
    Source oldest = sources.stream().min(byStart).orElseThrow();
    Source newest = sources.stream().max(byStart).orElseThrow();
    long completeStartOffset = catalog.getNewestTables().getStartOffset();
    long targetOffset =
        isUrgent ? completeStartOffset : Math.max(completeStartOffset, tablesStartOffset);
    boolean isDue = oldest.getStartOffset() < targetOffset;
    if (isUrgent) {
      isDue &= !needsNewTables(now);
    } else {
      double share = (1.0 + state.estimateRecordBytes(newest.buckets())) / (1.0 + rangeBytes);
      boolean isFirst = newest.checkpoint().equals(Checkpoint.NONE);
      isDue &=
          isPaced() && (isFirst || pace.computeAge(newest.checkpoint(), now) * speedup >= share);
    }
    if (updateTurn(stream, isDue, now)) {
      var slice = selectSlice(oldest.buckets().from(), range, rangeBytes, targetOffset);
      stream.startWriting(slice, now, new RecordChunks(state.store().openVerifyingCursor(slice)));
      stepTimer.arm(0);
    }
  }

  private BucketRange selectSlice(int from, BucketRange range, long rangeBytes, long targetOffset) {
    // Only a trim frees abandoned chunks, so each failure must waste less than the one before it.
    long sliceCount = SLICES_PER_STREAM * (1 + countAbandonedSlices(range));
    long remainingBytes = Math.max(rangeBytes / sliceCount, (long) settings.getStepBytes());
    int to = from;
    for (; to < range.to() && catalog.getStartOffset(to) < targetOffset; to++) {
      long bucketBytes = currentState.get().estimateBucketBytes(to);
      // A last slice of only empty buckets would delay the trim by the share of the one before it.
      if (remainingBytes <= 0 && bucketBytes > 0) {
        break;
      }
      remainingBytes -= bucketBytes;
    }
    return new BucketRange(from, to);
  }

  /** Counts those since the newest tables, where a complete slice is still in use. */
  private long countAbandonedSlices(BucketRange range) {
    long tablesOffset = catalog.getNewestTables().getStartOffset();
    Set<ChunkHeader> completeHeaders = catalog.listChunkHeaders();
    return lastChunkOffsets.keySet().stream()
        .filter(header ->
            header.startOffset() >= tablesOffset
                && range.overlaps(header.buckets())
                && !completeHeaders.contains(header))
        .count();
  }

  /**
   * The reserve holds every record once. So an unpaced cycle starts with recent tables, after which
   * its trim frees nearly all of the log. It keeps them, or continuing deletes would restart it
   * forever. On full disks, cycles repeat until nothing is left to free.
   */
  private boolean needsNewTables(LogPoint now) {
    Checkpoint newest = catalog.getNewestTables();
    if (requestOffset > newest.getStartOffset()) {
      // A new cycle frees nothing before its end, so short disks first finish the current one.
      return diskPressure.isFull()
          || catalog.getBase(BucketRange.ALL).equals(newest)
          || diskPressure.getBudget().headroomBytes() / 2 >= pace.checkpointBytes();
    }
    if (!diskPressure.needsCheckpoint()) {
      return false;
    }
    long growthBytes = now.logBytes() - newest.header().startLogBytes();
    return catalog.getBase(BucketRange.ALL).equals(newest)
        ? growthBytes > 0 || !catalog.listChunkHeaders().containsAll(lastChunkOffsets.keySet())
        : newest.getStartOffset() < pressureOffset
            && growthBytes > pace.checkpointBytes() / SLICES_PER_STREAM;
  }

  /** On full disks, a reader that has yet to replay a manifest must not write that slice again. */
  private boolean updateTurn(CheckpointStream stream, boolean isDue, LogPoint now) {
    boolean isFull = diskPressure.isFull();
    boolean isCurrent = isFull ? context.health().isReaderServing : tailer.getLag() <= MAX_LAG;
    long requiredOffset = now.offset() + (isFull ? tailer.getLag() : 0);
    return stream.updateTurn(isDue && isCurrent, now.offset(), requiredOffset);
  }

  /** If no checkpoint would end a full disk, its remaining space is left to deletes. */
  private boolean isPaced() {
    return !diskPressure.isFull();
  }

  /** A slice is a range of hashes, so the last ones that this reader wrote are a fair sample. */
  private double getCompressionRatio() {
    return streams.stream()
        .filter(stream -> !stream.holdsTables())
        .flatMapToDouble(stream -> stream.getCompressionRatio().stream())
        .max()
        .orElse(1);
  }

  /** Returns the share of the disks' capacity that the log will fill at its next trim. */
  private double forecastFillShare(LogPoint now) {
    long tablesOffset = catalog.getNextBase().getStartOffset();
    int dueBucketCount =
        catalog.listSources(BucketRange.ALL).stream()
            .filter(source -> source.getStartOffset() < tablesOffset)
            .mapToInt(source -> source.buckets().getBucketCount())
            .sum();
    return pace.forecastFillShare(
        catalog.getBase(BucketRange.ALL),
        now,
        (double) dueBucketCount / BucketRange.BUCKET_COUNT,
        diskPressure.getBudget().capacityBytes());
  }

  private static double computeSpeedup(double replayedCycles) {
    return Math.clamp(
        1 + (replayedCycles - MAX_REPLAYED_CYCLES) * SPEEDUP_PER_LATE_CYCLE, 1, MAX_SPEEDUP);
  }

  /** Returns whether a restore of {@code range} would now replay more than the planned cycles. */
  private boolean isRestoreLate(BucketRange range, LogPoint now) {
    return computeSpeedup(pace.computeAge(catalog.getBase(range), now)) > MIN_LATE_SPEEDUP;
  }

  private Rate createRate(
      double bytesPerCycle, double speedup, boolean isRestoreLate, boolean isUrgent) {
    int readerCount = context.getTopology().getNodeIds(Role.READER).size();
    return new Rate(
        Math.max(COPY_SPEEDUP, speedup) * bytesPerCycle,
        (double) settings.minBytesPerSecond() / readerCount,
        isRestoreLate && speedup > MIN_LATE_SPEEDUP,
        isUrgent);
  }

  private void runStep() {
    List<CheckpointWriter> copiedWriters = new ArrayList<>();
    boolean isAuditing = false;
    for (CheckpointStream stream : streams) {
      CheckpointWriter writer = stream.getWriter();
      if (writer != null) {
        stepTimer.arm(Timing.STEP_DELAY_NANOS);
        stream.runStep(getAppliedPoint(), pace);
        isAuditing |= writer.isAuditing();
        if (writer.isCopied()) {
          copiedWriters.add(writer);
        }
      }
    }
    // A second audit would end the first before its replies have arrived.
    if (!isAuditing && !copiedWriters.isEmpty()) {
      startAudit(copiedWriters);
    }
  }

  /** Digests are cumulative, so those after the last copy cover a whole checkpoint. */
  private void startAudit(List<CheckpointWriter> writers) {
    if (!writers.stream().allMatch(CheckpointWriter::matchesDigest)) {
      auditor.reportCorruptRecords();
    } else {
      writers.forEach(CheckpointWriter::recordAuditStart);
      auditor.requestAudit(() -> writers.forEach(CheckpointWriter::recordConfirmation));
    }
  }

  private LogPoint getAppliedPoint() {
    return new LogPoint(tailer.getNextOffset() - 1, currentState.get().replayer().getLogBytes());
  }

  private void createStreams() {
    stopWriting();
    streams.clear();
    List<Topology.Node> readers = context.getTopology().getNodes(Role.READER);
    Topology.Node self = context.getTopology().getNode(context.environment().getSelf().nodeId());
    addStream(BucketRange.NONE, readers.indexOf(self));
    List<Topology.Node> replicas =
        readers.stream().filter(node -> node.shard() == self.shard()).toList();
    int count = Math.min(replicas.size(), buckets.getBucketCount());
    for (int index = 0; index < count; index++) {
      int from = buckets.from() + index * buckets.getBucketCount() / count;
      int to = buckets.from() + (index + 1) * buckets.getBucketCount() / count;
      addStream(
          new BucketRange(from, to),
          Math.floorMod(replicas.indexOf(self) - index, replicas.size()));
    }
  }

  private void addStream(BucketRange range, int rank) {
    streams.add(
        new CheckpointStream(
            context.environment(),
            settings,
            new ConfirmingAppender(appender),
            compressor,
            range,
            rank));
  }
}
