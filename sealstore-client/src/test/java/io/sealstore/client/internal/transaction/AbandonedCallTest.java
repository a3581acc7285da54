package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.protocol.transaction.VersionedValue.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** A call whose future the caller has completed starts no further commit. */
class AbandonedCallTest {
  private static final Key SEAT = Key.of("seat", "a");

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void sendsNoCommitOfSlowFunction() {
    var stage = new CompletableFuture<Boolean>();
    var call =
        cluster.client.runTransaction(
            tx -> tx.get(SEAT).thenCompose(seat -> stage).thenRun(() -> tx.delete(SEAT)));
    cluster.answerRead(SNAPSHOT, ABSENT);

    call.completeExceptionally(new TimeoutException());
    stage.complete(true);

    assertNoCommit();
  }

  @Test
  void sendsNoRetryOfConditionalCommit() {
    var call =
        cluster.client.commitConditionally(DEFAULT, List.of(), writes -> writes.delete(SEAT));
    cluster.answerRead(SNAPSHOT);

    call.cancel(false);
    cluster.answerCommit(Verdict.SNAPSHOT_TOO_OLD, 0, /* isFromLog= */ true);

    assertNoCommit();
  }

  @Test
  void sendsNoCommitOfSingleAttempt() {
    AsyncTransaction transaction = cluster.client.beginTransaction(DEFAULT);
    transaction.delete(SEAT);

    transaction.commit().cancel(false);
    cluster.answerRead(SNAPSHOT);

    assertNoCommit();
  }

  @Test
  void sendsNoCommitOfRangeDeletion() {
    cluster.client.deleteRange(DEFAULT, ScanQuery.ofPartition(SEAT)).cancel(false);
    long requestId = cluster.receiveRequest(ScanRequest.class).requestId();
    var row = new Row(SEAT.getSortKeyBytes(), 1, new byte[1]);
    cluster.sendReply(new ScanReply(requestId, SNAPSHOT, List.of(row), false, new byte[0]));

    assertNoCommit();
  }

  private void assertNoCommit() {
    cluster.advanceTime(100);
    assertThat(cluster.isNextRequest(CommitRequest.class)).isFalse();
  }
}
