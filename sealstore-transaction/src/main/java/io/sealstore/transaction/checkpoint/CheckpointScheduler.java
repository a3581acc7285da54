package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.FilePublisher;
import io.sealstore.log.client.LogAppender;
import io.sealstore.log.client.LogTailer;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Round;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import io.sealstore.transaction.checkpoint.CheckpointWriter.Phase;
import io.sealstore.transaction.checkpoint.SlicePlanner.Slice;
import io.sealstore.transaction.checkpoint.WriterShares.Share;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.store.ChangeCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which file this reader writes next. When a checkpoint is due, one reader writes the
 * tables, which are the same on every shard. The replicas of each shard divide its slices, which
 * are <b>early</b> until the tables' manifest: they are copied and uploaded, but not published. A
 * request or full disks remove the pace, and make the checkpoint a full one.
 */
final class CheckpointScheduler {
  /** A replica that lags by more offsets would write a file that is already old. */
  private static final int MAX_LAG = 4096;

  /** One is copied while the others are audited and uploaded. Small files do not count. */
  private static final int MAX_WRITER_COUNT = 3;

  /** A takeover waits longer by the time to write and upload the tables at 20 MB/s. */
  private static final long TAKEOVER_NANOS_PER_BYTE = 50;

  /** Or at 100 MB/s, once the log has grown by an interval for each predecessor. */
  private static final long LATE_NANOS_PER_BYTE = 10;

  /** Once the tables have been due for this long, their writer has most probably started them. */
  private static final double EARLY_SLICE_INTERVALS = 0.05;

  /** The copy of early slices leaves this time for the last upload. */
  private static final double EARLY_UPLOAD_INTERVALS = 0.2;

  /** A replica is slow if it is behind the pace and this reader by this part of its share. */
  private static final double MAX_SHARE_LAG = 0.25;

  /** Of the shard. It exceeds the mean rate of rewrites, so few slices reach the highest limits. */
  private static final double MAX_REWRITTEN_SHARE = 1 / 16.0;

  private final NodeContext context;
  private final Environment environment;
  private final CheckpointSettings settings;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final LogTailer tailer;
  private final DiskPressureTracker diskPressure;
  private final StateAuditor auditor;
  private final WriterShares shares;
  private final Supplier<CheckpointedState> currentState;
  private final Supplier<Evictor> currentEvictor;
  private final Worker compressor;
  private final LogAppender appender;
  private final FilePublisher publisher;
  private final ConfirmingAppender discards;
  private final OnDemandTimer stepTimer;
  private final CopyCredit credit;
  private final Metrics.Counter startCounter;
  private final Metrics.Counter takeoverCounter;
  private final Metrics.Counter abandonCounter;
  private final Metrics.Counter writtenBytesCounter;
  private final List<CheckpointWriter> writers = new ArrayList<>();

  private CheckpointPace pace;
  private long checkpointBytes;
  private long requestOffset;
  private long replayBytes;

  /** Since when this reader has found the next tables due, or null. */
  private @Nullable LogPoint tablesDuePoint;

  /** That of the slices that are due. Its generation exceeds the catalog's while they are early. */
  private Round sliceRound = new Round(0, 0);

  private long markedGeneration;
  private Round rewriteRound = sliceRound;
  private long rewrittenBytes;

  /** That of the newest tables' manifest. */
  private LogPoint slicesDuePoint = new LogPoint(0, 0);

  /** The records that this reader has yet to examine for the current checkpoint. */
  private double dueBytes;

  CheckpointScheduler(
      NodeContext context,
      CheckpointSettings settings,
      BucketRange buckets,
      CheckpointCatalog catalog,
      LogTailer tailer,
      DiskPressureTracker diskPressure,
      StateAuditor auditor,
      Worker compressor,
      Supplier<CheckpointedState> currentState,
      Supplier<Evictor> currentEvictor) {
    this.context = context;
    this.environment = context.environment();
    this.settings = settings;
    this.buckets = buckets;
    this.catalog = catalog;
    this.tailer = tailer;
    this.diskPressure = diskPressure;
    this.auditor = auditor;
    this.shares = new WriterShares(context, buckets, auditor);
    this.compressor = compressor;
    this.currentState = currentState;
    this.currentEvictor = currentEvictor;
    this.appender = new LogAppender(context);
    this.publisher = new FilePublisher(context, appender);
    this.discards = new ConfirmingAppender(appender);
    this.stepTimer = new OnDemandTimer(environment, this::runStep);
    this.credit = new CopyCredit(settings);
    this.pace = createPace(/* hasEvictedRecords= */ false);
    environment.addShutdownHandler(() -> writers.forEach(CheckpointWriter::releaseMemory));
    Metrics metrics = environment.getMetrics();
    this.startCounter = metrics.getCounter("checkpoint_starts", "Slices and tables started");
    this.takeoverCounter =
        metrics.getCounter("checkpoint_takeovers", "Files started for another reader");
    this.abandonCounter =
        metrics.getCounter("checkpoint_abandons", "Files given up before their manifest");
    this.writtenBytesCounter =
        metrics.getCounter("checkpoint_written_bytes", "Size of the uploaded files");
    metrics.setGauge(
        "checkpoint_bytes", "Size of a full checkpoint before compression", () -> checkpointBytes);
    metrics.setGauge(
        "checkpoint_interval_bytes",
        "Growth of the log between two checkpoints",
        () -> (long) Math.min(pace.intervalLogBytes(), pace.intervalDiskBytes()));
    metrics.setGauge(
        "checkpoint_replay_bytes",
        "Log that a restart of this shard would replay",
        () -> replayBytes);
  }

  void handleRequest(long offset) {
    requestOffset = Math.max(requestOffset, offset);
  }

  void handlePartDiscard() {
    discards.cancelAppends();
  }

  /** The catalog must already contain {@code manifest}. */
  void handleManifest(long offset, FileManifest manifest) {
    BucketRange covered = manifest.header().buckets();
    boolean isOwn = false;
    boolean hasLost = false;
    for (CheckpointWriter writer : List.copyOf(writers)) {
      if (catalog.supersedes(writer.getPlan())) {
        boolean isPublished =
            writer.getPhase() == Phase.PUBLISHING
                && writer.getBuckets().equals(covered)
                && writer.getPlan().header().startOffset() == manifest.header().startOffset();
        isOwn |= isPublished;
        hasLost |= !isPublished;
        abandonCounter.add(isPublished ? 0 : 1);
        removeWriter(writer);
      }
    }
    if (catalog.getNewestTables().offset() == offset) {
      handleNewTables(manifest, isOwn, hasLost);
    } else if (!isOwn) {
      shares.recordSlice(covered);
    }
    // Only the manifest that wins has superseded every writer whose cursor reads these lists.
    if (covered.overlaps(buckets)) {
      for (CheckpointCatalog.Source source : catalog.listSources(covered)) {
        if (source.checkpoint().offset() == offset) {
          long snapshot = Position.getSnapshotAt(source.getStartOffset());
          currentState.get().store().discardDeletedKeys(source.buckets(), snapshot);
        }
      }
    }
  }

  /** Starts the files that are due. The state must be loaded, and as new as the catalog. */
  void checkSchedule() {
    LogPoint now = getAppliedPoint();
    appender.recordAppliedOffset(now.offset());
    long shardBytes = currentState.get().estimateCheckpointBytes(buckets, context.getTopology());
    // A reader that is catching up would report the size of an old state.
    context.health().checkpointBytes = context.health().isReaderServing ? 1 + shardBytes : 0;
    checkpointBytes = Math.max(shardBytes, diskPressure.getBudget().checkpointBytes());
    pace = createPace(currentState.get().coldPartitions().getPartitionCount() > 0);
    replayBytes = now.logBytes() - catalog.getBase(buckets).getStart().logBytes();
    context.health().slowdownPercent =
        (catalog.isComplete() && !needsTables(now)) || diskPressure.isFull()
            ? 0
            : Math.max(
                pace.computeSlowdownPercent(catalog.getBase(BucketRange.ALL).getStart(), now),
                // From version 6 on, gateways slow only this shard's puts down.
                getClusterVersion() < 6 ? currentEvictor.get().computeSlowdownPercent() : 0);
    boolean canWrite = canWrite(now);
    checkTables(now, canWrite);
    checkSlices(now, canWrite);
  }

  boolean isLimitedByDisks() {
    return pace.isLimitedByDisks();
  }

  void stopWriting() {
    abandonCounter.add(writers.size());
    List.copyOf(writers).forEach(this::removeWriter);
    discards.cancelAppends();
    tablesDuePoint = null;
    markedGeneration = 0;
  }

  /**
   * Rule 11: a slice is published only if it starts no earlier than the tables of its generation.
   * Storage nodes delete an older upload, and a full checkpoint extends no layer.
   */
  private void handleNewTables(FileManifest tables, boolean isOwn, boolean hasLost) {
    for (CheckpointWriter writer : List.copyOf(writers)) {
      if (tables.isFull()
          || writer.getPlan().header().startOffset() < tables.header().startOffset()) {
        abandonCounter.increment();
        removeWriter(writer);
      } else {
        writer.allowManifest();
      }
    }
    credit.clearBytes(); // What a late checkpoint has left would start the next one with a burst.
    tablesDuePoint = null;
    slicesDuePoint = getAppliedPoint();
    boolean isLate = countTableAge(slicesDuePoint) > CheckpointPace.DEADLINE_INTERVALS;
    shares.recordTables(isOwn, hasLost, isLate);
    markGeneration(tables.generation(), slicesDuePoint);
  }

  /** The slices of {@code generation} start later, and the next deltas hold what follows them. */
  private void markGeneration(long generation, LogPoint now) {
    if (markedGeneration < generation) {
      markedGeneration = generation;
      ChangeCursor.addMark(currentState.get().store(), Position.getSnapshotAt(now.offset()));
    }
  }

  private CheckpointPace createPace(boolean hasEvictedRecords) {
    return CheckpointPace.create(
        settings,
        checkpointBytes,
        hasEvictedRecords,
        diskPressure.getBudget(),
        context.layouts().getLayout().getReplication().history());
  }

  private boolean canWrite(LogPoint now) {
    Layout layout = context.layouts().getLayout();
    // Checkpoints of an older format, which a generation would outrank, are in earlier epochs.
    boolean isCurrent =
        layout.isBootstrapped()
            && layout.isPrimary()
            && now.offset() + 1 >= layout.startOffset()
            && (diskPressure.isFull()
                ? context.health().isReaderServing
                : tailer.getLag() <= MAX_LAG);
    // If no checkpoint would end a full disk, one starts only for the memory of deletes.
    boolean isNeeded = !catalog.isComplete() || currentEvictor.get().hasStalledWrites();
    return isCurrent && (isUrgent() || !diskPressure.isFull() || isNeeded);
  }

  private boolean isUrgent() {
    return requestOffset > catalog.getBase(BucketRange.ALL).getStartOffset()
        || diskPressure.needsCheckpoint();
  }

  /** On full disks, checkpoints repeat until nothing is left to free. */
  private boolean needsTables(LogPoint now) {
    if (!catalog.isComplete()) {
      return false;
    }
    Checkpoint newest = catalog.getNewestTables();
    long grownBytes = now.logBytes() - newest.getStart().logBytes();
    boolean hasGrown = grownBytes > 0;
    return requestOffset > newest.getStartOffset()
        || catalog.hasRevision() // A new standby needs every file of the newest generation.
        || (diskPressure.needsCheckpoint() && (hasGrown || !newest.manifest().isFull()))
        || (hasGrown && countTableAge(now) >= 1)
        || currentEvictor.get().needsCheckpoint(grownBytes);
  }

  private void checkTables(LogPoint now, boolean canWrite) {
    boolean isDue = needsTables(now);
    if (isDue) {
      markGeneration(catalog.getGeneration() + 1, now);
    }
    tablesDuePoint = isDue && canWrite ? Objects.requireNonNullElse(tablesDuePoint, now) : null;
    double dueIntervals = tablesDuePoint == null ? 0 : pace.countIntervals(tablesDuePoint, now);
    // Other checkpoints may be full or due only here, and small disks have no space to waste.
    boolean isEarly =
        dueIntervals >= EARLY_SLICE_INTERVALS
            && countTableAge(now) >= 1
            && hasPace()
            && !isLimitedByDisks();
    sliceRound =
        isEarly
            ? new Round(catalog.getGeneration() + 1, 0)
            : catalog.selectRound(buckets, start -> needsRevision(now.logBytes() - start));
    // The readers before this one may have more memory, and so no reason to write the tables.
    long tableBytes =
        currentEvictor.get().isUrgent() ? 0 : currentState.get().replayer().getRowBytes();
    boolean isLate = dueIntervals >= shares.getTableShare().countAwaitedReaders();
    long timeoutNanos =
        settings.takeoverDelayNanos()
            + tableBytes * (isLate ? LATE_NANOS_PER_BYTE : TAKEOVER_NANOS_PER_BYTE);
    if (shares.getTableShare().updateTurn(tablesDuePoint != null, timeoutNanos)
        && writers.stream().noneMatch(writer -> writer.getPlan().holdsTables())) {
      startTables(shares.getTableShare(), now);
    }
  }

  private boolean needsRevision(long grownBytes) {
    return getClusterVersion() >= FileManifest.REVISION_VERSION
        && !diskPressure.isFull()
        && currentEvictor.get().needsCheckpoint(grownBytes);
  }

  /** Returns whether the due slices precede the manifest of their tables. */
  private boolean hasEarlySlices() {
    return sliceRound.generation() > catalog.getGeneration();
  }

  /** Rule 14: a restore replays no part from before the start of the tables. */
  private void startTables(Share share, LogPoint now) {
    CheckpointedState state = currentState.get();
    if (!state.replayer().hasParts()) {
      Checkpoint previous = catalog.getNewestTables();
      boolean isFull = requestOffset > previous.getStartOffset() || diskPressure.needsCheckpoint();
      // The log before a full checkpoint is trimmed at once, and its values must be erased.
      long firstVerdictOffset = 1 + (isFull ? now.offset() : previous.getStartOffset());
      var plan =
          new FileManifest(
              now.createHeader(BucketRange.NONE), catalog.getGeneration() + 1, isFull, List.of());
      addWriter(share, plan, new TableCopy(state, firstVerdictOffset));
    } else if (discards.getPendingCount() == 0) {
      discards.startAppend(BatchEntry.encodePartDiscard(), (_, _) -> {});
    }
  }

  /** A reader writes its own share first. It takes over another from the opposite end. */
  private void checkSlices(LogPoint now, boolean canWrite) {
    dueBytes = 0;
    for (Share share : shares.listSliceShares()) {
      share.hasSlowOwner &= !diskPressure.isFull(); // Those have no space for a duplicate.
      // No manifest shows the progress of another reader's early slices.
      List<CheckpointCatalog.Source> sources =
          canWrite && (!hasEarlySlices() || share.countAwaitedReaders() == 0)
              ? catalog.listDueSources(share.buckets, sliceRound)
              : List.of();
      long shareDueBytes = estimateBytes(sources.stream().map(CheckpointCatalog.Source::buckets));
      if (!sources.isEmpty() && share.countAwaitedReaders() == 1 && !diskPressure.isFull()) {
        share.hasSlowOwner = isOwnerSlow(share, shareDueBytes, now);
      }
      // The owner is not down if it keeps the same pace as this reader.
      boolean isWaiting = share.countAwaitedReaders() > 0 && !share.isTakenOver && dueBytes > 0;
      if (!share.updateTurn(!sources.isEmpty(), settings.takeoverDelayNanos()) || isWaiting) {
        share.isTakenOver = false;
        continue;
      }
      dueBytes += 1 + shareDueBytes;
      if (canAddWriter()) {
        startNextSlice(share, now);
      }
    }
    if (hasEarlySlices()) {
      dueBytes -=
          estimateBytes(
              writers.stream()
                  .filter(writer -> writer.getPhase() != Phase.COPYING)
                  .map(CheckpointWriter::getBuckets));
    }
  }

  private long estimateBytes(Stream<BucketRange> ranges) {
    return ranges.mapToLong(currentState.get()::estimateRecordBytes).sum();
  }

  /** It must also have more slices left than it may be writing. It may have more memory. */
  private boolean isOwnerSlow(Share share, long shareDueBytes, LogPoint now) {
    long shareBytes = currentState.get().estimateRecordBytes(share.buckets);
    double remainingIntervals = countRemainingIntervals(now);
    double pacedBytes =
        remainingIntervals > 0
            ? shareBytes * remainingIntervals / countRemainingIntervals(slicesDuePoint)
            : 0;
    double maxDueBytes = Math.max(currentEvictor.get().isUrgent() ? 0 : pacedBytes, dueBytes);
    return shareDueBytes > maxDueBytes + MAX_SHARE_LAG * shareBytes
        && share.hasWaited(Timing.RETRY_INTERVAL_NANOS) // Early slices may be about to appear.
        && createPlanner().listSlices(share.buckets, /* postponesRewrites= */ false).size()
            > MAX_WRITER_COUNT;
  }

  private SlicePlanner createPlanner() {
    return new SlicePlanner(
        settings,
        catalog,
        sliceRound,
        currentState.get(),
        buckets,
        currentEvictor.get().getMaxSliceBytes(),
        isLimitedByDisks(),
        diskPressure.isFull());
  }

  /** Only a complete checkpoint frees an abandoned upload, so full disks risk one at a time. */
  private boolean canAddWriter() {
    if (diskPressure.isFull() || currentEvictor.get().hasStalledWrites()) {
      return writers.isEmpty(); // Each slice of stalled writes adds to the memory.
    }
    return writers.stream().noneMatch(writer -> writer.getPhase() == Phase.COPYING)
        && (writers.size() < MAX_WRITER_COUNT
            || writers.stream().mapToLong(CheckpointWriter::getFileBytes).sum()
                < (hasEarlySlices() ? MAX_WRITER_COUNT - 1 : 1)
                    * createPlanner().getMaxSliceBytes());
  }

  /** A rewrite takes five times as long as a delta, so a reader limits those of a round. */
  private void startNextSlice(Share share, LogPoint now) {
    rewrittenBytes = rewriteRound.equals(sliceRound) ? rewrittenBytes : 0;
    rewriteRound = sliceRound;
    boolean postponesRewrites =
        share.hasActivePredecessor()
            || rewrittenBytes
                > MAX_REWRITTEN_SHARE * currentState.get().estimateRecordBytes(buckets);
    List<Slice> slices = createPlanner().listSlices(share.buckets, postponesRewrites);
    (share.rank % 2 == 0 ? slices : slices.reversed())
        .stream()
            .filter(slice ->
                writers.stream().noneMatch(each -> each.getBuckets().overlaps(slice.buckets())))
            .findFirst()
            .ifPresent(slice -> startSlice(share, slice, now));
  }

  private void startSlice(Share share, Slice slice, LogPoint now) {
    if (slice.baseLayers().isEmpty()) {
      rewrittenBytes += currentState.get().estimateRecordBytes(slice.buckets());
    }
    var plan =
        new FileManifest(
            now.createHeader(slice.buckets()),
            sliceRound.generation(),
            /* isFull= */ false,
            slice.baseLayers(),
            sliceRound.revision());
    addWriter(
        share,
        plan,
        new SliceCopy(
            currentState.get(),
            currentEvictor.get(),
            slice.buckets(),
            slice.baseSnapshot(),
            Position.getSnapshotAt(now.offset())));
  }

  private void addWriter(Share share, FileManifest plan, FileCopy copy) {
    if (writers.isEmpty()) {
      credit.skipTo(environment.getNanoTime(), getAppliedPoint());
    }
    LongConsumer onProgress =
        visitedBytes -> {
          credit.spendBytes(visitedBytes);
          stepTimer.arm(0);
        };
    int version = getClusterVersion();
    var writer =
        new CheckpointWriter(environment, compressor, settings, plan, copy, version, onProgress);
    if (plan.holdsTables() || !hasEarlySlices()) {
      writer.allowManifest();
    }
    writers.add(writer);
    startCounter.increment();
    takeoverCounter.add(share.isOwn() ? 0 : 1);
    stepTimer.arm(0);
  }

  private void removeWriter(CheckpointWriter writer) {
    writer.close();
    writers.remove(writer);
    stepTimer.arm(0);
  }

  private void runStep() {
    if (writers.isEmpty()) {
      return;
    }
    boolean isPaced = addCredit();
    for (CheckpointWriter writer : writers) {
      if (writer.getPhase() != Phase.COPYING) {
        continue;
      }
      if ((credit.getBytes() < 0 && !writer.getPlan().holdsTables())
          || !writer.continueCopy(isPaced ? credit.getBytes() : Double.POSITIVE_INFINITY)) {
        stepTimer.arm(Timing.STEP_DELAY_NANOS);
      }
    }
    // A second audit would end the first before its replies have arrived.
    if (writers.stream().noneMatch(writer -> writer.getPhase() == Phase.AUDITING)) {
      startAudit(writers.stream().filter(writer -> writer.getPhase() == Phase.COPIED).toList());
    }
  }

  /**
   * Spreads the due records over the log that remains until the checkpoint's deadline. Returns
   * false if the checkpoint has no pace.
   */
  private boolean addCredit() {
    long nowNanos = environment.getNanoTime();
    LogPoint now = getAppliedPoint();
    double remainingIntervals = countRemainingIntervals(now);
    boolean isPaced = remainingIntervals > 0 && hasPace();
    if (isPaced) {
      double intervals = pace.countIntervals(credit.getPoint(), now);
      credit.addBytes(nowNanos, dueBytes * intervals / remainingIntervals);
    } else {
      credit.clearBytes();
    }
    credit.skipTo(nowNanos, now);
    return isPaced;
  }

  private boolean hasPace() {
    return !isUrgent()
        && !currentEvictor.get().isUrgent()
        && diskPressure.getSlowdownPercent() == 0;
  }

  /** A checkpoint that started late has less time, because the log behind its base counts. */
  private double countRemainingIntervals(LogPoint point) {
    double dueIntervals = pace.countIntervals(catalog.getBase(buckets).getStart(), point) - 1;
    double usedIntervals =
        hasEarlySlices()
            ? dueIntervals + EARLY_UPLOAD_INTERVALS
            : Math.max(dueIntervals, countTableAge(point));
    return CheckpointPace.DEADLINE_INTERVALS - usedIntervals;
  }

  /** Returns the intervals since the start of the newest tables. */
  private double countTableAge(LogPoint point) {
    return pace.countIntervals(catalog.getNewestTables().getStart(), point);
  }

  /** Digests are cumulative, so those after the last copy cover a whole file. */
  private void startAudit(List<CheckpointWriter> copiedWriters) {
    if (!copiedWriters.stream().allMatch(writer -> writer.getCopy().matchesDigest())) {
      auditor.reportCorruptRecords();
      return;
    }
    for (CheckpointWriter writer : copiedWriters) {
      if (writer.getCopy().lacksTombstones()) {
        abandonCounter.increment();
        removeWriter(writer);
      } else {
        writer.recordAuditStart();
      }
    }
    if (!copiedWriters.isEmpty()) {
      auditor.requestAudit(() -> {
        copiedWriters.forEach(writer -> writtenBytesCounter.add(writer.publishFile(publisher)));
        stepTimer.arm(0);
      });
    }
  }

  private int getClusterVersion() {
    return context.layouts().getLayout().clusterVersion();
  }

  private LogPoint getAppliedPoint() {
    return new LogPoint(tailer.getNextOffset() - 1, currentState.get().replayer().getLogBytes());
  }
}
