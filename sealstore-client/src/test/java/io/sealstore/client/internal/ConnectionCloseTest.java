package io.sealstore.client.internal;

import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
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
    ClientCore core = cluster.connection.core;
    GatewayConnection otherConnection = core.createConnection(0);
    var otherRead = otherConnection.createClient().runReadOnly(tx -> tx.get(SEAT));

    cluster.connection.close();
    cluster.connection.close();
    var lateRead = cluster.client.runReadOnly(tx -> tx.get(SEAT));
    cluster.advanceTime(1);
    cluster.answerRead(SNAPSHOT, VersionedValue.ABSENT);
    cluster.advanceTime(10_000);

    assertThat(getFailure(commit, OutcomeUnknownException.class).getTransactionId()).isNotEmpty();
    assertThat(List.of(read, lateRead))
        .map(result -> getFailure(result, NotAppliedException.class).getReason())
        .containsOnly(Reason.CLOSED);
    assertThat(getValue(otherRead).value()).isEmpty();
    assertThat(core.connectionsByPeer.values()).containsExactly(otherConnection);
    assertThat(cluster.hasRequests()).isFalse();
  }
}
