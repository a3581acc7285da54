package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.transaction.Mutation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The expiry time of a record that the reading transaction has put. */
class OwnWritesTest {
  private static final Key HOLD = Key.of("hold", "p", "a");

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void keepsTimeToLiveInPutWithExpiryTimeOfOwnWrite() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    tx.put(HOLD, new byte[1], Duration.ofSeconds(7));
    Instant expiryTime = getValue(tx.getRecord(HOLD)).orElseThrow().expiryTime().orElseThrow();
    var page = tx.scan(ScanQuery.ofPartition(HOLD));
    long requestId = cluster.receiveRequest(ScanRequest.class).requestId();
    cluster.sendReply(new ScanReply(requestId, SNAPSHOT, List.of(), false, new byte[0]));

    tx.put(HOLD, new byte[2], expiryTime);
    tx.put(Key.of("hold", "other"), new byte[2], expiryTime.plusMillis(1));
    var unused = tx.commit();

    assertThat(getValue(page).records().get(0).expiryTime()).contains(expiryTime);
    List<Mutation> mutations = cluster.acceptCommit().transaction().mutations();
    assertThat(mutations)
        .map(Mutation::kind)
        .containsExactly(Mutation.Kind.PUT_WITH_TIME_TO_LIVE, Mutation.Kind.PUT_WITH_EXPIRY_TIME);
    assertThat(mutations.get(0).millis()).isEqualTo(7000);
    assertThat(mutations.get(0).value()).hasSize(2);
  }

  @Test
  void keepsCallersExpiryTimeThatEqualsEstimateOfAnotherKey() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    tx.put(HOLD, new byte[1], Duration.ofSeconds(7));
    Instant estimate = getValue(tx.getRecord(HOLD)).orElseThrow().expiryTime().orElseThrow();
    var page = tx.scan(ScanQuery.ofPartition(HOLD));
    long requestId = cluster.receiveRequest(ScanRequest.class).requestId();
    cluster.sendReply(new ScanReply(requestId, SNAPSHOT, List.of(), false, new byte[0]));
    assertThat(page).isCompleted();

    tx.put(Key.of("offer", "1"), new byte[1], estimate);
    var unused = tx.commit();

    Mutation mutation = cluster.acceptCommit().transaction().mutations().get(1);
    assertThat(mutation.kind()).isEqualTo(Mutation.Kind.PUT_WITH_EXPIRY_TIME);
    assertThat(mutation.millis() - estimate.toEpochMilli()).isBetween(0L, 1L);
  }

  @Test
  void keepsCallersExpiryTimeInMillisecondOfEstimate() {
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    tx.put(HOLD, new byte[1], Duration.ofSeconds(7));
    Instant estimate = getValue(tx.getRecord(HOLD)).orElseThrow().expiryTime().orElseThrow();
    Instant expiryTime = Instant.ofEpochMilli(estimate.toEpochMilli());
    Key otherHold = Key.of("hold", "other");
    var page = tx.scan(ScanQuery.ofPartition(HOLD));
    long requestId = cluster.receiveRequest(ScanRequest.class).requestId();
    cluster.sendReply(new ScanReply(requestId, SNAPSHOT, List.of(), false, new byte[0]));
    assertThat(page).isCompleted();

    tx.put(otherHold, new byte[1], expiryTime);
    assertThat(getValue(tx.getRecord(otherHold)).orElseThrow().expiryTime()).contains(expiryTime);
    var unused = tx.commit();

    Mutation mutation = cluster.acceptCommit().transaction().mutations().get(1);
    assertThat(mutation.kind()).isEqualTo(Mutation.Kind.PUT_WITH_EXPIRY_TIME);
    assertThat(mutation.millis()).isEqualTo(expiryTime.toEpochMilli());
  }
}
