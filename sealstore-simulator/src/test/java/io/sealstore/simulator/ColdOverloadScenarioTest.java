package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of evicted partitions arrive much faster than the storage nodes serve them. */
class ColdOverloadScenarioTest {
  private static final int PARTITION_COUNT = 10_000;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final int STEP_COUNT = 400;
  private static final int COLD_REQUESTS_PER_STEP = 60;
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<Key> coldKeys =
      IntStream.range(0, PARTITION_COUNT).mapToObj(index -> Key.of("orders", "" + index)).toList();
  private final Random random = new Random(1);

  @BeforeEach
  void evictRecords() {
    cluster.waitForResult(
        client.commitConditionally(
            OPTIONS, List.of(), writes -> coldKeys.forEach(key -> writes.put(key, new byte[1]))));
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    cluster.getOperator().sendRequest(readers.getFirst().getId(), CheckpointRequest::new);
    for (SimulatedNode node : readers) {
      cluster.pollUntil(
          "all are evicted", () -> node.getMetric("reader_evicted_partitions") == PARTITION_COUNT);
    }
    cluster.holdMessages(FileData.class).setDelay(Duration.ofMillis(200).toNanos());
  }

  @Test
  void commitsOtherTransactionsBesideColdReads() {
    runBesideColdRequests(key -> client.runReadOnly(OPTIONS, view -> view.get(key)));
  }

  @Test
  void commitsOtherTransactionsBesideColdConditions() {
    runBesideColdRequests(key ->
        client.commitConditionally(
            OPTIONS, List.of(Precondition.ofAbsence(key)), writes -> writes.delete(key)));
  }

  /** The other transactions share the connection, and use new partitions. */
  private void runBesideColdRequests(Function<Key, CompletableFuture<?>> startColdRequest) {
    List<CompletableFuture<?>> coldResults = new ArrayList<>();
    List<CompletableFuture<Long>> latenciesNanos = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      for (int count = 0; count < COLD_REQUESTS_PER_STEP; count++) {
        coldResults.add(startColdRequest.apply(coldKeys.get(random.nextInt(PARTITION_COUNT))));
      }
      latenciesNanos.add(insertRecord(Key.of("holds", "" + step)));
      cluster.runFor(STEP);
    }
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(latenciesNanos)
        .allSatisfy(latency ->
            assertThat(latency).isCompletedWithValueMatching(nanos -> nanos < 10 * STEP.toNanos()));
    assertThat(cluster.getNodes(Role.GATEWAY))
        .allMatch(gateway -> gateway.getCounter("gateway_refusals") == 0);
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    assertThat(coldResults).allMatch(CompletableFuture::isDone);
    long refusedCount = coldResults.stream().filter(ColdOverloadScenarioTest::isRefused).count();
    assertThat(refusedCount).isBetween(coldResults.size() / 4L, coldResults.size() * 9L / 10);
  }

  private CompletableFuture<Long> insertRecord(Key key) {
    long startNanos = cluster.getSimulation().getNanoTime();
    return client
        .runTransaction(
            OPTIONS,
            transaction -> transaction.get(key).thenAccept(_ -> transaction.put(key, new byte[1])))
        .thenApply(_ -> cluster.getSimulation().getNanoTime() - startNanos);
  }

  private static boolean isRefused(CompletableFuture<?> result) {
    return result.isCompletedExceptionally()
        && result.exceptionNow() instanceof NotAppliedException failure
        && failure.getReason() == NotAppliedException.Reason.OVERLOADED;
  }

  /** The readers evict every partition that they may. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0).withProductionSizes();
    NodeSettings base = spec.settings();
    ReaderSettings readerSettings = base.reader().withMemoryLimit(1L << 30).withCacheSize(1);
    return spec.withSettings(
        new NodeSettings(base.layout(), base.storage(), readerSettings, base.gateway()));
  }
}
