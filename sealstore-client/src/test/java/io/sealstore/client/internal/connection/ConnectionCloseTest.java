package io.sealstore.client.internal.connection;

import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Closing one of several connections of a thread. */
class ConnectionCloseTest {
  private static final Key SEAT = Key.of("seat", "a");

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void failsOnlyItsOwnCallsAndNeverReconnects() {
    var commit =
        cluster.client.runTransaction(
            tx -> tx.get(SEAT).thenAccept(value -> tx.put(SEAT, new byte[1])));
    cluster.answerRead(SNAPSHOT, VersionedValue.ABSENT);
    cluster.receiveRequest(CommitRequest.class);
    var read = cluster.client.runReadOnly(tx -> tx.get(SEAT));
    cluster.receiveRequest(ReadRequest.class);
    var otherClient = cluster.core.createClient(cluster.core.createChannel(0, null));
    var otherRead = otherClient.runReadOnly(tx -> tx.get(SEAT));

    cluster.channel.close();
    cluster.channel.close();
    var lateRead = cluster.client.runReadOnly(tx -> tx.get(SEAT));
    cluster.advanceTime(1);
    cluster.answerRead(SNAPSHOT, VersionedValue.ABSENT);
    cluster.advanceTime(10_000);

    assertThat(getFailure(commit, OutcomeUnknownException.class).getTransactionId()).isNotEmpty();
    assertThat(List.of(read, lateRead))
        .map(result -> getFailure(result, NotAppliedException.class).getReason())
        .containsOnly(Reason.CLOSED);
    assertThat(getValue(otherRead).value()).isEmpty();
    assertThat(cluster.openPeers).containsExactly(cluster.getLastPeer());
    assertThat(cluster.hasRequests()).isFalse();
  }
}
