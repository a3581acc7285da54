package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Log time passes an expiry time between the stamp of its put and the commit (rule 13). */
class ExpiredAtCommitScenarioTest extends ClockScenario {
  @Test
  void hidesOwnWriteFromNextAttempt() {
    NodeSettings settings = NodeSettings.DEFAULT.withStaging(StagingSettings.ofInterval(1));
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0).withSettings(settings));
    client = cluster.connectClient().getApi();
    AsyncSealstoreClient other = cluster.connectClient().getApi();
    var isHeld = new AtomicBoolean();
    MessageRule firstBind =
        cluster
            .getNetwork()
            .holdMessages(sent -> sent.message() instanceof BindRequest && !isHeld.getAndSet(true));
    var hold = putExpiringRecord(client, HOLD);
    cluster.waitUntil(isHeld::get, Duration.ofSeconds(1));

    cluster
        .getNodes(Role.STORAGE)
        .forEach(node -> setClockError(node.getId(), Duration.ofHours(1)));
    cluster.waitForResult(putExpiringRecord(other, Key.of("hold", "other")));
    firstBind.releaseMessages();
    cluster.waitForResult(hold);

    var isPresent = new CompletableFuture<Boolean>();
    cluster.waitForResult(
        client.runTransaction(
            tx -> tx.getRecord(HOLD).thenApply(record -> isPresent.complete(record.isPresent()))));
    assertThat(isPresent).isCompletedWithValue(false);
  }

  private static CompletableFuture<?> putExpiringRecord(AsyncSealstoreClient writer, Key key) {
    return writer.commitConditionally(
        TransactionOptions.DEFAULT,
        List.of(),
        writes -> writes.put(key, new byte[1], Duration.ofMinutes(1)));
  }
}
