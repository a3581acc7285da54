package io.sealstore.simulator;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An idempotency key is deleted after its expiry time, while an abandoned pin keeps its record. */
class PinnedKeyScenarioTest {
  private static final String KEY_NAME = "order-1";
  private static final Key RECORD_KEY = IdempotencyRecord.createKey(KEY_NAME);
  private static final TransactionOptions ORDER =
      DEFAULT.withIdempotencyKey(IdempotencyKey.of(KEY_NAME).withLifetime(Duration.ofMillis(200)));
  private static final int MAX_PIN_COUNT = 256;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final Set<TransactionId> deletionIds = new HashSet<>();
  private long pinEndMillis;

  @BeforeEach
  void pinExpiringKey() {
    assertThat(isOrderDuplicate()).isFalse();
    pinKey(/* reservationId= */ 1, RECORD_KEY);
    pinEndMillis = cluster.getSimulation().getWallClockMillis() + Pin.DURATION_MILLIS;
    cluster.runFor(Duration.ofMillis(500));
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CommitRequest request
              && request.transaction().mutations().getFirst().key().equals(RECORD_KEY)) {
            deletionIds.add(request.transaction().id());
          }
        });
  }

  /** The other commits keep the gateway's knowledge of log time ahead of most snapshots. */
  @Test
  void retriesDeletionSlowlyInBusyLogUntilPinEnds() {
    var deletion = client.deleteIdempotencyKey(DEFAULT, KEY_NAME);
    commitUntilDone(cluster.connectClient().getApi(), deletion);

    assertThat(cluster.waitForResult(deletion)).isFalse();
    assertThat(deletionIds).hasSizeBetween(2, 30);
    assertThat(isOrderDuplicate()).isFalse();
  }

  @Test
  void endsDeletionWhenNewerPinsEvictTheOldest() {
    var deletion = client.deleteIdempotencyKey(DEFAULT, KEY_NAME);
    cluster.runFor(Duration.ofMillis(300));
    assertThat(deletion).isNotDone();

    for (int index = 0; index < MAX_PIN_COUNT; index++) {
      pinKey(/* reservationId= */ 2 + index, Key.of("seat", "seat-" + index));
    }

    assertThat(cluster.waitForResult(deletion)).isFalse();
    assertThat(cluster.getSimulation().getWallClockMillis()).isLessThan(pinEndMillis - 500);
    assertThat(isOrderDuplicate()).isFalse();
  }

  /** Claims {@code key} for an attempt that has read an expiring record, and never commits. */
  private void pinKey(long reservationId, Key key) {
    ReadSet reads =
        new ReadSet(new long[] {key.getHash()}, List.of())
            .limitValidUntil(cluster.getSimulation().getWallClockMillis());
    var claim = new Claim(reads, List.of(key), /* attemptMicros= */ 1000, /* isStarving= */ true);
    cluster
        .getOperator()
        .sendRequest(
            "gateway-0",
            requestId ->
                new ReserveRequest(
                    requestId,
                    Priority.NORMAL,
                    reservationId,
                    claim,
                    /* timeoutMillis= */ 1000,
                    /* remainingMillis= */ 1000));
  }

  private boolean isOrderDuplicate() {
    return cluster
        .waitForResult(
            client.commitConditionally(
                ORDER, List.of(), writes -> writes.put(Key.of("order", "1"), new byte[1])))
        .isDuplicate();
  }

  private void commitUntilDone(AsyncSealstoreClient writer, CompletableFuture<?> call) {
    while (!call.isDone()) {
      cluster.waitForResult(
          writer.commitConditionally(
              DEFAULT, List.of(), writes -> writes.put(Key.of("order", "2"), new byte[1])));
    }
  }
}
