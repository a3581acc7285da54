package io.sealstore.simulator;

import static io.sealstore.simulator.OnlineOperationsScenarioTest.requestDrain;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The procedure of docs/backup.md that removes a deleted value from the storage nodes' files. */
class ErasureScenarioTest {
  private static final Key KEY = Key.of(ScenarioClient.TABLE, "customer");
  private static final String VALUE = "b7f1c09e5a2d4683";

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          /* seed= */ 1, ClusterSpec.of(1, 1, 1, 1).withSettings(NodeSettings.DEFAULT));

  private ScenarioClient client;

  @BeforeEach
  void putAndDeleteValue() throws IOException {
    client = new ScenarioClient(cluster);
    putValue();
    deleteValue();
    assertThat(listFilesWithValue()).isNotEmpty();
  }

  private void putValue() {
    cluster.waitForResult(
        client
            .getApi()
            .runTransaction(transaction -> {
              transaction.put(KEY, VALUE.getBytes(ISO_8859_1));
              return CompletableFuture.completedFuture(true);
            }));
  }

  private void deleteValue() {
    cluster.waitForResult(
        client
            .getApi()
            .runTransaction(transaction -> {
              transaction.delete(KEY);
              return CompletableFuture.completedFuture(true);
            }));
  }

  @Test
  void erasesValueByRestartAndCheckpoint() throws IOException {
    restartStorageNodes();
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueByTwoCheckpointsWithoutRestart() throws IOException {
    runCheckpoint();
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueThatCheckpointFileHolds() throws IOException {
    putValue();
    runCheckpoint();
    assertThat(listFilesWithValue()).anyMatch(path -> path.contains(Directory.STORED_FILE_PREFIX));
    deleteValue();

    restartStorageNodes();
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesCheckpointFileFromReplicaThatWasDown() throws IOException {
    putValue();
    runCheckpoint();
    deleteValue();
    restartStorageNodes();
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    replica.kill();
    runCheckpoint();
    assertThat(listFilesWithValue()).anyMatch(path -> path.contains(Directory.STORED_FILE_PREFIX));

    replica.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listFilesWithValue()).noneMatch(path -> path.contains(Directory.STORED_FILE_PREFIX));
  }

  @Test
  void erasesValueFromNewReplicaByTwoCheckpoints() throws IOException {
    runCheckpoint();
    restartStorageNodes();
    replaceReplica();
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueFromNewReplicaByOneCheckpoint() throws IOException {
    restartStorageNodes();
    replaceReplica();
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueFromSpareThatHasJoinedAndLeft() throws IOException {
    restartStorageNodes();
    List<SimulatedNode> firstReplicas = cluster.getReplicas(0);
    replaceReplica();
    SimulatedNode spare =
        cluster.getReplicas(0).stream()
            .filter(node -> !firstReplicas.contains(node))
            .findFirst()
            .orElseThrow();
    cluster.pollUntil(
        "the spare has left the stripe",
        () -> requestDrain(cluster, spare.getId()) && cluster.isFullyReplicated());
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueFromReplicaThatIsRepairedDuringSecondCheckpoint() throws IOException {
    runCheckpoint();
    runCheckpointDuringRepair();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueBySecondCheckpointAfterRepair() throws IOException {
    runCheckpointDuringRepair();
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueFromSpareThatLeftDuringRepair() throws IOException {
    restartStorageNodes();
    drainSpareDuringRepair(/* isValueTrimmed= */ false);
    runCheckpoint();
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  @Test
  void erasesValueByCheckpointBeforeRestartDespiteInterruptedRepair() throws IOException {
    runCheckpoint();
    restartStorageNodes();
    drainSpareDuringRepair(/* isValueTrimmed= */ true);
    runCheckpoint();

    assertThat(listFilesWithValue()).isEmpty();
  }

  /** The spare stores its repair only through the page with the value. */
  private void drainSpareDuringRepair(boolean isValueTrimmed) {
    var writer = new ScenarioClient(cluster).getApi();
    var random = new Random(1);
    for (int index = 0; index < 20; index++) {
      byte[] padding = new byte[500_000];
      random.nextBytes(padding);
      cluster.waitForResult(
          writer.runTransaction(transaction -> {
            transaction.put(Key.of(ScenarioClient.TABLE, "padding"), padding);
            return CompletableFuture.completedFuture(true);
          }));
    }
    List<SimulatedNode> replicas = cluster.getReplicas(0);
    String spareId =
        cluster.getNodes(Role.STORAGE).stream()
            .filter(node -> !replicas.contains(node))
            .findFirst()
            .orElseThrow()
            .getId();
    var pageCount = new AtomicInteger();
    cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.receiverId().equals(spareId)
                && sent.message() instanceof StoredEntries page
                && ((pageCount.get() > 0 || isValueTrimmed)
                    ? !page.entries().isEmpty()
                    : hasValue(page))
                && pageCount.incrementAndGet() > 1);
    replicas.getFirst().kill();
    cluster.pollUntil("the second page of the repair is held", () -> pageCount.get() > 1);
    replicas.getFirst().start();
    cluster.pollUntil(
        "the spare has left the stripe",
        () -> requestDrain(cluster, spareId) && cluster.isFullyReplicated());
  }

  private static boolean hasValue(StoredEntries page) {
    return page.entries().stream().anyMatch(entry -> new String(entry, ISO_8859_1).contains(VALUE));
  }

  /** The new replica stores the checkpoint, then the earlier entries, and then the trim. */
  private void runCheckpointDuringRepair() {
    restartStorageNodes();
    MessageRule copies =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.receiverId().startsWith("storage") && sent.message() instanceof StoredEntries);
    MessageRule trims = cluster.getNetwork().holdMessages(sent -> sent.message() instanceof Trim);
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    replica.kill();
    cluster.pollUntil("the spare is a replica", () -> !cluster.getReplicas(0).contains(replica));
    replica.start();
    runCheckpoint();
    copies.releaseMessages();
    cluster.pollUntil("the cluster is fully replicated", cluster::isFullyReplicated);
    trims.releaseMessages();
    cluster.runFor(Duration.ofSeconds(60));
  }

  private void restartStorageNodes() {
    for (SimulatedNode node : cluster.getNodes(Role.STORAGE)) {
      node.kill();
    }
    cluster.startNodes();
    cluster.waitUntilServing();
    cluster.pollUntil("the cluster is fully replicated", cluster::isFullyReplicated);
  }

  private void replaceReplica() {
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    replica.kill();
    cluster.pollUntil("the spare is a replica", () -> !cluster.getReplicas(0).contains(replica));
    replica.start();
    cluster.pollUntil("the cluster is fully replicated", cluster::isFullyReplicated);
  }

  /** Also waits for the deletion of recycled files. */
  private void runCheckpoint() {
    cluster
        .getOperator()
        .sendRequest(cluster.getNodes(Role.READER).getFirst().getId(), CheckpointRequest::new);
    cluster.runFor(Duration.ofSeconds(60));
  }

  private List<String> listFilesWithValue() throws IOException {
    List<String> paths = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes(Role.STORAGE)) {
      for (String name : node.getDirectory().listFiles()) {
        try (var file = node.getDirectory().openFile(name)) {
          ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
          file.read(contents, 0);
          if (new String(contents.array(), ISO_8859_1).contains(VALUE)) {
            paths.add(node.getId() + "/" + name);
          }
        }
      }
    }
    return paths;
  }
}
