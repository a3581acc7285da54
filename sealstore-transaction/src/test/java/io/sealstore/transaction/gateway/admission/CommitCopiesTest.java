package io.sealstore.transaction.gateway.admission;

import static io.sealstore.protocol.transaction.Priority.NORMAL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.gateway.RecordingPeer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CommitCopiesTest {
  private static final Outcome COMMITTED = new Outcome(Verdict.COMMITTED, 1, 0);
  private static final TransactionId FIRST_ID = new TransactionId(1, 0, 1);
  private static final TransactionId SECOND_ID = new TransactionId(1, 1, 2);

  @AutoClose private final TestNetwork network = new TestNetwork();
  private final Environment environment = network.startNode("gateway");
  private final AdmissionControl admission =
      new AdmissionControl(environment, 1 << 20, () -> 0, new DiskPressureTracker(environment));
  private final CommitCopies copies = admission.commitCopies;
  private final RecordingPeer client = new RecordingPeer();
  private final ClientSession session = admission.getSession(client);

  @Test
  void answersLatestCopyOfEachCommit() {
    ClientCall first = startCommit(1, FIRST_ID);
    assertThat(copies.tryAddCopy(session, FIRST_ID, 2)).isTrue();
    ClientCall second = startCommit(3, SECOND_ID);
    assertThat(copies.tryAddCopy(session, SECOND_ID, 4)).isTrue();
    assertThat(copies.tryAddCopy(session, FIRST_ID, 5)).isTrue();

    first.sendOutcome(COMMITTED, /* isFromLog= */ true);
    second.sendOutcome(COMMITTED, /* isFromLog= */ true);

    assertThat(client.messages)
        .containsExactly(createReply(1), createReply(5), createReply(3), createReply(4));
  }

  @Test
  void forgetsEndedCommitsWhetherIndexedOrNot() {
    ClientCall indexed = startCommit(1, FIRST_ID);
    assertThat(copies.tryAddCopy(session, SECOND_ID, 2)).isFalse();
    startCommit(2, SECOND_ID).sendOutcome(COMMITTED, /* isFromLog= */ true);
    indexed.sendOutcome(COMMITTED, /* isFromLog= */ true);

    assertThat(copies.tryAddCopy(session, FIRST_ID, 3)).isFalse();
    assertThat(copies.tryAddCopy(session, SECOND_ID, 4)).isFalse();
    assertThat(client.messages).containsExactly(createReply(2), createReply(1));
  }

  @Test
  void matchesNoCopyOfOtherConnection() {
    startCommit(1, FIRST_ID);

    assertThat(copies.tryAddCopy(admission.getSession(new RecordingPeer()), FIRST_ID, 2)).isFalse();
  }

  @Test
  void keepsCopyWithFirstOfTwoCommitsThatShareId() {
    ClientCall first = startCommit(1, FIRST_ID);
    ClientCall second = startCommit(2, FIRST_ID);
    assertThat(copies.tryAddCopy(session, FIRST_ID, 3)).isTrue();

    second.sendOutcome(COMMITTED, /* isFromLog= */ true);
    first.sendOutcome(COMMITTED, /* isFromLog= */ true);

    assertThat(client.messages).containsExactly(createReply(2), createReply(1), createReply(3));
  }

  private ClientCall startCommit(long requestId, TransactionId id) {
    List<Mutation> writes = List.of(Mutation.ofDelete(Key.of("seats", "A1")));
    var record = new TransactionRecord(id, 0, 0, ReadSet.EMPTY, writes, List.of());
    ClientCall call =
        requireNonNull(
            admission.admitRequest(session, ClientCall.Kind.COMMIT, requestId, NORMAL, true, 100));
    call.startCommit(new CommitRequest(requestId, NORMAL, false, record, List.of()), 0);
    return call;
  }

  private static CommitReply createReply(long requestId) {
    return new CommitReply(requestId, COMMITTED, /* isFromLog= */ true);
  }
}
