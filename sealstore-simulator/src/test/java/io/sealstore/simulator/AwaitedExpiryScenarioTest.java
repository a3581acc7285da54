package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Only the third reader runs, so a hold is purged 1 s after its expiry. */
class AwaitedExpiryScenarioTest {
  private static final Key AWAITED_HOLD = Key.of("hold", "1");
  private static final Key UNREAD_HOLD = Key.of("unread", "1");
  private static final List<Role> LOG_ROLES = List.of(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE);
  private static final List<Topology.Node> NODES =
      List.of(
          new Topology.Node("node-0", LOG_ROLES, "node-0", 0),
          new Topology.Node("node-1", LOG_ROLES, "node-1", 0),
          new Topology.Node("node-2", LOG_ROLES, "node-2", 0),
          new Topology.Node("gateway", List.of(Role.GATEWAY), "gateway", 0),
          new Topology.Node("reader-0", List.of(Role.READER), "reader-0", 0),
          new Topology.Node("reader-1", List.of(Role.READER), "reader-1", 0),
          new Topology.Node("reader-2", List.of(Role.READER), "reader-2", 0));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          ClusterSpec.of(1, 1, 1, 0)
              .withSettings(NodeSettings.DEFAULT)
              .withTopology(new Topology("simulated", 1, 1, 1, NODES)));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void continuesSweepThatReachesHoldWithOpenDelete() {
    cluster.getNode("reader-0").kill();
    cluster.getNode("reader-1").kill();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.waitForResult(client.runReadOnly(view -> view.get(AWAITED_HOLD)));
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> {
              writes.put(AWAITED_HOLD, new byte[1], Duration.ofSeconds(1));
              writes.put(UNREAD_HOLD, new byte[1], Duration.ofMillis(1600));
            }));
    MessageRule purges = ExpiryFaults.holdPurges(cluster);
    cluster.runFor(Duration.ofMillis(2600));

    var read = client.runReadOnly(view -> view.get(AWAITED_HOLD));
    cluster.runFor(Duration.ofMillis(700));
    purges.releaseMessages();
    cluster.runFor(Duration.ofMillis(700));

    assertThat(cluster.getNode("reader-2").getCounter("reader_expired_records")).isEqualTo(2);
    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  @Test
  void failsNoSingleAttemptWhileThirdReaderSweeps() {
    cluster.getNode("reader-0").kill();
    cluster.getNode("reader-1").kill();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(AWAITED_HOLD, new byte[1], Duration.ofSeconds(1))));
    cluster.runFor(Duration.ofMillis(2600));

    var read =
        client.runReadOnly(
            TransactionOptions.DEFAULT.withMaxAttemptCount(1),
            view -> view.get(Key.of("seat", "1")).thenCompose(_ -> view.get(AWAITED_HOLD)));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(read).isCompleted();
  }
}
