package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks with a high latency and unused bandwidth serve many bytes in flight. */
class SlowDiskLoadScenarioTest {
  private static final int WRITER_COUNT = 25;
  private static final byte[] VALUE = new byte[200_000];
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(20);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private int commitCount;
  private int failureCount;

  @ParameterizedTest
  @ValueSource(ints = {400, 700})
  void commitsAndExpiresAfterLossesOnSlowDisks(int latencyMillis) {
    SimulatedClient client = cluster.connectClient();
    cluster.waitForResult(
        client
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT,
                Map.of(),
                writes -> writes.put(Key.of("hold", "1"), new byte[1], TIME_TO_LIVE)));
    long latencyNanos = Duration.ofMillis(latencyMillis).toNanos();
    cluster.getNodes(Role.STORAGE).forEach(node -> node.setDiskLatency(latencyNanos));
    for (int index = 0; index < WRITER_COUNT; index++) {
      writeRepeatedly(client, Key.of("bulk", "p" + index));
    }
    cluster.runFor(TIME_TO_LIVE);
    assertThat(cluster.getNodes(Role.GATEWAY))
        .anyMatch(node -> node.getCounter("append_losses") > 0);
    commitCount = 0;
    failureCount = 0;

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(failureCount).isZero();
    assertThat(commitCount).isGreaterThan(2 * WRITER_COUNT);
    assertThat(cluster.getVerdictOracle().getExpiryOracle().hasRecordExpiringBy(Long.MAX_VALUE))
        .isFalse();
  }

  private void writeRepeatedly(SimulatedClient client, Key key) {
    var _ =
        client
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT, Map.of(), writes -> writes.put(key, VALUE))
            .whenComplete((_, failure) -> {
              commitCount += failure == null ? 1 : 0;
              failureCount += failure == null ? 0 : 1;
              client
                  .getProcess()
                  .schedule(Duration.ofMillis(300).toNanos(), () -> writeRepeatedly(client, key));
            });
  }
}
