package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One process offers an open loop through many connections to the first of three gateways. */
class CongestedGatewayScenarioTest {
  private static final int VISITS_PER_MILLI = 16;
  private static final int VISITS_PER_COMMIT = 8;
  private static final Duration MESSAGE_COST = Duration.ofNanos(10_000);
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER);

  @AutoClose
  private final SimulatedCluster cluster =
      ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 2000);

  private final List<SimulatedNode> gateways = cluster.getNodes(Role.GATEWAY);
  private final SimulatedClient process = cluster.connectClient();
  private final List<AsyncSealstoreClient> clients =
      Stream.generate(() -> process.createConnection(/* gatewayIndex= */ 0)).limit(500).toList();
  private final List<Long> latenciesMillis = new ArrayList<>();
  private int visitCount;
  private int failureCount;
  private int otherGatewayReadCount;

  CongestedGatewayScenarioTest() {
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof ReadRequest && sent.senderId().equals(process.getId())) {
            otherGatewayReadCount += sent.receiverId().equals(gateways.getFirst().getId()) ? 0 : 1;
          }
        });
    gateways.forEach(gateway -> gateway.getHost().setExtraMessageCost(MESSAGE_COST));
    runVisits(/* durationMillis= */ 3000);
    assertThat(otherGatewayReadCount).isZero();
    latenciesMillis.clear();
  }

  @Test
  void readsAtOtherGatewaysWhileOwnHasLostHalfOfItsCapacity() {
    gateways.getFirst().getHost().setExtraMessageCost(MESSAGE_COST.multipliedBy(2));
    runVisits(/* durationMillis= */ 3000);
    gateways.getFirst().getHost().setExtraMessageCost(MESSAGE_COST);
    runVisits(/* durationMillis= */ 1000);

    assertThat(failureCount).isZero();
    latenciesMillis.sort(null);
    assertThat(latenciesMillis.get(latenciesMillis.size() / 2)).isLessThan(50);
  }

  @Test
  void queuesBacklogOfSlowReaders() {
    assertNoFailureWithSlowReaders(/* durationMillis= */ 1000);
  }

  @Test
  @ExpectedToFail(value = "refusals-at-peak", withExceptions = AssertionError.class)
  void refusesNothingWhileReadersAreSlowForSeconds() {
    assertNoFailureWithSlowReaders(/* durationMillis= */ 4000);
  }

  private void assertNoFailureWithSlowReaders(int durationMillis) {
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    readers.forEach(reader -> reader.getHost().setExtraMessageCost(Duration.ofNanos(100_000)));
    runVisits(durationMillis);
    readers.forEach(reader -> reader.getHost().setExtraMessageCost(Duration.ZERO));
    runVisits(/* durationMillis= */ 3000);

    assertThat(failureCount).isZero();
  }

  private void runVisits(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      for (int count = 0; count < VISITS_PER_MILLI; count++) {
        startVisit(visitCount++);
      }
      cluster.runFor(Duration.ofMillis(1));
    }
  }

  private void startVisit(int visitIndex) {
    long startNanos = cluster.getSimulation().getNanoTime();
    Key key = Key.of("seat", Integer.toString(visitIndex));
    var _ =
        clients
            .get(visitIndex % clients.size())
            .runTransaction(
                OPTIONS,
                transaction ->
                    transaction
                        .get(key)
                        .thenAccept(_ -> {
                          if (visitIndex % VISITS_PER_COMMIT == 0) {
                            transaction.put(key, new byte[1]);
                          }
                        }))
            .whenComplete((_, failure) -> {
              failureCount += failure == null ? 0 : 1;
              latenciesMillis.add(
                  Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos).toMillis());
            });
  }
}
