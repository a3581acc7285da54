package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Staged batches whose gateway stalls, misses replies or cannot reach the replicas. */
class StagingScenarioTest extends LoadedScenario {
  StagingScenarioTest() {
    super(StagingSettings.ofInterval(MILLISECONDS.toNanos(2)));
  }

  @Test
  void releasesBatchOfPausedGatewayWithoutHole() {
    MessageRule requests = cluster.holdMessages(BindRequest.class);
    SimulatedNode gateway = cluster.getNode(waitForMessage(requests).senderId());
    long offset = cluster.getSequencer().getHealth().sequencer().nextOffset();

    gateway.pause();
    requests.releaseMessages();
    cluster.waitUntil(() -> cluster.getLogOracle().getEndOffset() > offset, Duration.ofMillis(10));
    cluster.runFor(Duration.ofMillis(200));

    assertThat(cluster.getSequencer().getCounter("sequencer_holes")).isZero();
    gateway.resume();
  }

  @Test
  void assignsNoOffsetToCheckpointEntryInTransfer() {
    var client = new ScenarioClient(cluster);
    MessageRule transfers =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.senderId().startsWith("reader-")
                    && sent.receiverId().startsWith("storage-")
                    && !(sent.message() instanceof FileMessage));
    cluster.waitUntil(
        () ->
            transfers.getHeldMessages().stream().anyMatch(sent -> sent.message() instanceof Stage),
        SimulatedCluster.RECOVERY_TIMEOUT);
    long offset = cluster.getLogOracle().getEndOffset();

    // The random workload may commit nothing in this time.
    Duration remainingTime = Duration.ofMillis(150);
    for (int index = 0; index < 6; index++) {
      remainingTime = remainingTime.minus(client.commitRecord(index, 10));
    }
    assertThat(remainingTime).isPositive();
    cluster.runFor(remainingTime);

    assertThat(cluster.getSequencer().getCounter("sequencer_holes")).isZero();
    assertThat(cluster.getLogOracle().getEndOffset()).isGreaterThan(offset + 5);
    transfers.releaseMessages();
  }

  @Test
  void answersCommitsWhoseVerdictsOvertakeTheirBound() {
    MessageRule slowReplies = cluster.holdMessages(Bound.class);
    slowReplies.setDelay(MILLISECONDS.toNanos(15));

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getSequencer().getCounter("filter_conflicts")).isPositive();
    assertThat(cluster.getNode("gateway-0").getCounter("append_losses")).isZero();
    assertThat(cluster.getNode("gateway-1").getCounter("append_losses")).isZero();
    slowReplies.releaseMessages();
  }

  @Test
  void excludesGatewayWhoseBatchesNeverReachReplicas() {
    MessageRule lostBatches =
        holdMessages(Stage.class, sent -> sent.senderId().equals("gateway-0"));
    cluster.runFor(Duration.ofSeconds(20));
    long holeCount = cluster.getSequencer().getCounter("sequencer_holes");
    long mergedCount = cluster.getSequencer().getCounter("sequencer_merged_entries");

    // The exclusion can end once in this time, which causes one short burst of holes.
    Set<Long> holeCounts = new HashSet<>(Set.of(holeCount));
    for (int step = 0; step < 30; step++) {
      cluster.runFor(Duration.ofMillis(100));
      holeCounts.add(cluster.getSequencer().getCounter("sequencer_holes"));
    }

    assertThat(holeCount).isPositive();
    assertThat(cluster.getSequencer().getCounter("sequencer_holes")).isLessThan(holeCount + 10);
    assertThat(holeCounts).hasSizeLessThanOrEqualTo(3);
    assertThat(cluster.getSequencer().getCounter("sequencer_merged_entries"))
        .isGreaterThan(mergedCount + 10);
    assertThat(cluster.getSequencer().getCounter("sequencer_excluded_batches")).isPositive();
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    lostBatches.dropMessages();
  }

  @Test
  void storesBatchesThatArriveAfterTheirBind() {
    MessageRule slowBatches = cluster.holdMessages(Stage.class);
    slowBatches.setDelay(MILLISECONDS.toNanos(10));

    waitForCounter(cluster.getReplicas(0).getFirst(), "storage_early_binds", 20);

    assertThat(cluster.getSequencer().getCounter("sequencer_holes")).isZero();
    slowBatches.releaseMessages();
  }

  @Test
  void commitsThroughSequencerThatIsSlowerThanBindTimeout() {
    workload.stopOperations();
    cluster.runFor(Duration.ofSeconds(1));
    MessageRule slowRequests = cluster.holdMessages(BindRequest.class);
    slowRequests.setDelay(MILLISECONDS.toNanos(300));

    assertThat(new ScenarioClient(cluster).commitRecord(0, 10)).isLessThan(Duration.ofSeconds(1));

    slowRequests.releaseMessages();
  }
}
