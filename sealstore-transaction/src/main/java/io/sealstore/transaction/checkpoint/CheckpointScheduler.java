package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.FilePublisher;
import io.sealstore.log.client.LogAppender;
import io.sealstore.log.client.LogTailer;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;
import io.sealstore.transaction.checkpoint.CheckpointWriter.Phase;
import io.sealstore.transaction.checkpoint.SlicePlanner.Slice;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.store.ChangeCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Decides which file this reader writes next. When a checkpoint is due, one reader writes the
 * tables, which are the same on every shard. Then the replicas of each shard divide its slices. A
 * request or full disks remove the pace, and make the checkpoint a full one.
 */
final class CheckpointScheduler {
  /** A replica that lags by more offsets would write a file that is already old. */
  private static final int MAX_LAG = 4096;

  /** One is copied while the others are audited and uploaded. Small files do not count. */
  private static final int MAX_WRITER_COUNT = 3;

  /** A takeover waits longer by the time to write and upload the tables at 20 MB/s. */
  private static final long TAKEOVER_NANOS_PER_BYTE = 50;

  /** Or at 100 MB/s, once the log has grown by {@link #LATE_TABLES_INTERVALS} meanwhile. */
  private static final long LATE_TAKEOVER_NANOS_PER_BYTE = 10;

  private static final double LATE_TABLES_INTERVALS = 0.5;

  /** A replica is slow if it is behind the pace and this reader by this part of its share. */
  private static final double MAX_SHARE_LAG = 0.25;

  /** Bounds the burst after a stall. */
  private static final int MAX_CREDIT_STEPS = 16;

  /** The buckets that one replica normally writes, or none for the tables. */
  private static final class Share {
    final BucketRange buckets;

    /** The readers that come before this one. */
    List<String> predecessorIds;

    final int rank;

    /** Since when a file has been due without a manifest of another reader. */
    long dueNanos;

    boolean isTakenOver;

    /** Whether this reader writes slices without a wait, until the next tables. */
    boolean hasSlowOwner;

    Share(BucketRange buckets, List<Topology.Node> predecessors, long nowNanos) {
      this.buckets = buckets;
      this.predecessorIds = predecessors.stream().map(Topology.Node::id).toList();
      this.rank = predecessors.size();
      this.dueNanos = nowNanos;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final CheckpointSettings settings;
  private final BucketRange buckets;
  private final CheckpointCatalog catalog;
  private final LogTailer tailer;
  private final DiskPressureTracker diskPressure;
  private final StateAuditor auditor;
  private final Supplier<CheckpointedState> currentState;
  private final Supplier<Evictor> currentEvictor;
  private final Worker compressor;
  private final LogAppender appender;
  private final FilePublisher publisher;
  private final ConfirmingAppender discards;
  private final OnDemandTimer stepTimer;
  private final Metrics.Counter startCounter;
  private final Metrics.Counter takeoverCounter;
  private final Metrics.Counter abandonCounter;
  private final Metrics.Counter writtenBytesCounter;
  private final List<CheckpointWriter> writers = new ArrayList<>();

  /** That of the tables, and then those of the shard by rank. */
  private final List<Share> shares = new ArrayList<>();

  private CheckpointPace pace;
  private long checkpointBytes;
  private long requestOffset;
  private long replayBytes;

  /** The last point at which no tables were due. */
  private LogPoint tablesDuePoint = new LogPoint(0, 0);

  /** That of the newest tables' manifest. */
  private LogPoint slicesDuePoint = new LogPoint(0, 0);

  /** The records that this reader has yet to examine for the current checkpoint. */
  private double dueBytes;

  private double creditBytes;
  private long creditedNanos;
  private LogPoint creditedPoint = new LogPoint(0, 0);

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
    this.compressor = compressor;
    this.currentState = currentState;
    this.currentEvictor = currentEvictor;
    this.appender = new LogAppender(context);
    this.publisher = new FilePublisher(context, appender);
    this.discards = new ConfirmingAppender(appender);
    this.stepTimer = new OnDemandTimer(environment, this::runStep);
    this.pace = createPace(/* hasEvictedRecords= */ false);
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
    createShares();
    context.topologies().addListener(this::createShares);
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
      creditBytes = 0; // What a late checkpoint has left would start the next one with a burst.
      shares.forEach(share -> share.hasSlowOwner = false);
      slicesDuePoint = getAppliedPoint();
      reorderTableWriters(isOwn, hasLost);
      // Every slice of this generation starts later, and is the base of the next one's.
      ChangeCursor.addMark(currentState.get().store(), Position.getSnapshotAt(offset));
    }
    for (Share share : shares) {
      if (manifest.holdsTables() || (!isOwn && share.buckets.overlaps(covered))) {
        share.dueNanos = environment.getNanoTime();
        share.isTakenOver = false;
      }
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
                currentEvictor.get().computeSlowdownPercent());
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
  }

  /**
   * The reader that wrote the last tables comes first for the next, so a slow reader delays only
   * one checkpoint. The first reader waits for the second after it has lost to another writer.
   */
  private void reorderTableWriters(boolean isOwn, boolean hasLost) {
    Share share = shares.getFirst();
    List<String> readerIds = listReaders().stream().map(Topology.Node::id).toList();
    if (isOwn) {
      share.predecessorIds = List.of();
    } else if (share.rank > 0) {
      share.predecessorIds = readerIds.subList(0, share.rank);
    } else if (hasLost) {
      share.predecessorIds = readerIds.stream().skip(1).limit(1).toList();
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
    // If no checkpoint would end a full disk, its remaining space is left to deletes.
    return isCurrent && (isUrgent() || !diskPressure.isFull());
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
        || (diskPressure.needsCheckpoint() && (hasGrown || !newest.manifest().isFull()))
        || (hasGrown && pace.countIntervals(newest.getStart(), now) >= 1)
        || (hasGrown && currentEvictor.get().needsCheckpoint(grownBytes));
  }

  private void checkTables(LogPoint now, boolean canWrite) {
    Share share = shares.getFirst();
    boolean isDue = canWrite && needsTables(now);
    if (!isDue) {
      tablesDuePoint = now;
    }
    // The readers before this one may have more memory, and so no reason to write the tables.
    long tableBytes =
        currentEvictor.get().isUrgent() ? 0 : currentState.get().replayer().getRowBytes();
    boolean isLate = pace.countIntervals(tablesDuePoint, now) >= LATE_TABLES_INTERVALS;
    long writeNanos =
        tableBytes * (isLate ? LATE_TAKEOVER_NANOS_PER_BYTE : TAKEOVER_NANOS_PER_BYTE);
    if (updateTurn(share, isDue, writeNanos) && writers.isEmpty()) {
      startTables(share, now);
    }
  }

  /** Returns whether this reader should write the next file of {@code share}. */
  private boolean updateTurn(Share share, boolean isDue, long writeNanos) {
    long nowNanos = environment.getNanoTime();
    if (!isDue) {
      share.dueNanos = nowNanos;
    }
    long delayNanos =
        countAwaitedPredecessors(share) * (settings.takeoverDelayNanos() + writeNanos);
    share.isTakenOver = isDue && (share.isTakenOver || nowNanos - share.dueNanos >= delayNanos);
    return share.isTakenOver;
  }

  /** Two writers may duplicate a file, for which full disks have no space. */
  private long countAwaitedPredecessors(Share share) {
    return share.hasSlowOwner && !diskPressure.isFull() ? 0 : countActivePredecessors(share);
  }

  /** Waiting for a reader that cannot write would lengthen the log that it has to replay. */
  private long countActivePredecessors(Share share) {
    return share.predecessorIds.stream().filter(nodeId -> !auditor.isSilent(nodeId)).count();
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
              createHeader(BucketRange.NONE, now), catalog.getGeneration() + 1, isFull, List.of());
      addWriter(share, plan, new TableCopy(state, firstVerdictOffset));
    } else if (discards.getPendingCount() == 0) {
      discards.startAppend(BatchEntry.encodePartDiscard(), (_, _) -> {});
    }
  }

  /** A reader writes its own share first. It takes over another from the opposite end. */
  private void checkSlices(LogPoint now, boolean canWrite) {
    dueBytes = 0;
    for (Share share : shares.subList(1, shares.size())) {
      List<CheckpointCatalog.Source> sources =
          canWrite ? catalog.listDueSources(share.buckets) : List.of();
      long shareDueBytes =
          sources.stream()
              .mapToLong(source -> currentState.get().estimateRecordBytes(source.buckets()))
              .sum();
      if (!sources.isEmpty() && countAwaitedPredecessors(share) == 1) {
        share.hasSlowOwner = isOwnerSlow(share, shareDueBytes, now);
      }
      // The owner is not down if it keeps the same pace as this reader.
      boolean isWaiting = countAwaitedPredecessors(share) > 0 && !share.isTakenOver && dueBytes > 0;
      if (!updateTurn(share, !sources.isEmpty(), /* writeNanos= */ 0) || isWaiting) {
        share.isTakenOver = false;
        continue;
      }
      dueBytes += 1 + shareDueBytes;
      if (canAddWriter()) {
        createPlanner().listSlices(share.buckets, /* isDescending= */ share.rank % 2 == 1).stream()
            .filter(slice ->
                writers.stream().noneMatch(each -> each.getBuckets().overlaps(slice.buckets())))
            .findFirst()
            .ifPresent(slice -> startSlice(share, slice, now));
      }
    }
  }

  /** It must also have more slices left than it may be writing. */
  private boolean isOwnerSlow(Share share, long shareDueBytes, LogPoint now) {
    long shareBytes = currentState.get().estimateRecordBytes(share.buckets);
    double remainingIntervals = countRemainingIntervals(now);
    double pacedBytes =
        remainingIntervals > 0
            ? shareBytes * remainingIntervals / countRemainingIntervals(slicesDuePoint)
            : 0;
    return shareDueBytes > Math.max(pacedBytes, dueBytes) + MAX_SHARE_LAG * shareBytes
        && createPlanner().listSlices(share.buckets, /* isDescending= */ false).size()
            > MAX_WRITER_COUNT;
  }

  private SlicePlanner createPlanner() {
    return new SlicePlanner(
        settings,
        catalog,
        currentState.get(),
        buckets,
        currentEvictor.get().getMaxSliceBytes(),
        isLimitedByDisks(),
        diskPressure.isFull());
  }

  /** Only a complete checkpoint frees an abandoned upload, so full disks risk one at a time. */
  private boolean canAddWriter() {
    if (diskPressure.isFull()) {
      return writers.isEmpty();
    }
    return writers.stream().noneMatch(writer -> writer.getPhase() == Phase.COPYING)
        && (writers.size() < MAX_WRITER_COUNT
            || writers.stream().mapToLong(CheckpointWriter::getFileBytes).sum()
                < createPlanner().getMaxSliceBytes());
  }

  private void startSlice(Share share, Slice slice, LogPoint now) {
    var plan =
        new FileManifest(
            createHeader(slice.buckets(), now),
            catalog.getGeneration(),
            /* isFull= */ false,
            slice.baseLayers());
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

  private static ManifestHeader createHeader(BucketRange range, LogPoint start) {
    return new ManifestHeader(range, start.offset(), start.logBytes(), /* sizeBytes= */ 0);
  }

  private void addWriter(Share share, FileManifest plan, FileCopy copy) {
    if (writers.isEmpty()) {
      creditedNanos = environment.getNanoTime();
      creditedPoint = getAppliedPoint();
    }
    LongConsumer onProgress =
        visitedBytes -> {
          creditBytes -= visitedBytes;
          stepTimer.arm(0);
        };
    int version = context.layouts().getLayout().clusterVersion();
    writers.add(new CheckpointWriter(compressor, settings, plan, copy, version, onProgress));
    startCounter.increment();
    takeoverCounter.add(share.rank > 0 ? 1 : 0);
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
      int maxStepCount =
          isPaced ? 1 + (int) (creditBytes / settings.stepBytes()) : Integer.MAX_VALUE;
      if ((creditBytes < 0 && !writer.getPlan().holdsTables())
          || !writer.continueCopy(maxStepCount)) {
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
    boolean isAwaited = currentEvictor.get().isUrgent() || diskPressure.getSlowdownPercent() > 0;
    boolean isPaced = remainingIntervals > 0 && !isUrgent() && !isAwaited;
    if (!isPaced) {
      creditBytes = 0;
    } else {
      double idleBytes = (nowNanos - creditedNanos) / 1e9 * settings.minBytesPerSecond();
      double pacedBytes = dueBytes * pace.countIntervals(creditedPoint, now) / remainingIntervals;
      creditBytes =
          Math.min(
              creditBytes + Math.max(idleBytes, pacedBytes),
              (double) MAX_CREDIT_STEPS * settings.stepBytes());
    }
    creditedNanos = nowNanos;
    creditedPoint = now;
    return isPaced;
  }

  private double countRemainingIntervals(LogPoint point) {
    return CheckpointPace.DEADLINE_INTERVALS
        - pace.countIntervals(catalog.getNewestTables().getStart(), point);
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

  private LogPoint getAppliedPoint() {
    return new LogPoint(tailer.getNextOffset() - 1, currentState.get().replayer().getLogBytes());
  }

  /**
   * The replicas of a shard audit each other, so the second reader knows if the first is silent.
   */
  private List<Topology.Node> listReaders() {
    return context.getTopology().getNodes(Role.READER).stream()
        .sorted(Comparator.comparingInt(Topology.Node::shard))
        .toList();
  }

  private void createShares() {
    shares.clear();
    long nowNanos = environment.getNanoTime();
    List<Topology.Node> readers = listReaders();
    Topology.Node self = context.getTopology().getNode(environment.getSelf().nodeId());
    shares.add(new Share(BucketRange.NONE, readers.subList(0, readers.indexOf(self)), nowNanos));
    List<Topology.Node> replicas =
        readers.stream().filter(node -> node.shard() == self.shard()).toList();
    for (int rank = 0; rank < replicas.size(); rank++) {
      int index = Math.floorMod(replicas.indexOf(self) - rank, replicas.size());
      int from = buckets.from() + index * buckets.getBucketCount() / replicas.size();
      int to = buckets.from() + (index + 1) * buckets.getBucketCount() / replicas.size();
      List<Topology.Node> order = new ArrayList<>(replicas);
      Collections.rotate(order, -index);
      shares.add(new Share(new BucketRange(from, to), order.subList(0, rank), nowNanos));
    }
  }
}
