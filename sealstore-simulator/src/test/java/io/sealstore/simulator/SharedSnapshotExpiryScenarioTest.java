package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.SnapshotClient.Result;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rule 13: a snapshot whose position a caller takes to other calls has no overdue record. */
class SharedSnapshotExpiryScenarioTest {
  private static final Key HOLD = Key.of("hold", "1");
  private static final Key SEAT = Key.of("seat", "1");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));

  private final SimulatedClient client = cluster.connectClient();

  @Test
  void omitsRecordThatExpiredBeforeReadOfAnotherKey() {
    commitHold(Duration.ofSeconds(1));
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(4));
    MessageRule ticks = ExpiryFaults.holdTicksAndPurges(cluster);
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::resume);

    var first = startRead(SEAT, /* snapshot= */ null);
    cluster.runFor(Duration.ofMillis(150));
    ticks.releaseMessages();

    assertThat(readHoldAt(cluster.waitForResult(first).snapshot())).isEmpty();
  }

  @Test
  void keepsRecordThatExpiresLaterAndAppendsNothingToIdleLog() {
    commitHold(Duration.ofSeconds(6));
    cluster.runFor(Duration.ofSeconds(4));
    long endOffset = cluster.getLogOracle().getEndOffset();

    Snapshot snapshot = cluster.waitForResult(startRead(SEAT, /* snapshot= */ null)).snapshot();

    assertThat(cluster.getLogOracle().getEndOffset()).isEqualTo(endOffset);
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(readHoldAt(snapshot)).isPresent();
  }

  private void commitHold(Duration timeToLive) {
    cluster.waitForResult(
        client
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT,
                List.of(),
                writes -> writes.put(HOLD, new byte[1], timeToLive)));
  }

  /** Uses only the position, as an HTTP request with {@code atPosition} does. */
  private Optional<byte[]> readHoldAt(Snapshot snapshot) {
    return cluster
        .waitForResult(startRead(HOLD, Snapshot.ofHistory(LogIds.NONE, snapshot.position())))
        .value();
  }

  private CompletableFuture<Result<Optional<byte[]>>> startRead(
      Key key, @Nullable Snapshot snapshot) {
    var started = new CompletableFuture<CompletableFuture<Result<Optional<byte[]>>>>();
    client
        .getProcess()
        .runEvent(() ->
            started.complete(
                SnapshotClient.of(client.getApi())
                    .runReadOnly(TransactionOptions.DEFAULT, snapshot, view -> view.get(key))));
    return started.thenCompose(Function.identity());
  }
}
