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
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Readers that evict every partition that they may, although their memory limit is far away. */
class ColdLoadScenarioTest {
  private static final int PARTITION_COUNT = 1500;
  private static final Duration HOLD_LIFETIME = Duration.ofSeconds(100);

  private final AtomicLong maxMemoryBytes = new AtomicLong(Long.MAX_VALUE);

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);
  private final SimulatedNode reader = readers.getFirst();
  private final List<Key> holds =
      IntStream.range(0, PARTITION_COUNT).mapToObj(index -> Key.of("holds", "" + index)).toList();

  @BeforeEach
  void evictHolds() {
    commitWrites(writes -> holds.forEach(key -> writes.put(key, new byte[1], HOLD_LIFETIME)));
    runFullCheckpoint(reader);
    for (SimulatedNode node : readers) {
      cluster.pollUntil(
          "all are evicted", () -> node.getMetric("reader_evicted_partitions") == PARTITION_COUNT);
    }
  }

  @Test
  void appliesDeferredWriteBeforeQueuedLookupsOfReads() {
    cluster.holdMessages(FileData.class).setDelay(Duration.ofMillis(100).toNanos());
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, 0);
    var read = new ReadRequest(1, Priority.LOW, selector, holds.subList(1, PARTITION_COUNT));
    cluster.getOperator().sendRequest(reader.getId(), _ -> new ShardRead(1, read));
    cluster.runFor(Duration.ofMillis(50));

    commitWrites(writes -> writes.delete(holds.getFirst()));
    cluster.runFor(Duration.ofMillis(300));

    assertThat(reader.getCounter("reader_file_lookups")).isEqualTo(PARTITION_COUNT);
    assertThat(reader.getMetric("reader_records")).isEqualTo(PARTITION_COUNT - 1);
  }

  /** With 32 lookups at each check of the memory, this would take over 2 s. */
  @Test
  void loadsDuePartitionsWithoutWaitingForTimer() {
    cluster.waitUntil(() -> reader.getCounter("reader_file_lookups") > 0, HOLD_LIFETIME);

    cluster.runFor(Duration.ofSeconds(1));

    assertThat(reader.getMetric("reader_evicted_partitions")).isZero();
  }

  @Test
  void stopsReaderWhoseDeferredWritesOutgrowItsMachine() {
    var _ = cluster.holdMessages(FileData.class);
    int valueBytes = 200_000;
    maxMemoryBytes.set(reader.getMetric("reader_memory_bytes") + valueBytes / 2);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(reader.getHealth().reader().isReaderServing()).isTrue();

    var _ =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(),
            writes -> writes.put(holds.getFirst(), new byte[valueBytes]));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(reader.getHealth().reader().isReaderServing()).isFalse();
  }

  /** Each read of the deleted file waits 10 s for the paused node. */
  @Test
  void noticesDeletedFileAfterOneTimeoutOfSilentNode() {
    cluster.getNodes(Role.STORAGE).getLast().pause();
    MessageRule heldReads =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ReadFile && sent.senderId().equals(reader.getId()));
    commitWrites(writes -> writes.delete(holds.getFirst()));
    runFullCheckpoint(readers.getLast());
    heldReads.releaseMessages();

    cluster.runFor(Duration.ofSeconds(25));

    assertThat(reader.getMetric("reader_records")).isEqualTo(PARTITION_COUNT - 1);
  }

  private ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    NodeSettings base = spec.settings();
    ReaderSettings readerSettings =
        base.reader()
            .withMemory(base.reader().store().withMaxMemory(maxMemoryBytes::get), 1L << 30)
            .withCacheSize(1);
    return spec.withSettings(
        new NodeSettings(base.layout(), base.storage(), readerSettings, base.gateway()));
  }

  private void runFullCheckpoint(SimulatedNode node) {
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(node.getId(), CheckpointRequest::new);
    SimulatedNode replica = cluster.getNodes(Role.STORAGE).getFirst();
    cluster.pollUntil(
        "the log is trimmed", () -> replica.getMetric("storage_trim_offset") > offset);
    cluster.runFor(Duration.ofMillis(200));
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(
        client.commitConditionally(TransactionOptions.DEFAULT, List.of(), writer));
  }
}
