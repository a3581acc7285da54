package io.sealstore.transaction.gateway.commit;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Sends a client the outcome of its commit. After a conflict it first runs the {@link RetryRead}:
 * the read that the client would send next.
 */
final class CommitReplier implements PendingCommit.OutcomeHandler {
  private final ReadRouter router;

  /** Lacks the marker that the gateway adds to a deletion of idempotency keys. */
  private final TransactionRecord sentRecord;

  private final RetryRead retryRead;
  private final long firstChangeMinimum;

  CommitReplier(ReadRouter router, CommitRequest request) {
    this.router = router;
    this.sentRecord = request.transaction();
    this.retryRead = request.retryRead();
    this.firstChangeMinimum = request.firstChangeMinimum();
  }

  @Override
  public void handleOutcome(PendingCommit commit, Outcome outcome, boolean isFromLog) {
    ClientCall call = commit.call;
    if (outcome.verdict() == Verdict.COMMITTED && commit.hasLiveExpiringWrites()) {
      call.sendReply(
          new CommitReply(
              call.requestId(),
              outcome,
              /* isFromLog= */ true,
              /* snapshot= */ 0,
              List.of(),
              List.of(),
              ReadTime.NONE,
              commit.expiryBaseMillis));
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

  /**
   * Answers {@code call} without the values if they are unavailable. It omits those of the keys
   * that the record has not read, which would often need a further shard.
   */
  private void sendValues(
      ClientCall call, Submission submission, Outcome outcome, boolean isFromLog) {
    TransactionRecord record = submission.transaction();
    long[] readHashes = record.reads().keyHashes().clone();
    Arrays.sort(readHashes);
    Predicate<Key> isRead = key -> Arrays.binarySearch(readHashes, key.getHash()) >= 0;
    List<Key> writtenKeys = sentRecord.listWrittenKeys();
    List<Key> readKeys = new ArrayList<>(writtenKeys);
    readKeys.removeIf(isRead.negate());
    router.routeRead(
        new ReadRouter.ReadOptions(call, submission.priority()),
        createSelector(record.snapshot(), outcome, isFromLog),
        readKeys,
        reply -> {
          if (!(reply instanceof ReadReply read)) {
            call.sendOutcome(outcome, isFromLog);
            return;
          }
          Iterator<VersionedValue> readValues = read.values().iterator();
          List<VersionedValue> values = new ArrayList<>(writtenKeys.size());
          for (Key key : writtenKeys) {
            values.add(isRead.test(key) ? readValues.next() : VersionedValue.OMITTED);
          }
          call.sendReply(
              new CommitReply(
                  call.requestId(),
                  outcome,
                  isFromLog,
                  read.snapshot(),
                  values,
                  List.of(),
                  read.time()));
        });
  }

  /** Only the log's position is certain to be released (rule 9). */
  private SnapshotSelector createSelector(long snapshot, Outcome outcome, boolean isFromLog) {
    long position = isFromLog ? outcome.position() : snapshot;
    if (retryRead == RetryRead.FRESH) {
      return new SnapshotSelector(Mode.FRESH, position, outcome.position());
    }
    return firstChangeMinimum == 0
        ? new SnapshotSelector(Mode.AT_LEAST, position, outcome.position())
        : SnapshotSelector.ofFirstChange(
            snapshot, Math.max(snapshot, firstChangeMinimum), outcome.position());
  }
}
