package io.sealstore.transaction.gateway.commit;

import io.sealstore.Position;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs conditional transactions. Readers compare the conditions at one snapshot. If all hold, the
 * gateway appends an ordinary record that reads their keys and ranges, which replay then validates.
 */
final class ConditionChecker {
  /** Then the client decides, because only it knows the deadline. */
  private static final int MAX_CONFLICT_COUNT = 6;

  private final ReadRouter router;
  private final ReadBarrier barrier;
  private final CommitBatcher batcher;
  private final Purger purger;
  private final ConflictVerifier conflictVerifier;
  private final Counter failureCount;
  private final Counter staleMismatchCount;
  private final Counter retryCount;

  ConditionChecker(
      Environment environment,
      ReadRouter router,
      ReadBarrier barrier,
      CommitBatcher batcher,
      Purger purger) {
    this.router = router;
    this.barrier = barrier;
    this.batcher = batcher;
    this.purger = purger;
    this.conflictVerifier = new ConflictVerifier(router);
    Metrics metrics = environment.getMetrics();
    this.failureCount =
        metrics.getCounter("gateway_condition_failures", "Commits whose conditions did not hold");
    this.staleMismatchCount =
        metrics.getCounter(
            "gateway_stale_mismatches", "Failed comparisons repeated after the read barrier");
    this.retryCount =
        metrics.getCounter("gateway_condition_retries", "Comparisons repeated after a conflict");
  }

  void checkAndCommit(ClientCall call, CommitRequest request) {
    new Check(call, request).startCheck();
  }

  /** One request. It waits for one comparison or one record at a time. */
  private final class Check {
    private static final long UNKNOWN_POSITION = Long.MAX_VALUE;

    private final ClientCall call;
    private final CommitRequest request;

    /** A mismatch counts only at a snapshot that includes this position (rule 10). */
    private long freshPosition = UNKNOWN_POSITION;

    /** The time of the barrier beside the first comparison, or 0. */
    private long freshMillis;

    /** A failed comparison that waits for {@link #freshPosition}. */
    private @Nullable CompareReply waitingReply;

    /** The released position that the next comparison includes. */
    private long minimumPosition;

    /** The log's conflict. The client table returns it for every further copy (rule 9). */
    private @Nullable Outcome loggedConflict;

    private ReadBarrier.@Nullable Waiter barrierWaiter;
    private int conflictCount;

    /** That of the comparison on which the last record depended. */
    private ReadTime recordTime = ReadTime.NONE;

    Check(ClientCall call, CommitRequest request) {
      this.call = call;
      this.request = request;
      this.minimumPosition = request.transaction().snapshot();
      for (Condition condition : request.conditions()) {
        minimumPosition = Math.max(minimumPosition, condition.getMinimumPosition());
      }
    }

    void startCheck() {
      if (request.isBarrierFirst()) {
        freshPosition = 0; // Each later snapshot includes that of the first comparison.
        compareConditions(Mode.FRESH, 0);
      } else {
        requestBarrier();
        compareConditions(Mode.AT_LEAST, 0);
      }
    }

    private void requestBarrier() {
      barrierWaiter = barrier.requestBarrier(this::handleBarrier, this::handleBarrierTimeout);
    }

    /** The barrier must not keep the request of a call that ends. A later mismatch asks again. */
    private void cancelBarrier() {
      if (barrierWaiter != null) {
        barrierWaiter.cancel();
        barrierWaiter = null;
      }
    }

    private void handleBarrierTimeout() {
      barrierWaiter = null;
      if (waitingReply != null) {
        handleComparison(ReadRouter.BARRIER_TIMEOUT);
      }
    }

    private void handleBarrier(long offset) {
      freshPosition = Position.getSnapshotAt(offset);
      freshMillis = barrier.getTime().passedMillis();
      if (waitingReply != null) {
        handleMismatches(waitingReply);
      }
    }

    private void compareConditions(Mode mode, long preferredPosition) {
      if (freshPosition != UNKNOWN_POSITION) {
        minimumPosition = Math.max(minimumPosition, freshPosition);
      }
      router.routeComparison(
          new ReadRouter.ReadOptions(call, request.priority()),
          new SnapshotSelector(mode, minimumPosition, preferredPosition)
              .withAttempt(freshMillis, request.contention().reservationId()),
          request.conditions(),
          this::handleComparison);
    }

    private void handleComparison(ClientMessage reply) {
      if (reply instanceof CompareReply comparison) {
        minimumPosition = comparison.snapshot();
        if (!comparison.mismatches().isEmpty()) {
          handleMismatches(comparison);
          return;
        }
      }
      if (loggedConflict != null) {
        cancelBarrier();
        // Only the client can choose the next sequence, and a refusal would deny the log's copy.
        sendOutcome(loggedConflict, /* isFromLog= */ true);
      } else if (reply instanceof CompareReply comparison) {
        appendTransaction(comparison);
      } else {
        cancelBarrier();
        call.sendReply(reply);
      }
    }

    private void handleMismatches(CompareReply comparison) {
      if (freshPosition == UNKNOWN_POSITION) {
        waitingReply = comparison;
        if (barrierWaiter == null) {
          requestBarrier();
        }
      } else if (comparison.snapshot() < freshPosition || hasMissedExpiry(comparison.time())) {
        staleMismatchCount.increment();
        compareConditions(Mode.AT_LEAST, 0);

      } else if (loggedConflict != null) {
        sendMismatches(comparison, loggedConflict, /* isFromLog= */ true);
      } else if (request.isResubmission()) {
        appendCancellation(comparison);
      } else {
        var outcome = new Outcome(Verdict.CANCELLED, comparison.snapshot(), 0);
        sendMismatches(comparison, outcome, /* isFromLog= */ false);
      }
    }

    private boolean hasMissedExpiry(ReadTime time) {
      return time.passedMillis() < freshMillis
          && time.withPassedMillis(freshMillis).isOverdue(time.validUntilMillis());
    }

    private void appendTransaction(CompareReply comparison) {
      TransactionRecord writes = request.transaction();
      recordTime = comparison.time();
      ReadSet reads = Condition.createReadSet(request.conditions()).withValidity(writes.validity());
      var record =
          new TransactionRecord(
              writes.id(),
              writes.originPosition(),
              comparison.snapshot(),
              recordTime.bindReads(reads, request.contention().reservationId()),
              writes.mutations(),
              writes.counterUpdates());
      purger.purgeWrittenKeys(
          call,
          request.priority(),
          record,
          recordTime.hasUnpurgedRecord(),
          () -> appendSubmission(createSubmission(record)));
    }

    private void appendSubmission(Submission submission) {
      batcher.addCommit(call, submission, this::handleOutcome);
    }

    /** An earlier copy may have caused the mismatch by committing, so only the log may answer. */
    private void appendCancellation(CompareReply comparison) {
      TransactionRecord writes = request.transaction();
      batcher.addCommit(
          call,
          createSubmission(TransactionRecord.ofCancellation(writes.id(), writes.originPosition())),
          (_, outcome, isFromLog) -> {
            if (outcome.verdict() == Verdict.CANCELLED || outcome.verdict() == Verdict.CONFLICT) {
              sendMismatches(comparison, outcome, isFromLog);
            } else {
              call.sendOutcome(outcome, isFromLog);
            }
          });
    }

    private Submission createSubmission(TransactionRecord record) {
      return new Submission(
          record, request.isResubmission(), request.priority(), request.contention());
    }

    /** The filter refuses only a record that no hop has sent twice, so it may be sent again. */
    private void handleOutcome(PendingCommit commit, Outcome outcome, boolean isFromLog) {
      if (outcome.verdict() != Verdict.CONFLICT
          || outcome.isReserved()
          || outcome.isPastDeadline()) {
        cancelBarrier();
        sendOutcome(outcome, isFromLog);
        return;
      }
      if (!isFromLog && ++conflictCount > MAX_CONFLICT_COUNT) {
        cancelBarrier();
        // The client may have no attempt left.
        conflictVerifier.verifyConflict(call, commit.submission, this::appendSubmission);
        return;
      }
      retryCount.increment();
      if (isFromLog) {
        loggedConflict = outcome;
        minimumPosition = Math.max(minimumPosition, outcome.position());
      }
      compareConditions(Mode.AT_LEAST, outcome.position());
    }

    /** The client needs the time for the claim of a reservation. */
    private void sendOutcome(Outcome outcome, boolean isFromLog) {
      call.sendReply(
          new CommitReply(
              call.requestId(), outcome, isFromLog, 0, List.of(), List.of(), recordTime));
    }

    private void sendMismatches(CompareReply comparison, Outcome outcome, boolean isFromLog) {
      failureCount.increment();
      call.sendReply(
          new CommitReply(
              call.requestId(),
              outcome,
              isFromLog,
              comparison.snapshot(),
              List.of(),
              comparison.mismatches(),
              comparison.time()));
    }
  }
}
