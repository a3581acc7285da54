package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.protocol.transaction.VersionedValue.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.transaction.TableRow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls that wait for a stage of their caller. */
class UnfinishedStageTest {
  private static final Key SEAT = Key.of("seat", "a");

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final CompletableFuture<Boolean> stage = new CompletableFuture<>();

  @ParameterizedTest
  @EnumSource(names = {"TIMEOUT", "CLOSED"})
  void endsTransactionAndNeverCommitsIt(Reason reason) {
    var result =
        cluster.client.runTransaction(tx ->
            tx.get(SEAT)
                .thenCompose(seat -> {
                  tx.put(SEAT, new byte[1]);
                  return stage;
                }));
    cluster.answerRead(SNAPSHOT, ABSENT);

    checkEnd(result, reason);
  }

  @ParameterizedTest
  @EnumSource(names = {"TIMEOUT", "CLOSED"})
  void endsTableScan(Reason reason) {
    var result = cluster.client.scanTable(DEFAULT, "seat", page -> stage);
    long requestId = cluster.receiveRequest(TableScanRequest.class).requestId();
    cluster.sendReply(
        new TableScanReply(
            requestId, SNAPSHOT, 1, List.of(new TableRow(SEAT, 1, new byte[0])), new byte[0], 0));

    checkEnd(result, reason);
  }

  private void checkEnd(CompletableFuture<?> result, Reason reason) {
    cluster.advanceTime(DEFAULT.timeout().toMillis() - 100);
    assertThat(result).isNotDone();
    if (reason == Reason.CLOSED) {
      cluster.channel.close();
    }
    cluster.advanceTime(reason == Reason.CLOSED ? 1 : 200);

    assertThat(getFailure(result, NotAppliedException.class).getReason()).isEqualTo(reason);
    cluster.discardRequests();
    stage.complete(true);
    assertThat(cluster.hasRequests()).isFalse();
  }
}
