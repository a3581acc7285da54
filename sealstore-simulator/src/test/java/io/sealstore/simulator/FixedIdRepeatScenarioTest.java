package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A caller sends one request under two fixed ids through two clients, as over HTTP. */
class FixedIdRepeatScenarioTest {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT
          .withIdempotencyKey(IdempotencyKey.of("payment"))
          .withTimeout(Duration.ofMillis(100));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));

  private final SimulatedClient isolatedClient = cluster.connectClient();
  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void namesOwnIdWhileEarlierIdIsUnresolved() {
    var _ =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.senderId().equals(isolatedClient.getId())
                    && sent.message() instanceof CommitRequest);
    String firstId = cluster.waitForResult(client.createTransactionId(OPTIONS));
    assertOutcomeIsUnknown(firstId);
    assertThat(cluster.waitForResult(client.resolveOutcome(OPTIONS, firstId))).isEmpty();
    String secondId = cluster.waitForResult(client.createTransactionId(OPTIONS));
    sellSeat(client, secondId);

    assertOutcomeIsUnknown(secondId);
  }

  private void assertOutcomeIsUnknown(String transactionId) {
    assertThatThrownBy(() -> sellSeat(isolatedClient.getApi(), transactionId))
        .cause()
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            failure -> assertThat(failure.getTransactionId()).isEqualTo(transactionId));
  }

  private void sellSeat(AsyncSealstoreClient sender, String transactionId) {
    cluster.waitForResult(
        sender.commitConditionally(
            OPTIONS,
            transactionId,
            List.of(),
            writes -> writes.put(Key.of("seat", "17"), new byte[1])));
  }
}
