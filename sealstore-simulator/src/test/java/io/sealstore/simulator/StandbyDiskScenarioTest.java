package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A standby whose disks are short of space (rule 19). */
@SuppressWarnings("NullAway.Init")
class StandbyDiskScenarioTest {
  private static final int RECORD_BYTES = 4000;
  private static final int RECORD_COUNT = 200;

  @AutoClose private SimulatedPair pair;
  private ScenarioClient client;

  @Test
  void copiesEntriesIntoReserveOfFullDisks() {
    startPair();
    client.commitRecord(/* index= */ 0, RECORD_BYTES);
    pair.first.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> replicas = pair.second.getNodes(Role.STORAGE);
    replicas.forEach(node -> node.getDirectory().limitFreeBytes(/* freeBytes= */ 120 << 10));
    pair.first.runFor(Duration.ofSeconds(2));
    assertThat(replicas).allMatch(node -> node.getHealth().storage().isDiskFull());

    client.commitRecord(/* index= */ 1, RECORD_BYTES);
    long endOffset = pair.first.getLogOracle().getEndOffset();
    pair.first.runFor(Duration.ofSeconds(2));

    assertThat(pair.second.getLogOracle().getEndOffset()).isGreaterThanOrEqualTo(endOffset);
  }

  /** The checkpoint after the skip has deltas on files that the standby had before. */
  @Test
  void replacesFilesOfSkippedCheckpoint() {
    startPair();
    for (int index = 0; index < RECORD_COUNT; index++) {
      client.commitRecord(index, RECORD_BYTES);
    }
    pair.first.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    pair.first.runFor(Duration.ofSeconds(10));
    List<String> earlierFiles = listStoredFiles();
    Runnable healLink = pair.cutLink();
    pair.second
        .getNodes(Role.STORAGE)
        .forEach(node -> node.getDirectory().limitFreeBytes(/* freeBytes= */ 1 << 20));
    for (int count = 0; count < 600; count++) {
      client.commitRecord(/* index= */ 0, RECORD_BYTES);
      pair.first.runFor(Duration.ofMillis(50));
    }
    MessageRule uploads = pair.second.holdMessages(StoreFile.class);

    healLink.run();
    pair.second.pollUntil(
        "the skip", () -> pair.second.getLayout().getReplication().skipOffset() > 0);
    pair.second.runFor(Duration.ofSeconds(1));

    assertThat(listStoredFiles()).isEmpty();
    uploads.dropMessages();
    assertRecordsSurviveFailover();
    assertThat(listStoredFiles()).containsAnyElementsOf(earlierFiles);
  }

  private void startPair() {
    ClusterSpec spec =
        SmallDiskClusters.withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 256 << 10);
    pair =
        new SimulatedPair(
            new Simulation(/* seed= */ 1),
            spec.withSettings(spec.settings().withLogCapacity(4 << 20)),
            Duration.ofMillis(80));
    pair.startStandby();
    client = new ScenarioClient(pair.first);
  }

  private void assertRecordsSurviveFailover() {
    long endOffset = pair.first.getLogOracle().getEndOffset();
    pair.second.pollUntil(
        "the standby has copied the log",
        () -> pair.second.getLogOracle().getEndOffset() >= endOffset);
    pair.startStandby();
    pair.first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(pair.second);
    pair.second.getNodes().forEach(SimulatedNode::losePower);
    pair.second.startNodes();
    pair.second.waitUntilServing();
    AsyncSealstoreClient reader = pair.second.connectClient(/* usesPeer= */ false).getApi();
    for (int index = 0; index < RECORD_COUNT; index++) {
      Key key = createKey(index);
      byte[] expected = new byte[RECORD_BYTES];
      new Random(index).nextBytes(expected);
      assertThat(
              pair.second
                  .waitForResult(reader.runReadOnly(view -> view.get(key)))
                  .value()
                  .orElseThrow())
          .isEqualTo(expected);
    }
  }

  private List<String> listStoredFiles() {
    return pair.second.getNode("storage-0").getDirectory().listFiles().stream()
        .filter(name -> name.startsWith(Directory.STORED_FILE_PREFIX))
        .toList();
  }

  private static Key createKey(int index) {
    return Key.of(ScenarioClient.TABLE, "record-" + index);
  }
}
