package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that update one key in a closed loop. */
class FairnessScenarioTest {
  private static final Key KEY = Key.of("seat", "section", "1");
  private static final long FAST_THINK_NANOS = MICROSECONDS.toNanos(500);
  private static final long SLOW_THINK_NANOS = MILLISECONDS.toNanos(20);
  private static final Duration DURATION = Duration.ofSeconds(4);

  @AutoClose
  private final SimulatedCluster cluster =
      ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 250);

  @Test
  void commitsSlowClientAboutAsOftenAsFastOnes() {
    var slow = new Client(SLOW_THINK_NANOS);
    List<Client> fastClients = startFastClients(10);

    cluster.runFor(DURATION);

    assertThat(slow.commitCount).isGreaterThan(fastClients.getFirst().commitCount / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10, 100})
  void sharesKeyEvenlyAtNearlyRateOfOneClient(int clientCount) {
    var onlyClient = new Client(FAST_THINK_NANOS);
    cluster.runFor(DURATION);
    onlyClient.isStopped = true;
    List<Client> clients = startFastClients(clientCount);

    cluster.runFor(DURATION);

    var counts = clients.stream().mapToLong(client -> client.commitCount).summaryStatistics();
    assertThat(counts.getSum()).isGreaterThan(onlyClient.commitCount * 7 / 10);
    assertThat(counts.getMin()).isGreaterThan(counts.getMax() / 2);
  }

  private List<Client> startFastClients(int clientCount) {
    return Stream.generate(() -> new Client(FAST_THINK_NANOS)).limit(clientCount).toList();
  }

  private final class Client {
    private final SimulatedClient client = cluster.connectClient();
    private final long meanThinkNanos;
    private long commitCount;
    private boolean isStopped;

    Client(long meanThinkNanos) {
      this.meanThinkNanos = meanThinkNanos;
      startTransaction();
    }

    private void startTransaction() {
      var _ =
          client
              .getApi()
              .runTransaction(transaction ->
                  transaction
                      .get(KEY)
                      .thenCompose(_ -> waitForThinkTime())
                      .thenAccept(_ -> transaction.put(KEY, new byte[1]))
                      .thenApply(_ -> true))
              .whenComplete((_, error) -> {
                commitCount += error == null ? 1 : 0;
                if (!isStopped) {
                  startTransaction();
                }
              });
    }

    private CompletableFuture<Boolean> waitForThinkTime() {
      var result = new CompletableFuture<Boolean>();
      long thinkNanos =
          cluster.getSimulation().getRandom().nextLong(meanThinkNanos / 2, meanThinkNanos * 3 / 2);
      client.getProcess().schedule(thinkNanos, () -> result.complete(true));
      return result;
    }
  }
}
