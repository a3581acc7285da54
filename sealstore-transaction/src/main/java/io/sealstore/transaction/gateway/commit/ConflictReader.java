package io.sealstore.transaction.gateway.commit;

import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.Mutation;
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

/** Runs the {@link RetryRead} of a commit: the read that its client would send next. */
final class ConflictReader {
  private final ReadRouter router;

  ConflictReader(ReadRouter router) {
    this.router = router;
  }

  /** Answers {@code call} with {@code outcome}, and with values if they are due and available. */
  void sendOutcome(
      ClientCall call,
      Submission submission,
      RetryRead retryRead,
      Outcome outcome,
      boolean isFromLog) {
    TransactionRecord record = submission.transaction();
    // After a reservation the client waits for its turn, so values would be stale.
    if (outcome.verdict() != Verdict.CONFLICT
        || retryRead == RetryRead.NONE
        || outcome.isReserved()
        || record.getSizeBytes() > RetryRead.MAX_TRANSACTION_BYTES) {
      call.sendOutcome(outcome, isFromLog);
      return;
    }
    // Only the log's position is certain to be released (rule 9).
    var selector =
        new SnapshotSelector(
            retryRead == RetryRead.FRESH ? Mode.FRESH : Mode.AT_LEAST,
            isFromLog ? outcome.position() : record.snapshot(),
            outcome.position());
    router.routeRead(
        new ReadRouter.ReadOptions(call.session().id, submission.priority()),
        selector,
        record.mutations().stream().map(Mutation::key).toList(),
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
