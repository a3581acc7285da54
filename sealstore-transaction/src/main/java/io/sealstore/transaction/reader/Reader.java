package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.ReaderMessage.PollReader;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.protocol.message.ReaderMessage.RenewSnapshot;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transaction.checkpoint.CheckpointEntries;
import io.sealstore.transaction.checkpoint.CheckpointedState;
import io.sealstore.transaction.checkpoint.Checkpoints;
import io.sealstore.transaction.checkpoint.PartitionsInUse;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.PartialStore;
import io.sealstore.transaction.store.RecordStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reader role: replays the released log into the records of one shard, sends verdicts to the
 * gateways and serves snapshot reads.
 *
 * <p>The event loop replays, and the store's worker applies the writes and runs cheap reads. Reads
 * run only between entries, and an exception during replay ends the incarnation, so no reply
 * reflects part of an entry (rule 8).
 */
public final class Reader {
  private static final Logger LOG = LoggerFactory.getLogger(Reader.class);

  private final NodeContext context;
  private final Environment environment;
  private final ReaderSettings settings;
  private final Shard shard;
  private final Worker storeWorker;

  private final LagMonitor lagMonitor;
  private final ReadService reads;
  private final InspectionService inspections;
  private final VerdictPublisher verdicts;
  private final VerdictService verdictService;
  private final NamedFeeds feeds;
  private final ReleaseTracker releases;
  private final LogTailer tailer;
  private final Checkpoints checkpoints;
  private final ShardLoader loader;

  private final PurgeScheduler purges;
  private final MemoryReclaimer memory;
  private final MemoryGuard memoryGuard;
  private final DigestAuditor auditor;
  private final LogTimeService timeService;
  private ShardState state;
  private boolean isServing;
  private long purgeLagMillis;
  private long restoreStartNanos;

  public Reader(NodeContext context, ReaderSettings settings) {
    this.context = context;
    this.environment = context.environment();
    this.settings = settings;
    this.shard = Shard.of(context);
    context.health().readerBuckets = shard.buckets();
    this.storeWorker = environment.createWorker("store");
    this.state = createEmptyState();
    var retention = new SnapshotRetention(settings.snapshotRetentionNanos());
    this.lagMonitor = new LagMonitor(environment);
    this.purges = new PurgeScheduler(context, shard);
    this.reads =
        new ReadService(
            environment,
            settings,
            shard,
            retention,
            this::getCheckpoints,
            position -> context.layouts().getLayout().getReplication().history().isLost(position));
    this.inspections = new InspectionService(environment, () -> state);
    this.verdicts = new VerdictPublisher(environment);
    this.auditor = new DigestAuditor(context, () -> state, () -> reloadState(Layout.FIRST_OFFSET));
    environment.addFlushHandler(FlushStage.READ_REPLIES, this::answerRequests);
    this.releases = new ReleaseTracker(context, /* isContinuous= */ true);
    var tags = new TagRange(shard.buckets().from(), shard.buckets().to());
    var fetcher = new EntryFetcher(context);
    this.verdictService = new VerdictService(environment, releases, fetcher, () -> state);
    this.feeds = new NamedFeeds(context, settings.checkpoints(), () -> state);
    new LogInspectionService(environment, releases, fetcher, () -> state);
    this.timeService = new LogTimeService(context, () -> state);
    var listener = new LogListener();
    this.tailer = new LogTailer(context, releases, fetcher, tags, listener);
    this.checkpoints =
        new Checkpoints(
            context,
            settings.checkpoints(),
            settings.getEviction(),
            shard.buckets(),
            releases,
            fetcher,
            tailer,
            auditor,
            listener);
    this.loader = new ShardLoader(environment, settings, tailer, () -> state);
    addMessageHandlers(retention);
    this.memory =
        new MemoryReclaimer(
            environment,
            settings,
            retention,
            () -> state,
            () -> isServing,
            checkpoints::canFreeMemory);
    this.memoryGuard =
        new MemoryGuard(
            environment,
            settings.store().maxMemoryBytes(),
            () -> state,
            releases::getTrimOffset,
            listener);
    environment.addShutdownHandler(() -> state.close());
    registerGauges(environment.getMetrics());
    loadState(Layout.FIRST_OFFSET);
  }

  Shard getShard() {
    return shard;
  }

  ShardState getState() {
    return state;
  }

  private void addMessageHandlers(SnapshotRetention retention) {
    environment.addMessageHandler(PollReader.class, (gateway, _) -> handlePoll(gateway));
    environment.addMessageHandler(
        RenewSnapshot.class, (_, renewal) -> retention.renewSnapshot(renewal.snapshot()));
  }

  private Checkpoints getCheckpoints() {
    return checkpoints;
  }

  private record Expiries(long dueMillis, long tableGroups) {}

  /** A stopping reader still answers what is in flight, while the gateways turn to others. */
  private void handlePoll(Peer gateway) {
    purges.recordPoll(gateway);
    long snapshot = state.getAppliedSnapshot();
    boolean isAvailable = isServing && !context.health().isStopping;
    long logTimeMillis = state.getReplayer().getLogTime().millis();
    long pinAgeMillis = state.getReplayer().getLogTime().getPinAgeMillis();
    boolean isFenced = state.getReplayer().isFenced(); // A gateway could not read then.
    boolean isLoaded = state.isLoaded();
    // A record that is not loaded may have any expiry time.
    long purgeDueMillis =
        isLoaded ? Math.min(purges.findDueMillis(), state.getColdPartitions().findDueMillis()) : 0;
    memory.measureStore();
    RecordStore store = state.getStore();
    store.submitQuery(
        /* recordCount= */ 0,
        () ->
            new Expiries(
                Math.min(purgeDueMillis, store.findDueMillis()),
                isFenced ? 0 : store.computeExpiringTableGroups()),
        expiries -> {
          // A round of purges may have taken records from the store meanwhile.
          long dueMillis = Math.min(expiries.dueMillis(), purges.findDueMillis());
          purgeLagMillis = isLoaded ? Math.max(0, logTimeMillis - dueMillis) : 0;
          gateway.send(
              new ReaderProgress(
                  snapshot,
                  isAvailable,
                  memory.isMemoryFull(),
                  shard.buckets(),
                  logTimeMillis,
                  dueMillis,
                  /* isLoading= */ !isLoaded,
                  state.hasServed() ? checkpoints.computeSlowdownPercent() : 0,
                  pinAgeMillis,
                  expiries.tableGroups()));
        });
  }

  private ShardState createEmptyState() {
    var replayer = new Replayer(settings.replayFormat(), shard.buckets(), environment.getMetrics());
    return new ShardState(settings, shard.buckets(), replayer, storeWorker);
  }

  /** Discards everything that was derived from the log and derives it again. */
  private void reloadState(long trimOffset) {
    discardState();
    loadState(trimOffset);
  }

  private void discardState() {
    state.getStore().flushWrites();
    state.getStore().deliverResults();
    tailer.stop();

    checkpoints.releaseState();
    purges.discardPurges();
    state.close();
    state = createEmptyState();
    isServing = false;
    lagMonitor.clearMeasurements();
  }

  private void loadState(long trimOffset) {
    restoreStartNanos = environment.getNanoTime();
    checkpoints.startRestore(
        trimOffset,
        new CheckpointedState(
            state.getReplayer(),
            state.getStore(),
            state.getColdPartitions(),
            feeds.createRetention()));
  }

  /** The phases overlap, so each one counts from the start of the restore. */
  private void logPhase(String phase) {
    LOG.info(
        "Finished phase={} after elapsedMillis={} with appliedOffset={} logBytes={} recordCount={}",
        phase,
        NANOSECONDS.toMillis(environment.getNanoTime() - restoreStartNanos),
        state.getAppliedOffset(),
        // A worker imports the tables until the first offset is applied.
        state.getAppliedOffset() == 0 ? 0 : state.getReplayer().getLogBytes(),
        state.getStore().getRecordCount());
  }

  private void answerRequests() {
    long appliedOffset = state.getAppliedOffset();
    isServing =
        releases.hasReceivedRelease()
            && state.isReadable()
            && appliedOffset + 1 >= releases.getTrimOffset()
            && lagMonitor.updateLag(appliedOffset + 1, releases.getEndOffset());
    timeService.recordAppliedOffset(appliedOffset);
    context.health().appliedOffset = appliedOffset;
    context.health().logTimeMillis = state.getReplayer().getLogTime().millis();
    context.health().isReaderServing = isServing;
    context.health().hasIncompleteRestore = isServing && state.getReplayer().isFenced();
    if (isServing) {
      if (!state.hasServed()) {
        logPhase("replay");
      }
      state.recordServing();
      reads.answerRequests(state);
      if (canPurge()) {
        purges.continuePurges(state);
      }
    } else {
      reads.refuseRequests();
    }
    state.getStore().completeOperations();
    context.health().isMemoryFull = memory.isMemoryFull() || memoryGuard.isStopped();
    if (state.isCorrupt()) {
      auditor.reportCorruptRecords();
    }
    checkpoints.continueLoading();
    inspections.answerRequests();
    verdictService.answerRequests();
  }

  /** In a load, a deferred write may have renewed a record that looks due, without a conflict. */
  private boolean canPurge() {
    return isServing
        && context.isPrimary()
        && state.isLoaded()
        && !state.getReplayer().isFenced()
        && !state.isCorrupt();
  }

  private void registerGauges(Metrics metrics) {
    metrics.setGauge(
        "reader_applied_offset", "Last applied offset", () -> state.getAppliedOffset());
    metrics.setGauge(
        "reader_lag_offsets",
        "Released offsets not yet applied",
        () ->
            Math.max(
                tailer.getLag(), context.health().missedWatermark - state.getAppliedOffset() - 1));
    metrics.setGauge(
        "reader_loading",
        "1 while the reader loads its records from a checkpoint",
        () -> state.isLoaded() ? 0 : 1);
    metrics.setGauge("reader_serving", "1 if the reader answers reads", () -> isServing ? 1 : 0);
    metrics.setGauge(
        "reader_read_steps",
        "Work of all reads since the last restore, in steps of about 50 ns",
        () -> state.getStore().getReadCost().getStepCount());
    metrics.setGauge(
        "reader_records",
        "Stored records, including expired ones that await their purge",
        () -> state.getStore().getRecordCount());
    metrics.setGauge(
        "reader_data_bytes",
        "Size of the stored keys and values",
        () -> state.getStore().getDataBytes());
    metrics.setGauge(
        "reader_undo_bytes",
        "Size of the overwritten versions",
        () -> state.getStore().getUndoBytes());
    metrics.setGauge(
        "reader_memory_bytes",
        "Native memory of the record store",
        () -> state.getStore().getMemoryBytes());
    metrics.setGauge(
        "reader_used_bytes",
        "Size of the records, tombstones and indexes, and of free blocks that await compaction",
        () ->
            state.getStore().getUsedBytes()
                + state.getColdPartitions().getSizeBytes()
                + state.getDeferredBytes());
    metrics.setGauge(
        "reader_evicted_partitions",
        "Partitions that only the checkpoint files hold",
        () -> state.getColdPartitions().getPartitionCount());
    metrics.setGauge(
        "reader_memory_limit_bytes",
        "Value of reader_used_bytes above which commits wait for eviction",
        settings::memoryLimitBytes);
    metrics.setGauge(
        "reader_counter_limit_bytes",
        "Value of replay_counter_bytes above which puts and new counters are refused",
        settings::counterLimitBytes);
    metrics.setGauge(
        "reader_expiring_records",
        "Records in memory that have an expiry time",
        () -> state.getStore().getExpiringRecordCount());
    metrics.setGauge(
        "reader_purge_lag_millis",
        "Log time for which the oldest expired record has awaited its purge",
        () -> purgeLagMillis);
  }

  private final class LogListener
      implements LogTailer.Listener, Checkpoints.Listener, MemoryGuard.Listener {

    @Override
    public void discardState() {
      Reader.this.discardState();
    }

    @Override
    public void loadState(long trimOffset) {
      Reader.this.loadState(trimOffset);
    }

    @Override
    public void handleEntry(long epoch, long offset, byte[] entry) {
      EntryKind kind = EntryKind.of(entry);
      if (kind.isBatch()) {
        state.applyBatch(offset, entry);
        verdicts.publishVerdicts(state.getReplayer(), offset);
      } else {
        state.skipOffset(offset);
      }
      if (kind == EntryKind.PAYLOAD_PART || kind == EntryKind.CHECKPOINT_CHUNK) {
        state.getHistory().addBulkOffset(offset);
      } else if (kind == EntryKind.CHECKPOINT_REQUEST
          && CheckpointEntries.isRequestInEffect(entry, state.getReplayer())) {
        feeds.handleCheckpointRequest(offset);
      }
      if (kind == EntryKind.VERDICT_ARCHIVE) {
        feeds.handleEntry(epoch, offset, entry);
      } else if (kind != EntryKind.BATCH) {
        checkpoints.handleEntry(epoch, offset, entry);
        timeService.handleEntry(epoch, offset);
      }
    }

    @Override
    public void handleNoOp(long offset) {
      state.skipOffset(offset);
    }

    @Override
    public void handleGap(long lastOffset) {
      state.skipGap(lastOffset, context.layouts().getLayout().getReplication().history());
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      LOG.info(
          "Restoring from a checkpoint at appliedOffset={} with trimOffset={}",
          state.getAppliedOffset(),
          trimOffset);
      reloadState(trimOffset);
    }

    @Override
    public void handleRestored(long appliedOffset, long firstServedOffset) {
      state.finishRestore(appliedOffset, firstServedOffset);
      logPhase("tables");
      tailer.start(appliedOffset + 1);
    }

    @Override
    public PartialStore startLoading() {
      logPhase("search");
      return state.startLoading();
    }

    @Override
    public void addPartitionsInUse(PartitionsInUse partitions) {
      reads.addPartitionsInUse(partitions);
    }

    @Override
    public boolean canPurge() {
      return Reader.this.canPurge();
    }

    @Override
    public void handleLoaded() {
      loader.finishLoading();
      logPhase("records");
    }
  }
}
