package io.sealstore.transaction.gateway.commit;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transaction.gateway.read.ReaderPool;
import java.util.function.Consumer;

/**
 * Moves a record to a newer snapshot at which its reads have the same results, so that replay needs
 * neither an old part of its conflict table nor a long search in it (rule 8). The record is a first
 * copy that the filter has refused, so it is not in the log.
 */
final class SnapshotRefresher {
  private final ReaderPool readers;
  private final ReadRouter router;

  SnapshotRefresher(ReaderPool readers, ReadRouter router) {
    this.readers = readers;
    this.router = router;
  }

  /** Either answers {@code call}, or passes the submission to append to {@code appender}. */
  void refreshSnapshot(ClientCall call, Submission submission, Consumer<Submission> appender) {
    TransactionRecord record = submission.transaction();
    router.routeRefresh(
        call.session().id,
        Math.max(record.snapshot(), readers.getNewestSnapshot()),
        new ValidateRequest(0, submission.priority(), record.snapshot(), record.reads()),
        reply -> handleReply(call, submission, reply, appender));
  }

  private static void handleReply(
      ClientCall call, Submission submission, ClientMessage reply, Consumer<Submission> appender) {
    switch (reply) {
      case ValidateReply validated when validated.outcome().verdict() == Verdict.COMMITTED ->
          appender.accept(submission.toRefreshed(validated.snapshot()));
      case ValidateReply validated when validated.outcome().verdict() == Verdict.CONFLICT ->
          call.sendOutcome(validated.outcome(), /* isFromLog= */ false);
      case Refusal refusal when refusal.reason() == Refusal.Reason.OVERLOADED ->
          call.sendReply(refusal);
      // A shard is down or has discarded the snapshot, but replay may still be able to decide.
      default -> appender.accept(submission.toRefreshed(submission.transaction().snapshot()));
    }
  }
}
