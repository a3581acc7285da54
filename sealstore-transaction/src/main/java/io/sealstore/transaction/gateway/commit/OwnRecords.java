package io.sealstore.transaction.gateway.commit;

import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionIdPool;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import java.util.function.Function;

/**
 * Appends the records that a gateway creates, under ids of its own (rule 9). Each factory gets the
 * id, and must use an origin position that is already released.
 */
final class OwnRecords {
  private final TransactionIdPool ids;
  private final CommitBatcher batcher;
  private final CapacityCheck capacity;

  OwnRecords(Environment environment, CommitBatcher batcher, CapacityCheck capacity) {
    this.ids = new TransactionIdPool(environment.getRandom());
    this.batcher = batcher;
    this.capacity = capacity;
  }

  /**
   * Appends a purge or a pin, and answers {@code call}. It is never refreshed, because a refresh
   * ignores purges.
   */
  void appendMaintenance(ClientCall call, Function<TransactionId, TransactionRecord> factory) {
    TransactionId id = ids.acquireId();
    appendSubmission(
        createStep(call, id),
        new Submission(
            factory.apply(id),
            /* isResubmission= */ false,
            /* isRefreshed= */ true,
            Priority.NORMAL,
            Contention.NONE));
  }

  /** Appends a write for a client unless there is no space, and answers {@code call}. */
  void appendWrite(
      ClientCall call,
      Priority priority,
      boolean isResubmission,
      Function<TransactionId, TransactionRecord> factory) {
    TransactionId id = ids.acquireId();
    TransactionRecord record = factory.apply(id);
    ClientCall step = createStep(call, id);
    Refusal refusal = capacity.checkRecord(call.requestId(), record, /* isOutcome= */ true);
    if (refusal == null) {
      appendSubmission(step, new Submission(record, isResubmission, priority, Contention.NONE));
    } else {
      step.sendReply(refusal);
    }
  }

  private ClientCall createStep(ClientCall call, TransactionId id) {
    return call.createStep(reply -> {
      ids.releaseId(id);
      call.sendReply(reply);
    });
  }

  private void appendSubmission(ClientCall step, Submission submission) {
    batcher.addCommit(
        step, submission, (_, outcome, isFromLog) -> step.sendOutcome(outcome, isFromLog));
  }
}
