package io.sealstore.simulator;

import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.startOnSharedFileSystem;
import static io.sealstore.simulator.SmallDiskClusters.withCheckpointInterval;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A checkpoint and its trim need no node or link that the cluster can do without. */
class CheckpointProgressScenarioTest {
  private static final ClusterSpec SPEC = ClusterSpec.of(1, 1, 1, 0);

  /** Releases overtake their entries, so the reader is never without lag. */
  @Test
  void takesOverCheckpointOnFullDisksWhileDeletesContinue() {
    ClusterSpec spec = withCheckpointInterval(SPEC, 1 << 30);
    try (var cluster = startOnSharedFileSystem(spec, 2.8, /* hasBudget= */ false)) {
      cluster.getNode("reader-0").kill();
      MessageRule reports =
          cluster
              .getNetwork()
              .holdMessages(sent ->
                  sent.message() instanceof DiskPressure && sent.receiverId().startsWith("reader"));
      var client = new ScenarioClient(cluster);
      while (SpaceLimitScenarioTest.tryPut(client, 0)) {
        cluster.runFor(COMMIT_INTERVAL);
      }
      cluster
          .getNetwork()
          .holdMessages(
              sent -> sent.senderId().startsWith("storage") && sent.receiverId().equals("reader-1"))
          .setDelay(COMMIT_INTERVAL.multipliedBy(3).toNanos());

      for (int count = 0; count < 400; count++) {
        var _ =
            client
                .getApi()
                .commitConditionally(
                    TransactionOptions.DEFAULT,
                    Map.of(),
                    writes -> writes.delete(Key.of("absent", "record")));
        cluster.runFor(COMMIT_INTERVAL);
        if (count == 10) {
          reports.dropMessages();
        }
      }

      client.commitRecord(0, RECORD_BYTES);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void confirmsRequestOnceMostReplicasHaveTrimmed(int silentCount, int expectedReplyCount) {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      new ScenarioClient(cluster).commitRecord(0, 10);
      List<String> silentIds =
          cluster.getReplicas(0).stream().limit(silentCount).map(SimulatedNode::getId).toList();
      cluster
          .getNetwork()
          .holdMessages(sent ->
              sent.message() instanceof Anchor
                  && silentIds.contains(sent.senderId())
                  && sent.receiverId().equals("reader-0"));
      List<CheckpointReply> replies = new ArrayList<>();
      cluster
          .getNetwork()
          .observeSends(sent -> {
            if (sent.message() instanceof CheckpointReply reply) {
              replies.add(reply);
            }
          });

      cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(replies).hasSize(expectedReplyCount);
    }
  }
}
