package io.sealstore.transaction.gateway.commit;

import io.sealstore.log.client.Append;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import io.sealstore.protocol.runtime.Tracer.Span;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.RequestStage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt to append a list of commits as one entry. */
final class CommitBatch implements Append {
  final long id;
  final long sendNanos;

  /** After the sequencer's answer, only those that its filter has passed. */
  List<PendingCommit> commits;

  /** Null until a reader has replayed the entry. */
  @Nullable Verdicts verdicts;

  private final CommitBatcher batcher;
  private final Environment environment;
  private final long incarnation;
  private final int sizeBytes;
  private final @Nullable PartReference parts;
  private RequestStage stage = RequestStage.SEQUENCER;
  private long stampMillis;

  /** A split commit must be the only one of {@code commits}. */
  CommitBatch(CommitBatcher batcher, Environment environment, List<PendingCommit> commits) {
    this.batcher = batcher;
    this.environment = environment;
    this.id = environment.createRequestId();
    this.sendNanos = environment.getNanoTime();
    this.incarnation = environment.getSelf().incarnation();
    this.commits = commits;
    this.parts = commits.getFirst().parts;
    int totalBytes = 0;
    for (PendingCommit commit : commits) {
      totalBytes += commit.getEntryBytes();
    }
    this.sizeBytes = totalBytes;
  }

  @Override
  public byte[] getFilterInput() {
    List<Submission> submissions = new ArrayList<>(commits.size());
    for (PendingCommit commit : commits) {
      submissions.add(commit.submission);
    }
    return FilterFormat.encodeInput(submissions);
  }

  @Override
  public int getRecordCount() {
    return parts == null ? commits.size() : EXCLUSIVE;
  }

  @Override
  public int getEntryBytes() {
    return sizeBytes;
  }

  @Override
  public byte[] createEntry() {
    BatchStamp stamp = batcher.createStamp();
    stampMillis = stamp.barrierTime().passedMillis();
    List<TransactionRecord> records = new ArrayList<>(commits.size());
    for (PendingCommit commit : commits) {
      commit.expiryBaseMillis = stamp.expiryBaseMillis();
      records.add(commit.getRecord());
    }
    return parts == null
        ? BatchEntry.encodeEntry(incarnation, id, stamp, records)
        : BatchEntry.encodeSplitBatch(incarnation, id, stamp, records.getFirst(), parts);
  }

  @Override
  public long getStampMillis() {
    return stampMillis;
  }

  @Override
  public void handlePosition(long epoch, long offset, byte[] output) {
    finishStage();
    stage = RequestStage.LOG;
    @Nullable Outcome[] refusals = FilterFormat.decodeRefusals(output, commits.size());
    List<PendingCommit> passedCommits = new ArrayList<>(commits.size());
    for (int index = 0; index < commits.size(); index++) {
      Outcome refusal = refusals[index];
      if (refusal == null) {
        passedCommits.add(commits.get(index));
      } else {
        batcher.handleRefusal(commits.get(index), refusal);
      }
    }
    commits = passedCommits;
    batcher.handleFilteredBatch(this);
  }

  @Override
  public boolean mayUseReserve() {
    return batcher.mayUseReserve();
  }

  @Override
  public boolean tryWithdraw() {
    return batcher.tryWithdrawBatch(this);
  }

  /** The lost entry may still be in the log, so the filter must not refuse these copies. */
  @Override
  public void handleLoss() {
    commits.forEach(commit -> commit.submission = commit.submission.toResubmission());
    batcher.requeueBatch(this);
  }

  /** Visits the commits only if the stage was slow, because they have left the cache. */
  void finishStage() {
    if (environment.getEventNanoTime() - sendNanos >= RequestStage.MIN_DURATION_NANOS) {
      commits.forEach(commit -> commit.call.finishStage(stage));
    }
  }

  /** The commit in the middle of the batch stands for all. */
  void recordSpans(long offset, String readerId) {
    int weight = commits.size();
    long arrivalNanos = commits.get(weight / 2).arrivalNanos;
    Tracer tracer = environment.getTracer();
    tracer.recordSpan(
        new Span(TraceStage.COMMIT_BATCHING, offset, incarnation, weight, arrivalNanos, sendNanos));
    tracer.recordSpan(
        new Span(
            TraceStage.COMMIT_APPEND,
            offset,
            readerId.hashCode(),
            weight,
            sendNanos,
            environment.getNanoTime()));
  }
}
