package io.sealstore.transaction.gateway.admission;

import io.sealstore.log.SequenceMap;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import java.util.HashMap;
import java.util.Map;

/**
 * Answers a commit that its client has sent again from the copy that is in flight. Appending each
 * copy would multiply the load of a slow log. Copies are rare, so a commit enters the index by
 * transaction id only once one has arrived.
 */
public final class CommitCopies {
  /** Appending a smaller commit again costs little. */
  private static final long MIN_LARGE_COMMIT_BYTES = 256 << 10;

  private static final long NO_COPY = 0;

  private record CommitKey(long sessionId, TransactionId id) {
    static CommitKey ofCall(ClientCall call) {
      return new CommitKey(call.session().id, call.getCommitId());
    }
  }

  private static final class IndexedCommit {
    final long sequence;

    /** That of the latest copy. The client has given up the earlier ones. */
    long copyRequestId = NO_COPY;

    IndexedCommit(long sequence) {
      this.sequence = sequence;
    }
  }

  private final SequenceMap<ClientCall> unindexedCalls = new SequenceMap<>();
  private final Map<CommitKey, IndexedCommit> commitsByKey = new HashMap<>();
  private long lastSequence;

  CommitCopies() {}

  /** Answers {@code requestId} from an earlier copy of {@code id}, now or when that ends. */
  public boolean tryAddCopy(ClientSession session, TransactionId id, long requestId) {
    Outcome outcome = session.findRecentOutcome(id);
    if (outcome != null) {
      session.client.send(new CommitReply(requestId, outcome, /* isFromLog= */ true));
      return true;
    }
    for (ClientCall call : unindexedCalls.listValues()) {
      unindexedCalls.remove(call.commitSequence);
      commitsByKey.putIfAbsent(CommitKey.ofCall(call), new IndexedCommit(call.commitSequence));
    }
    IndexedCommit commit = commitsByKey.get(new CommitKey(session.id, id));
    if (commit != null) {
      commit.copyRequestId = requestId;
    }
    return commit != null;
  }

  void addCommit(ClientCall call) {
    call.commitSequence = ++lastSequence;
    unindexedCalls.put(call.commitSequence, call);
  }

  /** Follows the {@code reply} to a call of {@link #addCommit}. */
  void finishCommit(ClientCall call, ClientMessage reply) {
    if (call.sizeBytes() >= MIN_LARGE_COMMIT_BYTES
        && reply instanceof CommitReply decided
        && decided.outcome().verdict() == Verdict.COMMITTED) {
      call.session().recordOutcome(call.getCommitId(), decided.outcome());
    }
    if (unindexedCalls.remove(call.commitSequence) == null) {
      answerCopy(call, reply);
    }
  }

  private void answerCopy(ClientCall call, ClientMessage reply) {
    var key = CommitKey.ofCall(call);
    IndexedCommit commit = commitsByKey.get(key);
    if (commit == null || commit.sequence != call.commitSequence) {
      return;
    }
    commitsByKey.remove(key);
    if (commit.copyRequestId != NO_COPY) {
      // Any other answer depends on when the request arrived, so the client must send it again.
      call.session()
          .client
          .send(
              reply instanceof CommitReply decided
                      && decided.isFromLog()
                      && decided.mismatches().isEmpty()
                  ? new CommitReply(commit.copyRequestId, decided.outcome(), /* isFromLog= */ true)
                  : new CommitReply(
                      commit.copyRequestId, ClientCall.NO_VERDICT, /* isFromLog= */ false));
    }
  }
}
