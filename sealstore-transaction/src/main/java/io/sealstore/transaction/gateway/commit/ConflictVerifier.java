package io.sealstore.transaction.gateway.commit;

import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.function.Consumer;

/**
 * Lets only a committed write end a transaction with {@code CONFLICT}. The sequencer's filter also
 * knows the writes of records that abort or never reach the log (rule 9).
 */
final class ConflictVerifier {
  private final ReadRouter router;

  ConflictVerifier(ReadRouter router) {
    this.router = router;
  }

  /**
   * Returns whether the filter's {@code refusal} would fail the transaction, not only repeat it.
   */
  static boolean needsVerification(Submission submission, Outcome refusal) {
    return submission.contention().isLastAttempt()
        && refusal.verdict() == Verdict.CONFLICT
        && !refusal.isReserved();
  }

  /**
   * Answers {@code call} if a reader confirms a conflict. Otherwise passes {@code appender} a
   * submission that the filter passes, so that replay decides.
   */
  void verifyConflict(ClientCall call, Submission submission, Consumer<Submission> appender) {
    TransactionRecord record = submission.transaction();
    router.routeValidation(
        call.session().id,
        new ValidateRequest(0, submission.priority(), record.snapshot(), record.reads()),
        reply -> {
          if (reply instanceof ValidateReply validated
              && validated.outcome().verdict() == Verdict.CONFLICT) {
            call.sendOutcome(validated.outcome(), /* isFromLog= */ false);
          } else {
            appender.accept(submission.toResubmission());
          }
        });
  }
}
