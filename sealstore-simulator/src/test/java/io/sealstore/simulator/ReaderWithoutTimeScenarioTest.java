package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ReaderMessage.ClockRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The readers follow the log, but get no clock readings, so they delete nothing. */
class ReaderWithoutTimeScenarioTest {
  private static final Key OVERDUE_HOLD = Key.of("hold", "1");
  private static final Key VALID_HOLD = Key.of("hold", "2");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final Set<String> readerIds = new TreeSet<>();

  @Test
  void withholdsOnlyOverdueHoldAfterRestart() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> {
              writes.put(OVERDUE_HOLD, new byte[1], Duration.ofSeconds(2));
              writes.put(VALID_HOLD, new byte[1], Duration.ofMinutes(1));
            }));
    MessageRule clockRequests = holdClockRequestsOfReaders();
    cluster.runFor(Duration.ofMillis(500));
    for (String readerId : readerIds) {
      cluster.getNode(readerId).kill();
      cluster.getNode(readerId).start();
    }
    cluster.runFor(Duration.ofSeconds(10));

    var overdueRead = client.runReadOnly(view -> view.get(OVERDUE_HOLD));
    var validRead = client.runReadOnly(view -> view.get(VALID_HOLD));
    assertThat(cluster.waitForResult(validRead).value()).isPresent();
    cluster.runFor(Duration.ofSeconds(1));
    clockRequests.dropMessages();

    assertThat(cluster.waitForResult(overdueRead).value()).isEmpty();
  }

  private MessageRule holdClockRequestsOfReaders() {
    return cluster
        .getNetwork()
        .holdMessages(sent -> {
          boolean isHeld =
              sent.message() instanceof ClockRequest && sent.senderId().startsWith("reader");
          if (isHeld) {
            readerIds.add(sent.senderId());
          }
          return isHeld;
        });
  }
}
