package io.sealstore.transaction.gateway.commit;

import static java.util.Objects.requireNonNull;

import io.sealstore.Position;
import io.sealstore.log.BatchSlots;
import io.sealstore.log.NodeContext;
import io.sealstore.log.Pacer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogAppender;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.CompletionTracker;
import io.sealstore.transaction.gateway.admission.RequestStage;
import io.sealstore.transaction.gateway.read.BarrierClock;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transaction.gateway.read.ReaderPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/** Appends the commits of many clients as one entry, and answers each with its verdict. */
public final class CommitBatcher {
  /** While the sequencer is slow, commits wait here, where they form larger batches. */
  private static final int MAX_GRANT_REQUESTS = 4;

  /** A staged batch also waits for a round of binds, and a large one for its transfer. */
  private static final int MAX_BIND_REQUESTS = 8;

  /** A checkpoint can discard the parts of one upload. After that many, the commit is not split. */
  private static final int MAX_UPLOAD_COUNT = 2;

  /** Excludes the time that a commit waits for a reader, which its client can make long. */
  public final CompletionTracker appends = new CompletionTracker();

  public final CommitBacklog backlog;

  private final Environment environment;
  private final GatewaySettings settings;
  private final ReaderPool readers;
  private final SnapshotRefresher refresher;
  private final ConflictVerifier conflictVerifier;

  private final DiskPressureTracker diskPressure;
  private final LogAppender appender;
  private final PayloadUploader uploader;
  private final Pacer pacer;
  private final BarrierClock clock;
  private final ReadBarrier barrier;
  private final Deque<PendingCommit> queue = new ArrayDeque<>();

  /** Each of these is a batch of its own. */
  private final Deque<PendingCommit> splitQueue = new ArrayDeque<>();

  private final Long2ObjectHashMap<CommitBatch> batches = new Long2ObjectHashMap<>();
  private final Counter batchCount;
  private final Counter filteredCount;
  private final Counter droppedCount;
  private final Counter discardedUploadCount;
  private final Counter uploadRefusalCount;
  private Consumer<Submission> verdictListener = _ -> {};
  private int unansweredCount;
  private long lastProgressNanos;

  public CommitBatcher(
      NodeContext context,
      GatewaySettings settings,
      ReaderPool readers,
      ReadRouter router,
      ReadBarrier barrier,
      BarrierClock clock,
      DiskPressureTracker diskPressure,
      BatchSlots slots) {
    this.environment = context.environment();
    this.settings = settings;
    this.readers = readers;
    this.refresher = new SnapshotRefresher(readers, router);
    this.conflictVerifier = new ConflictVerifier(router);
    this.diskPressure = diskPressure;
    this.appender = new LogAppender(context);
    this.uploader = new PayloadUploader(context, settings.partBytes(), diskPressure, appends);
    this.backlog = new CommitBacklog(appender, uploader, settings.maxBatchBytes());
    this.clock = clock;
    this.barrier = barrier;

    this.pacer = new Pacer(environment, settings.batchIntervalNanos(), slots);
    this.batchCount = environment.getMetrics().getCounter("gateway_batches", "Batches appended");
    this.droppedCount =
        environment
            .getMetrics()
            .getCounter(
                "gateway_dropped_commits", "Commits dropped because their clients had left");
    this.filteredCount =
        environment.getMetrics().getCounter("gateway_filtered", "Commits that the filter refused");
    this.uploadRefusalCount =
        environment
            .getMetrics()
            .getCounter("gateway_upload_refusals", "Large commits refused for overload");
    this.discardedUploadCount =
        environment
            .getMetrics()
            .getCounter(
                "gateway_discarded_uploads", "Large commits whose parts replay had discarded");
    environment.addMessageHandler(Verdicts.class, this::handleVerdicts);
    environment.addFlushHandler(FlushStage.COMMIT_BATCHES, this::startBatches);
    environment.scheduleRepeatedly(
        Timing.TICK_NANOS,
        () -> {
          long offset = Position.getOffset(readers.getVerdictSnapshot());
          appender.recordAppliedOffset(offset);
          uploader.recordAppliedOffset(offset);
        });
  }

  /** {@code listener} gets each record that the log has decided. */
  void setVerdictListener(Consumer<Submission> listener) {
    verdictListener = listener;
  }

  /**
   * Rule 13: a record that depends on time gets the stamp of a round that starts after it arrived.
   */
  void addCommit(ClientCall call, Submission submission, PendingCommit.OutcomeHandler handler) {
    var commit = new PendingCommit(call, submission, handler);
    if (commit.dependsOnTime || commit.hasTimeToLive) {
      barrier.requestBarrier(
          _ -> startTimedCommit(commit), () -> call.sendReply(ReadRouter.BARRIER_TIMEOUT));
    } else {
      startCommit(commit);
    }
  }

  /** Returns how long commits have been waiting without any answer. */
  public long getStallNanos() {
    return unansweredCount == 0 ? 0 : environment.getNanoTime() - lastProgressNanos;
  }

  /**
   * A record that has read what only the pin of another keeps must abort, as must its retries until
   * that pin ends. The delay keeps them from flooding the log.
   */
  private void startTimedCommit(PendingCommit commit) {
    TransactionRecord record = commit.getRecord();
    if (readers.hasReachedTime(record.snapshot(), record.validity().validUntilMillis())) {
      environment.schedule(Timing.RETRY_INTERVAL_NANOS, () -> startCommit(commit));
    } else {
      startCommit(commit);
    }
  }

  private void startCommit(PendingCommit commit) {
    if (backlog.uploadBytes >= settings.maxInFlightBytes() / 4
        && uploader.shouldSplit(commit.getRecord())) {
      uploadRefusalCount.increment();
      commit.call.sendReply(
          new Refusal(
              0, Refusal.Reason.OVERLOADED, "the gateway's queue of large commits is full"));
    } else {
      startUploadOrAppend(commit);
    }
  }

  private void startUploadOrAppend(PendingCommit commit) {
    commit.parts = null;
    if (commit.uploadCount == MAX_UPLOAD_COUNT || !uploader.shouldSplit(commit.getRecord())) {
      submitCommit(commit);
      return;
    }
    ClientCall call = commit.call;
    commit.uploadCount++;
    moveToUploadBytes(call, call.sizeBytes());
    uploader.startUpload(
        commit.getRecord(),
        call,
        () -> {
          moveToUploadBytes(call, -call.sizeBytes());
          dropCommit(commit);
        },
        parts -> {
          moveToUploadBytes(call, -call.sizeBytes());
          commit.parts = parts;
          submitCommit(commit);
        });
  }

  /** Uploads are slow, and must not take the bytes of other requests, even of their connection. */
  private void moveToUploadBytes(ClientCall call, long sizeBytes) {
    backlog.uploadBytes += sizeBytes;
    call.admission().addBytes(call.session(), -sizeBytes);
  }

  private void submitCommit(PendingCommit commit) {
    commit.call.finishStage(RequestStage.CHECKS);
    commit.arrivalNanos = environment.getEventNanoTime();
    commit.cohort = appends.startRequest();
    if (unansweredCount++ == 0) {
      lastProgressNanos = commit.arrivalNanos;
    }
    boolean skipsQueue = backlog.trySkipQueue(commit.getRecord(), commit.call.sizeBytes());
    enqueueCommit(commit, /* isFirst= */ skipsQueue);
  }

  /** Ends what {@link #submitCommit} has begun. */
  private void finishWaiting(PendingCommit commit, boolean isCompleted) {
    unansweredCount--;
    requireNonNull(commit.cohort).finishRequest(isCompleted);
    commit.cohort = null;
  }

  private void enqueueCommit(PendingCommit commit, boolean isFirst) {
    Deque<PendingCommit> target = commit.parts == null ? queue : splitQueue;
    backlog.queuedBytes += commit.parts == null ? commit.call.sizeBytes() : 0;
    if (isFirst) {
      target.addFirst(commit);
    } else {
      target.addLast(commit);
    }
  }

  private void startBatches() {
    int maxRequestCount = settings.staging().isEnabled() ? MAX_BIND_REQUESTS : MAX_GRANT_REQUESTS;
    while (canAppendFirst(queue)
        && appender.getAwaitingGrantCount() < maxRequestCount
        && appender.computeFreeBytes() > 0
        && (backlog.queuedBytes >= settings.maxBatchBytes() || pacer.tryStartBatch(queue.size()))) {
      List<PendingCommit> commits = dequeueBatch();
      if (!commits.isEmpty()) {
        startBatch(commits);
      }
    }
    while (canAppendFirst(splitQueue)) {
      PendingCommit commit = splitQueue.removeFirst();
      if (!tryDropCommit(commit, environment.getNanoTime())) {
        startBatch(List.of(commit));
      }
    }
  }

  private boolean canAppendFirst(Deque<PendingCommit> commits) {
    return !commits.isEmpty()
        && diskPressure.acceptsDeletes()
        && clock.hasCommitTime()
        && hasRecentStamp(commits.getFirst());
  }

  private List<PendingCommit> dequeueBatch() {
    long nowNanos = environment.getNanoTime();
    boolean isClockCurrent = clock.isCurrent();
    long freeBytes = Math.min(settings.maxBatchBytes(), appender.computeFreeBytes());
    List<PendingCommit> commits =
        new ArrayList<>(Math.min(queue.size(), Position.MAX_RECORDS_PER_ENTRY));
    while (!queue.isEmpty()
        && commits.size() < Position.MAX_RECORDS_PER_ENTRY
        && freeBytes > 0
        && (isClockCurrent || !queue.getFirst().dependsOnTime)) {
      PendingCommit commit = queue.removeFirst();
      backlog.recordDequeue(commit.call.sizeBytes());
      if (!tryDropCommit(commit, nowNanos)) {
        commits.add(commit);
        freeBytes -= commit.getEntryBytes();
      }
    }
    return commits;
  }

  private boolean hasRecentStamp(PendingCommit commit) {
    return !commit.dependsOnTime || clock.isCurrent();
  }

  private boolean tryDropCommit(PendingCommit commit, long nowNanos) {
    commit.call.finishStage(RequestStage.QUEUE);
    if (!commit.call.isAbandoned(nowNanos)) {
      return false;
    }
    finishWaiting(commit, /* isCompleted= */ false);
    dropCommit(commit);
    return true;
  }

  private void dropCommit(PendingCommit commit) {
    droppedCount.increment();
    commit.call.dropCommit();
  }

  private void startBatch(List<PendingCommit> commits) {
    var batch = new CommitBatch(this, environment, commits);
    batches.put(batch.id, batch);
    appender.startAppend(batch);
  }

  BatchStamp createStamp() {
    return clock.createStamp();
  }

  /** The gateway admits only deletes now, and starts no batch once their space is used. */
  boolean mayUseReserve() {
    return diskPressure.isFull();
  }

  /** After an outage, a batch must not get the stamp of a round before it. */
  boolean tryWithdrawBatch(CommitBatch batch) {
    if (clock.isCurrent()
        || (clock.hasCommitTime() && batch.commits.stream().allMatch(this::hasRecentStamp))) {
      return false;
    }
    requeueBatch(batch);
    return true;
  }

  void requeueBatch(CommitBatch batch) {
    batch.finishStage();
    batches.remove(batch.id);
    batch.commits.reversed().forEach(commit -> enqueueCommit(commit, /* isFirst= */ true));
  }

  /** Handles a record that the sequencer's filter has kept out of the log. */
  void handleRefusal(PendingCommit commit, Outcome refusal) {
    finishWaiting(commit, /* isCompleted= */ false);
    if (refusal.verdict() == Verdict.SNAPSHOT_TOO_OLD) {
      refresher.refreshSnapshot(commit.call, commit.submission, copy -> submitCopy(commit, copy));
      return;
    }
    filteredCount.increment();
    lastProgressNanos = environment.getNanoTime();
    if (ConflictVerifier.needsVerification(commit.submission, refusal)) {
      conflictVerifier.verifyConflict(
          commit.call, commit.submission, copy -> submitCopy(commit, copy));
    } else {
      commit.handler.handleOutcome(commit, refusal, /* isFromLog= */ false);
    }
  }

  private void submitCopy(PendingCommit commit, Submission copy) {
    commit.submission = copy;
    submitCommit(commit);
  }

  void handleFilteredBatch(CommitBatch batch) {
    if (batch.commits.isEmpty()) {
      batches.remove(batch.id);
    } else {
      batchCount.increment();
      completeIfDecided(batch);
    }
  }

  private void handleVerdicts(Peer sender, Verdicts verdicts) {
    readers.recordProgress(sender, Position.getSnapshotAt(verdicts.offset()));
    CommitBatch batch = batches.get(verdicts.batchId());
    if (batch != null) {
      if (batch.verdicts == null && TraceStage.COMMIT_APPEND.isSampled(verdicts.offset())) {
        batch.recordSpans(verdicts.offset(), readers.getNodeId(sender));
      }
      batch.verdicts = verdicts;
      completeIfDecided(batch);
    }
  }

  /** The verdicts of a staged batch can overtake the reply that says which records they cover. */
  private void completeIfDecided(CommitBatch batch) {
    Verdicts verdicts = batch.verdicts;
    if (verdicts != null && verdicts.outcomes().size() == batch.commits.size()) {
      batches.remove(batch.id);
      appender.completeAppend(batch);
      lastProgressNanos = environment.getNanoTime();
      for (int index = 0; index < batch.commits.size(); index++) {
        PendingCommit commit = batch.commits.get(index);
        commit.logTimeMillis = verdicts.logTimeMillis();
        handleVerdict(commit, verdicts.outcomes().get(index));
      }
    }
  }

  private void handleVerdict(PendingCommit commit, Outcome outcome) {
    commit.call.finishStage(RequestStage.LOG);
    finishWaiting(commit, /* isCompleted= */ true);
    if (commit.parts != null && outcome.verdict() == Verdict.UNKNOWN) {
      // Rule 14: the record had no effect, probably because its parts were gone.
      discardedUploadCount.increment();
      commit.submission = commit.submission.toResubmission();
      startUploadOrAppend(commit);
    } else {
      verdictListener.accept(commit.submission);
      commit.handler.handleOutcome(commit, outcome, /* isFromLog= */ true);
    }
  }
}
