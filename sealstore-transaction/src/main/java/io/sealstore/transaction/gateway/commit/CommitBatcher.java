package io.sealstore.transaction.gateway.commit;

import io.sealstore.Position;
import io.sealstore.log.BatchSlots;
import io.sealstore.log.NodeContext;
import io.sealstore.log.Pacer;
import io.sealstore.log.client.Append;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogAppender;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import io.sealstore.protocol.runtime.Tracer.Span;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.CompletionTracker;
import io.sealstore.transaction.gateway.read.BarrierClock;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transaction.gateway.read.ReaderPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Appends the commits of many clients as one entry, and answers each with its verdict. */
public final class CommitBatcher {
  /** While the sequencer is slow, commits wait here, where they form larger batches. */
  private static final int MAX_GRANT_REQUESTS = 4;

  /** A staged batch also waits for a round of binds, and a large one for its transfer. */
  private static final int MAX_BIND_REQUESTS = 8;

  /** A checkpoint can discard the parts of one upload. After that many, the commit is not split. */
  private static final int MAX_UPLOAD_COUNT = 2;

  /** Receives the outcome of a record, unless the batcher answers the record's call itself. */
  interface OutcomeHandler {
    /** {@code expiryBaseMillis} is as in {@link CommitReply}. */
    void handleOutcome(
        Submission submission, Outcome outcome, boolean isFromLog, long expiryBaseMillis);
  }

  /** The parts that hold a commit's mutations, and how often they have been uploaded. */
  private record Split(PartReference parts, int uploadCount) {}

  private record Commit(
      ClientCall call,
      Submission submission,
      OutcomeHandler handler,
      @Nullable Split split,
      long arrivalNanos,
      CompletionTracker.Cohort cohort) {}

  /** Excludes the time that a commit waits for a reader, which its client can make long. */
  public final CompletionTracker appends = new CompletionTracker();

  public final CommitBacklog backlog;

  private final Environment environment;
  private final GatewaySettings settings;
  private final ReaderPool readers;
  private final SnapshotRefresher refresher;
  private final ConflictVerifier conflictVerifier;
  private final ConflictReader conflictReader;
  private final DiskPressureTracker diskPressure;
  private final LogAppender appender;
  private final PayloadUploader uploader;
  private final Pacer pacer;
  private final BarrierClock clock;
  private final ReadBarrier barrier;
  private final Deque<Commit> queue = new ArrayDeque<>();

  /** Each of these is a batch of its own. */
  private final Deque<Commit> splitQueue = new ArrayDeque<>();

  private final Long2ObjectHashMap<Batch> batches = new Long2ObjectHashMap<>();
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
    this.conflictReader = new ConflictReader(router);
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

  /** Appends the record of {@code request}, and answers {@code call}. */
  public void addCommit(ClientCall call, CommitRequest request) {
    RetryRead retryRead = request.retryRead();
    addCommit(
        call,
        new Submission(
            request.transaction(),
            request.isResubmission(),
            request.priority(),
            request.contention()),
        (submission, outcome, isFromLog, expiryBaseMillis) -> {
          if (expiryBaseMillis != 0) {
            call.sendReply(
                CommitReply.ofExpiringWrites(call.requestId(), outcome, expiryBaseMillis));
          } else {
            conflictReader.sendOutcome(call, submission, retryRead, outcome, isFromLog);
          }
        });
  }

  /**
   * Rule 13: a record that depends on time gets the stamp of a round that starts after it arrived.
   */
  public void addCommit(ClientCall call, Submission submission, OutcomeHandler handler) {
    TransactionRecord record = submission.transaction();
    if (record.dependsOnTime() || record.hasTimeToLive()) {
      barrier.requestBarrier(
          _ -> startTimedCommit(call, submission, handler),
          () -> call.sendReply(ReadRouter.BARRIER_TIMEOUT));
    } else {
      startCommit(call, submission, handler);
    }
  }

  /**
   * Appends a purge or a pin under a new id, and answers {@code call}. It is never refreshed,
   * because a refresh ignores purges.
   */
  void addOwnRecord(ClientCall call, Function<TransactionId, TransactionRecord> recordFactory) {
    var id =
        new TransactionId(environment.getRandom().nextLong(), /* slot= */ 0, /* sequence= */ 1);
    addCommit(
        call,
        new Submission(
            recordFactory.apply(id),
            /* isResubmission= */ false,
            /* isRefreshed= */ true,
            Priority.NORMAL,
            Contention.NONE),
        (_, outcome, isFromLog, _) -> call.sendOutcome(outcome, isFromLog));
  }

  /**
   * A record that has read what only the pin of another keeps must abort, as must its retries until
   * that pin ends. The delay keeps them from flooding the log.
   */
  private void startTimedCommit(ClientCall call, Submission submission, OutcomeHandler handler) {
    TransactionRecord record = submission.transaction();
    if (readers.hasReachedTime(record.snapshot(), record.validity().validUntilMillis())) {
      environment.schedule(
          Timing.RETRY_INTERVAL_NANOS, () -> startCommit(call, submission, handler));
    } else {
      startCommit(call, submission, handler);
    }
  }

  private void startCommit(ClientCall call, Submission submission, OutcomeHandler handler) {
    if (backlog.uploadBytes >= settings.maxInFlightBytes() / 4
        && uploader.shouldSplit(submission.transaction())) {
      uploadRefusalCount.increment();
      call.sendReply(
          new Refusal(
              0, Refusal.Reason.OVERLOADED, "the gateway's queue of large commits is full"));
      return;
    }
    startUploadOrAppend(call, submission, handler, 0);
  }

  private void startUploadOrAppend(
      ClientCall call, Submission submission, OutcomeHandler handler, int uploadCount) {
    TransactionRecord record = submission.transaction();
    if (uploadCount < MAX_UPLOAD_COUNT && uploader.shouldSplit(record)) {
      moveToUploadBytes(call, call.sizeBytes());
      uploader.startUpload(
          record,
          call,
          () -> {
            moveToUploadBytes(call, -call.sizeBytes());
            droppedCount.increment();
            call.dropCommit();
          },
          parts -> {
            moveToUploadBytes(call, -call.sizeBytes());
            addSubmission(call, submission, handler, new Split(parts, uploadCount + 1));
          });
    } else {
      addSubmission(call, submission, handler, null);
    }
  }

  /** Uploads are slow, and must not take the bytes of other requests, even of their connection. */
  private void moveToUploadBytes(ClientCall call, long sizeBytes) {
    backlog.uploadBytes += sizeBytes;
    call.admission().addBytes(call.session(), -sizeBytes);
  }

  private void addSubmission(
      ClientCall call, Submission submission, OutcomeHandler handler, @Nullable Split split) {

    long nowNanos = environment.getNanoTime();
    if (unansweredCount++ == 0) {
      lastProgressNanos = nowNanos;
    }
    var commit = new Commit(call, submission, handler, split, nowNanos, appends.startRequest());
    boolean skipsQueue = backlog.trySkipQueue(submission.transaction(), call.sizeBytes());
    enqueueCommit(commit, /* isFirst= */ skipsQueue);
  }

  private void enqueueCommit(Commit commit, boolean isFirst) {
    Deque<Commit> target = commit.split() == null ? queue : splitQueue;
    backlog.queuedBytes += commit.split() == null ? commit.call().sizeBytes() : 0;
    if (isFirst) {
      target.addFirst(commit);
    } else {
      target.addLast(commit);
    }
  }

  /** Returns how long commits have been waiting without any answer. */
  public long getStallNanos() {
    return unansweredCount == 0 ? 0 : environment.getNanoTime() - lastProgressNanos;
  }

  private void startBatches() {
    if (queue.isEmpty() && splitQueue.isEmpty()) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    int maxRequestCount = settings.staging().isEnabled() ? MAX_BIND_REQUESTS : MAX_GRANT_REQUESTS;
    while (!queue.isEmpty()
        && diskPressure.acceptsDeletes()
        && clock.hasCommitTime()
        && hasRecentStamp(queue.getFirst())
        && appender.getAwaitingGrantCount() < maxRequestCount
        && appender.computeFreeBytes() > 0
        && (backlog.queuedBytes >= settings.maxBatchBytes() || pacer.tryStartBatch(queue.size()))) {
      List<Commit> commits =
          new ArrayList<>(Math.min(queue.size(), Position.MAX_RECORDS_PER_ENTRY));
      long maxBatchBytes = Math.min(settings.maxBatchBytes(), appender.computeFreeBytes());
      int batchBytes = 0;
      while (!queue.isEmpty()
          && commits.size() < Position.MAX_RECORDS_PER_ENTRY
          && batchBytes < maxBatchBytes
          && hasRecentStamp(queue.getFirst())) {
        Commit commit = queue.removeFirst();
        backlog.recordDequeue(commit.call().sizeBytes());
        if (!tryDropCommit(commit, nowNanos)) {
          commits.add(commit);
          batchBytes += (int) commit.call().sizeBytes();
        }
      }
      if (!commits.isEmpty()) {
        startBatch(commits, batchBytes);
      }
    }
    while (!splitQueue.isEmpty()
        && diskPressure.acceptsDeletes()
        && clock.hasCommitTime()
        && hasRecentStamp(splitQueue.getFirst())) {
      Commit commit = splitQueue.removeFirst();
      if (tryDropCommit(commit, nowNanos)) {
        continue;
      }
      long valueBytes = commit.submission().transaction().getValueBytes();
      startBatch(List.of(commit), (int) (commit.call().sizeBytes() - valueBytes));
    }
  }

  private boolean hasRecentStamp(Commit commit) {
    return !commit.submission().transaction().dependsOnTime() || clock.isCurrent();
  }

  private boolean tryDropCommit(Commit commit, long nowNanos) {
    if (!commit.call().isAbandoned(nowNanos)) {
      return false;
    }
    unansweredCount--;
    commit.cohort().finishRequest(/* isCompleted= */ false);
    droppedCount.increment();
    commit.call().dropCommit();
    return true;
  }

  private void startBatch(List<Commit> commits, int sizeBytes) {
    var batch = new Batch(commits, sizeBytes);
    batches.put(batch.batchId, batch);
    appender.startAppend(batch);
  }

  private void handleVerdicts(Peer sender, Verdicts verdicts) {
    readers.recordProgress(sender, Position.getSnapshotAt(verdicts.offset()));
    Batch batch = batches.get(verdicts.batchId());
    if (batch != null) {
      if (batch.outcomes.isEmpty() && TraceStage.COMMIT_APPEND.isSampled(verdicts.offset())) {
        traceBatch(batch, verdicts.offset(), readers.getNodeId(sender));
      }
      batch.outcomes = verdicts.outcomes();
      completeIfDecided(batch);
    }
  }

  /** The commit in the middle of the batch stands for all. */
  private void traceBatch(Batch batch, long offset, String readerId) {
    int weight = batch.commits.size();
    long incarnation = environment.getSelf().incarnation();
    long arrivalNanos = batch.commits.get(weight / 2).arrivalNanos();
    long nowNanos = environment.getNanoTime();
    Tracer tracer = environment.getTracer();
    tracer.recordSpan(
        new Span(
            TraceStage.COMMIT_BATCHING,
            offset,
            incarnation,
            weight,
            arrivalNanos,
            batch.sendNanos));
    tracer.recordSpan(
        new Span(
            TraceStage.COMMIT_APPEND,
            offset,
            readerId.hashCode(),
            weight,
            batch.sendNanos,
            nowNanos));
  }

  /** The verdicts of a staged batch can overtake the reply that says which records they cover. */
  private void completeIfDecided(Batch batch) {
    if (batch.outcomes.size() == batch.commits.size()) {
      batches.remove(batch.batchId);
      appender.completeAppend(batch);
      lastProgressNanos = environment.getNanoTime();
      for (int index = 0; index < batch.commits.size(); index++) {
        answerCommit(
            batch.commits.get(index), batch.outcomes.get(index), true, batch.expiryBaseMillis);
      }
    }
  }

  private void answerCommit(
      Commit commit, Outcome outcome, boolean isFromLog, long expiryBaseMillis) {
    unansweredCount--;
    commit.cohort().finishRequest(isFromLog);
    Split split = commit.split();
    if (split != null && outcome.verdict() == Verdict.UNKNOWN) {
      // Rule 14: the record had no effect, probably because its parts were gone.
      discardedUploadCount.increment();
      Submission copy = commit.submission().toResubmission();
      startUploadOrAppend(commit.call(), copy, commit.handler(), split.uploadCount());
    } else {
      if (isFromLog) {
        verdictListener.accept(commit.submission());
      }
      // The verdict of a resubmission can be that of a copy with another stamp.
      boolean hasExpiryBase =
          outcome.verdict() == Verdict.COMMITTED
              && commit.submission().transaction().hasTimeToLive()
              && !commit.submission().isResubmission();
      commit
          .handler()
          .handleOutcome(
              commit.submission(), outcome, isFromLog, hasExpiryBase ? expiryBaseMillis : 0);
    }
  }

  /** Stops counting {@code commit} while it waits for readers. The result submits it again. */
  private Consumer<Submission> suspendCommit(Commit commit) {
    unansweredCount--;
    commit.cohort().finishRequest(/* isCompleted= */ false);
    return submission -> addSubmission(commit.call(), submission, commit.handler(), commit.split());
  }

  /** One attempt to append a list of commits. */
  private final class Batch implements Append {
    private final long batchId = environment.createRequestId();
    private final long sendNanos = environment.getNanoTime();
    private final int sizeBytes;
    private final @Nullable Split split;
    private List<Commit> commits;
    private List<Outcome> outcomes = List.of();
    private long expiryBaseMillis;

    Batch(List<Commit> commits, int sizeBytes) {
      this.commits = commits;
      this.sizeBytes = sizeBytes;
      this.split = commits.getFirst().split();
    }

    @Override
    public byte[] getFilterInput() {
      List<Submission> submissions = new ArrayList<>(commits.size());
      for (Commit commit : commits) {
        submissions.add(commit.submission());
      }
      return FilterFormat.encodeInput(submissions);
    }

    @Override
    public int getRecordCount() {
      return split == null ? commits.size() : EXCLUSIVE;
    }

    @Override
    public int getEntryBytes() {
      return sizeBytes;
    }

    @Override
    public byte[] createEntry() {
      List<TransactionRecord> transactions = new ArrayList<>(commits.size());
      for (Commit commit : commits) {
        transactions.add(commit.submission().transaction());
      }
      BatchStamp stamp = clock.createStamp();
      expiryBaseMillis = stamp.expiryBaseMillis();
      long incarnation = environment.getSelf().incarnation();
      return split == null
          ? BatchEntry.encodeEntry(incarnation, batchId, stamp, transactions)
          : BatchEntry.encodeSplitBatch(
              incarnation, batchId, stamp, transactions.getFirst(), split.parts());
    }

    @Override
    public void handlePosition(long epoch, long offset, byte[] output) {
      @Nullable Outcome[] refusals = FilterFormat.decodeRefusals(output, commits.size());
      List<Commit> passedCommits = new ArrayList<>(commits.size());
      for (int index = 0; index < commits.size(); index++) {
        Commit commit = commits.get(index);
        Outcome refusal = refusals[index];
        if (refusal == null) {
          passedCommits.add(commit);
        } else if (refusal.verdict() == Verdict.SNAPSHOT_TOO_OLD) {
          refresher.refreshSnapshot(commit.call(), commit.submission(), suspendCommit(commit));

        } else if (ConflictVerifier.needsVerification(commit.submission(), refusal)) {
          filteredCount.increment();
          lastProgressNanos = environment.getNanoTime();
          conflictVerifier.verifyConflict(
              commit.call(), commit.submission(), suspendCommit(commit));
        } else {
          filteredCount.increment();
          lastProgressNanos = environment.getNanoTime();
          answerCommit(commit, refusal, false, /* expiryBaseMillis= */ 0);
        }
      }
      commits = passedCommits;
      if (commits.isEmpty()) {
        batches.remove(batchId);
      } else {
        batchCount.increment();
        completeIfDecided(this);
      }
    }

    /** The gateway admits only deletes now, and starts no batch once their space is used. */
    @Override
    public boolean mayUseReserve() {
      return diskPressure.isFull();
    }

    /** After an outage, the batch must not get the stamp of a round before it. */
    @Override
    public boolean tryWithdraw() {
      if (clock.isCurrent()
          || (clock.hasCommitTime()
              && commits.stream().allMatch(CommitBatcher.this::hasRecentStamp))) {
        return false;
      }
      batches.remove(batchId);
      commits.reversed().forEach(commit -> enqueueCommit(commit, /* isFirst= */ true));
      return true;
    }

    /** The lost entry may still be in the log, so the filter must not refuse these copies. */
    @Override
    public void handleLoss() {
      batches.remove(batchId);
      for (Commit commit : commits.reversed()) {
        enqueueCommit(
            new Commit(
                commit.call(),
                commit.submission().toResubmission(),
                commit.handler(),
                split,
                commit.arrivalNanos(),
                commit.cohort()),
            /* isFirst= */ true);
      }
    }
  }
}
