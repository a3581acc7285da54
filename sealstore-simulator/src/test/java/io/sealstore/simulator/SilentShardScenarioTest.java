package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of two shards has no reader that answers. */
class SilentShardScenarioTest {
  private static final String TABLE = "seats";

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 2, 0).withProductionSizes());

  private final List<String> silentIds = List.of("reader-0", "reader-2");

  /** A reader that has never answered a gateway counts as dead there. */
  @BeforeEach
  void waitUntilGatewaysAreReady() {
    cluster.waitUntil(() -> !listReadyMetrics().contains(0L), Duration.ofSeconds(5));
    cluster.runFor(Duration.ofMillis(500));
  }

  @Test
  void commitsOnOtherShardOfSameConnection() {
    SimulatedClient client = cluster.connectClient();
    silentIds.forEach(nodeId -> cluster.getNode(nodeId).pause());
    List<CompletableFuture<?>> results = new ArrayList<>();

    for (int index = 0; index < 12_000; index++) {
      Key key = Key.of(TABLE, "p" + index);
      var result =
          client
              .getApi()
              .runTransaction(transaction ->
                  transaction
                      .get(key)
                      .thenAccept(_ -> transaction.put(key, new byte[1]))
                      .thenApply(_ -> true));
      if (BucketRange.ofShard(1, 2).contains(BucketRange.getBucket(key.getPartitionHash()))) {
        results.add(result);
      }
      cluster.runFor(Duration.ofNanos(333_000));
    }
    cluster.runFor(Duration.ofMillis(100));

    assertThat(results.stream().filter(result -> result.state() != Future.State.SUCCESS).count())
        .isZero();
  }

  @Test
  void keepsGatewaysReady() {
    silentIds.forEach(nodeId -> cluster.getNode(nodeId).pause());

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(listReadyMetrics()).containsExactly(1L, 1L);
  }

  @Test
  void makesOnlyGatewayThatIsCutOffFromShardUnready() {
    var _ = cluster.getNetwork().blockLinks(List.of("gateway-0"), silentIds);

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(listReadyMetrics()).containsExactly(0L, 1L);
  }

  private List<Long> listReadyMetrics() {
    return cluster.getNodes(Role.GATEWAY).stream()
        .map(node -> node.getMetric("gateway_ready"))
        .toList();
  }
}
