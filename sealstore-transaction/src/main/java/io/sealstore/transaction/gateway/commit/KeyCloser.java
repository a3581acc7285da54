package io.sealstore.transaction.gateway.commit;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.KeyRemovals;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.List;
import java.util.function.Function;

/**
 * Runs one {@link CloseKeyRequest} (rule 9). It reads the key's record after a barrier, and if that
 * is absent appends the refusal or the fence. That record has an id of the gateway, because the
 * client may have reused any slot of its own by then.
 */
final class KeyCloser {
  private static final SnapshotSelector FRESH =
      new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);

  private final ReadRouter router;
  private final OwnRecords ownRecords;
  private final ClientCall call;
  private final CloseKeyRequest request;
  private final Key recordKey;

  /** The key's outcome, while the log decides whether the request has ended. */
  private VersionedValue storedOutcome = VersionedValue.ABSENT;

  /** Whether another write of the key has followed the barrier, which is as good as a fence. */
  private boolean isFencedByOtherWrite;

  KeyCloser(ReadRouter router, OwnRecords ownRecords, ClientCall call, CloseKeyRequest request) {
    this.router = router;
    this.ownRecords = ownRecords;
    this.call = call;
    this.request = request;
    this.recordKey = request.key().createRecordKey();
  }

  void closeKey() {
    router.routeRead(
        new ReadRouter.ReadOptions(call, request.priority()),
        FRESH,
        List.of(recordKey),
        this::handleRead);
  }

  private void handleRead(ClientMessage message) {
    if (!(message instanceof ReadReply reply)) {
      call.sendReply(message);
      return;
    }
    VersionedValue record = reply.values().getFirst();
    if (record.isOmitted()) {
      sendStatus(Status.UNDECIDED, 0);
    } else if (IdempotencyRecord.isOutcome(record)) {
      handleStoredOutcome(record, reply.snapshot());
    } else if (isFencedByOtherWrite) {
      sendStatus(Status.CLOSED, reply.snapshot());
    } else {
      var reads = new ReadSet(new long[] {recordKey.getHash()}, List.of());
      appendWrite(
          reply.snapshot(), reads, KeyRemovals.markReplacement(request.createMutation(), record));
    }
  }

  private void handleStoredOutcome(VersionedValue record, long snapshot) {
    storedOutcome = record;
    if (request.key().mayBeOfLaterRequest(record.expiryMillis())) {
      // Only replay knows whether the deadline has passed, also before a reset of log time.
      appendWrite(
          snapshot, ReadSet.EMPTY, List.of(Mutation.ofDelete(IdempotencyRecord.ABSENT_KEY)));
    } else {
      sendStatus(Status.FOUND, snapshot);
    }
  }

  private void appendWrite(long snapshot, ReadSet reads, List<Mutation> writes) {
    ReadSet limitedReads = request.key().addDeadline(reads);
    appendRecord(
        id -> new TransactionRecord(id, snapshot, snapshot, limitedReads, writes, List.of()),
        /* isResubmission= */ false);
  }

  private void appendRecord(
      Function<TransactionId, TransactionRecord> recordFactory, boolean isResubmission) {
    ClientCall step =
        call.createStep(message -> {
          if (!(message instanceof CommitReply reply)) {
            call.sendReply(message);
          } else if (reply.isFromLog()) {
            handleVerdict(reply.outcome());
          } else if (!isResubmission && isWriteConflict(reply.outcome())) {
            // The filter also knows writes that never commit, and passes a resubmission.
            appendRecord(recordFactory, /* isResubmission= */ true);
          } else {
            sendStatus(Status.UNDECIDED, 0);
          }
        });
    ownRecords.appendWrite(step, request.priority(), isResubmission, recordFactory);
  }

  private void handleVerdict(Outcome outcome) {
    if (outcome.verdict() == Verdict.COMMITTED) {
      sendStatus(storedOutcome.isPresent() ? Status.FOUND : Status.CLOSED, outcome.position());
    } else if (outcome.isPastDeadline()) {
      sendStatus(Status.FORGOTTEN, outcome.position());
    } else if (isWriteConflict(outcome) && request.isFence() && !request.key().hasDeadline()) {
      isFencedByOtherWrite = true;
      closeKey();
    } else {
      sendStatus(Status.UNDECIDED, 0);
    }
  }

  private static boolean isWriteConflict(Outcome outcome) {
    return outcome.verdict() == Verdict.CONFLICT && !outcome.isReserved();
  }

  private void sendStatus(Status status, long position) {
    VersionedValue record = status == Status.FOUND ? storedOutcome : VersionedValue.ABSENT;
    call.sendReply(new CloseKeyReply(request.requestId(), status, position, record));
  }
}
