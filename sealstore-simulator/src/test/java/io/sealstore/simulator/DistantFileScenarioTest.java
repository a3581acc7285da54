package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Counts the round trips to the storage nodes in which a reader loads small evicted partitions.
 * With 32 lookups in flight, they would be over 60.
 */
class DistantFileScenarioTest {
  private static final int PARTITION_COUNT = 2000;
  private static final Duration ROUND_TRIP = Duration.ofMillis(50);

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final SimulatedNode reader = cluster.getNodes(Role.READER).getFirst();
  private final List<Key> holds =
      IntStream.range(0, PARTITION_COUNT).mapToObj(index -> Key.of("holds", "" + index)).toList();

  @BeforeEach
  void evictHolds() {
    commitWrites(writes -> holds.forEach(key -> writes.put(key, new byte[1])));
    cluster.getOperator().sendRequest(reader.getId(), CheckpointRequest::new);
    cluster.pollUntil(
        "all are evicted", () -> reader.getMetric("reader_evicted_partitions") == PARTITION_COUNT);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.holdMessages(FileData.class).setDelay(ROUND_TRIP.toNanos());
  }

  @Test
  void loadsPartitionsOfReadInFewRoundTrips() {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, 0);
    var read = new ReadRequest(1, Priority.LOW, selector, holds);
    cluster.getOperator().sendRequest(reader.getId(), _ -> new ShardRead(1, read));

    assertThat(countRoundTrips(() -> reader.getCounter("reader_keys") >= PARTITION_COUNT))
        .isLessThan(30);
  }

  @Test
  void appliesDeferredWritesInFewRoundTrips() {
    commitWrites(writes -> holds.forEach(writes::delete));

    assertThat(countRoundTrips(() -> reader.getMetric("reader_records") == 0)).isLessThan(30);
  }

  private int countRoundTrips(BooleanSupplier condition) {
    int count = 0;
    for (; count < 100 && !condition.getAsBoolean(); count++) {
      cluster.runFor(ROUND_TRIP);
    }
    return count;
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0).withProductionSizes();
    NodeSettings base = spec.settings();
    ReaderSettings readerSettings =
        base.reader().withMemory(base.reader().store(), 1L << 30).withCacheSize(1);
    return spec.withSettings(
        new NodeSettings(base.layout(), base.storage(), readerSettings, base.gateway()));
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(
        client.commitConditionally(TransactionOptions.DEFAULT, List.of(), writer));
  }
}
