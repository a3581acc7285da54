package io.sealstore.simulator;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.TransactionResult;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client has been told that another has committed its request, and then the key expires. */
class OverlappingCallScenarioTest {
  private static final Key PAYMENT = Key.of("payment", "1");
  private static final Duration SHORT_LIFETIME = Duration.ofMillis(300);
  private static final Duration LONG_LIFETIME = Duration.ofHours(1);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  /** Overlapping calls are one request (rule 9). Without an overlap, the expiry frees the name. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsKnownResultOnlyWhileEarlierCallRuns(boolean isEarlierCallRunning) {
    if (isEarlierCallRunning) {
      var _ = startPayment(client, LONG_LIFETIME, new CompletableFuture<>());
      cluster.runFor(Duration.ofMillis(50));
    }
    var work = new CompletableFuture<Boolean>();
    var loser = startPayment(client, SHORT_LIFETIME, work);
    cluster.runFor(Duration.ofMillis(50));
    Position first = pay(cluster.connectClient().getApi(), SHORT_LIFETIME).position();
    work.complete(true);
    assertThat(cluster.waitForResult(loser).isDuplicate()).isTrue();
    cluster.runFor(Duration.ofSeconds(1));

    TransactionResult<Void> result = pay(client, LONG_LIFETIME);

    assertThat(result.isDuplicate()).isEqualTo(isEarlierCallRunning);
    assertThat(result.position().equals(first)).isEqualTo(isEarlierCallRunning);
    assertThat(
            cluster
                .waitForResult(client.runReadOnly(view -> view.getRecord(PAYMENT)))
                .value()
                .orElseThrow()
                .version())
        .isEqualTo(result.position().value());
  }

  private TransactionResult<Void> pay(AsyncSealstoreClient payer, Duration lifetime) {
    return cluster.waitForResult(
        startPayment(payer, lifetime, CompletableFuture.completedFuture(true)));
  }

  private static CompletableFuture<TransactionResult<Void>> startPayment(
      AsyncSealstoreClient payer, Duration lifetime, CompletableFuture<Boolean> work) {
    return payer.runTransaction(
        DEFAULT.withIdempotencyKey(
            IdempotencyKey.of("payment-1").withLifetime(lifetime).withFingerprint("request")),
        transaction ->
            transaction
                .get(PAYMENT)
                .thenAcceptBoth(work, (_, _) -> transaction.put(PAYMENT, new byte[1])));
  }
}
