package io.sealstore.transaction.gateway.commit;

import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.List;

/**
 * Sends a client the outcome of its commit. After a conflict it first runs the {@link RetryRead}:
 * the read that the client would send next.
 */
final class CommitReplier implements PendingCommit.OutcomeHandler {
  private final ReadRouter router;
  private final RetryRead retryRead;

  CommitReplier(ReadRouter router, RetryRead retryRead) {
    this.router = router;
    this.retryRead = retryRead;
  }

  @Override
  public void handleOutcome(PendingCommit commit, Outcome outcome, boolean isFromLog) {
    ClientCall call = commit.call;
    if (outcome.verdict() == Verdict.COMMITTED && commit.hasLiveExpiringWrites()) {
      call.sendReply(
          CommitReply.ofExpiringWrites(call.requestId(), outcome, commit.expiryBaseMillis));
    } else if (needsValues(commit, outcome)) {
      sendValues(call, commit.submission, outcome, isFromLog);
    } else {
      call.sendOutcome(outcome, isFromLog);
    }
  }

  /** After a reservation the client waits for its turn, so values would be stale. */
  private boolean needsValues(PendingCommit commit, Outcome outcome) {
    return outcome.verdict() == Verdict.CONFLICT
        && retryRead != RetryRead.NONE
        && !outcome.isReserved()
        && commit.getRecord().getSizeBytes() <= RetryRead.MAX_TRANSACTION_BYTES;
  }

  /** Answers {@code call} without the values if they are unavailable. */
  private void sendValues(
      ClientCall call, Submission submission, Outcome outcome, boolean isFromLog) {
    TransactionRecord record = submission.transaction();
    // Only the log's position is certain to be released (rule 9).
    var selector =
        new SnapshotSelector(
            retryRead == RetryRead.FRESH ? Mode.FRESH : Mode.AT_LEAST,
            isFromLog ? outcome.position() : record.snapshot(),
            outcome.position());
    router.routeRead(
        new ReadRouter.ReadOptions(call.session().id, submission.priority()),
        selector,
        record.listWrittenKeys(),
        reply -> {
          if (reply instanceof ReadReply read) {
            call.sendReply(
                new CommitReply(
                    call.requestId(),
                    outcome,
                    isFromLog,
                    read.snapshot(),
                    read.values(),
                    List.of(),
                    read.time()));
          } else {
            call.sendOutcome(outcome, isFromLog);
          }
        });
  }
}
