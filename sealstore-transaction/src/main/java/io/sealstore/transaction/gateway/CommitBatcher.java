package io.sealstore.transaction.gateway;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.log.Pacer;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogAppender;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.Submission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Appends the commits of many clients as one entry, and answers each with its verdict. */
final class CommitBatcher {
  /** While the sequencer is slow, commits wait here, where they form larger batches. */
  private static final int MAX_GRANT_REQUESTS = 4;

  private record Commit(ClientCall call, Submission submission) {}

  private final Environment environment;
  private final GatewaySettings settings;
  private final ReaderPool readers;
  private final DiskPressureTracker diskPressure;
  private final LogAppender appender;
  private final Pacer pacer;
  private final Deque<Commit> queue = new ArrayDeque<>();
  private final Long2ObjectHashMap<Batch> writtenBatches = new Long2ObjectHashMap<>();
  private final Counter batchCount;
  private final Counter filteredCount;
  private long queuedBytes;
  private int unansweredCount;
  private long lastProgressNanos;

  CommitBatcher(
      NodeContext context,
      GatewaySettings settings,
      ReaderPool readers,
      DiskPressureTracker diskPressure) {
    this.environment = context.environment();
    this.settings = settings;
    this.readers = readers;
    this.diskPressure = diskPressure;
    this.appender = new LogAppender(context);
    this.pacer = new Pacer(context, settings.batchIntervalNanos());
    this.batchCount = environment.getMetrics().getCounter("gateway_batches", "Entries written");
    this.filteredCount =
        environment.getMetrics().getCounter("gateway_filtered", "Commits that the filter refused");
    environment.addMessageHandler(Verdicts.class, this::handleVerdicts);
    environment.addFlushHandler(this::startBatches);
    environment.scheduleRepeatedly(
        ReaderPool.POLL_INTERVAL_NANOS,
        () -> appender.recordAppliedOffset(Position.getOffset(readers.getVerdictSnapshot())));
  }

  /** Appends {@code transaction} on behalf of {@code request}. */
  void addCommit(ClientCall call, CommitRequest request, TransactionRecord transaction) {
    if (unansweredCount++ == 0) {
      lastProgressNanos = environment.getNanoTime();
    }
    queue.addLast(
        new Commit(
            call,
            new Submission(
                transaction, request.isResubmission(), request.priority(), request.contention())));
    queuedBytes += call.sizeBytes();
  }

  /** Returns how long commits have been waiting without any verdict. */
  long getStallNanos() {
    return unansweredCount == 0 ? 0 : environment.getNanoTime() - lastProgressNanos;
  }

  private void startBatches() {
    while (!queue.isEmpty()
        && appender.getAwaitingGrantCount() < MAX_GRANT_REQUESTS
        && (queuedBytes >= settings.maxBatchBytes() || pacer.tryStartBatch(queue.size()))) {
      List<Commit> commits =
          new ArrayList<>(Math.min(queue.size(), Position.MAX_RECORDS_PER_ENTRY));
      int batchBytes = 0;
      while (!queue.isEmpty()
          && commits.size() < Position.MAX_RECORDS_PER_ENTRY
          && batchBytes < settings.maxBatchBytes()) {
        commits.add(queue.removeFirst());
        batchBytes += (int) commits.getLast().call().sizeBytes();
      }
      queuedBytes -= batchBytes;
      appender.startAppend(new Batch(commits, batchBytes));
    }
  }

  private void handleVerdicts(Peer sender, Verdicts verdicts) {
    readers.recordProgress(sender, Position.getSnapshotAt(verdicts.offset()));
    Batch batch = writtenBatches.remove(verdicts.batchId());
    if (batch != null) {
      appender.completeAppend(batch);
      lastProgressNanos = environment.getNanoTime();
      for (int index = 0; index < batch.commits.size(); index++) {
        answerCommit(batch.commits.get(index), verdicts.outcomes().get(index), true);
      }
    }
  }

  private void answerCommit(Commit commit, Outcome outcome, boolean isFromLog) {
    unansweredCount--;
    commit.call().sendOutcome(outcome, isFromLog);
  }

  /** One attempt to append a list of commits. */
  private final class Batch implements LogAppender.Append {
    private final long batchId = environment.createRequestId();
    private final int sizeBytes;
    private List<Commit> commits;

    Batch(List<Commit> commits, int sizeBytes) {
      this.commits = commits;
      this.sizeBytes = sizeBytes;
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
    public int getEntryBytes() {
      return sizeBytes;
    }

    @Override
    public byte[] createEntry(Grant grant) {
      @Nullable Outcome[] refusals =
          FilterFormat.decodeRefusals(grant.filterOutput(), commits.size());
      List<Commit> passedCommits = new ArrayList<>(commits.size());
      List<TransactionRecord> transactions = new ArrayList<>(commits.size());
      for (int index = 0; index < commits.size(); index++) {
        Commit commit = commits.get(index);
        Outcome refusal = refusals[index];
        if (refusal == null) {
          passedCommits.add(commit);
          transactions.add(commit.submission().transaction());
        } else {
          filteredCount.increment();
          answerCommit(commit, refusal, false);
        }
      }
      commits = passedCommits;
      if (!commits.isEmpty()) {
        batchCount.increment();
        writtenBatches.put(batchId, this);
      }
      return BatchEntry.encode(environment.getSelf().incarnation(), batchId, transactions);
    }

    /** The gateway admits no new commit now, so the reserve takes only those in flight. */
    @Override
    public boolean mayUseReserve() {
      return diskPressure.isFull();
    }

    /** The lost entry may still be in the log, so the filter must not refuse these copies. */
    @Override
    public void handleLoss() {
      writtenBatches.remove(batchId);
      for (Commit commit : commits.reversed()) {
        Submission first = commit.submission();
        var copy = new Submission(first.transaction(), true, first.priority(), first.contention());
        queue.addFirst(new Commit(commit.call(), copy));
        queuedBytes += commit.call().sizeBytes();
      }
    }
  }
}
