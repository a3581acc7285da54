package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.sequencer.RelaySettings;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.RelayRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Batches that the sequencer writes, while their gateway stalls or misses replies. */
class RelayScenarioTest extends LoadedScenario {
  RelayScenarioTest() {
    super(RelaySettings.ofInterval(MILLISECONDS.toNanos(2)));
  }

  @Test
  void releasesBatchOfPausedGatewayWithoutHole() {
    MessageRule requests = cluster.holdMessages(RelayRequest.class);
    SimulatedNode gateway = cluster.getNode(waitForMessage(requests).senderId());
    long offset = cluster.getSequencer().getHealth().nextOffset();

    gateway.pause();
    requests.releaseMessages();
    cluster.waitUntil(() -> cluster.getLogOracle().getEndOffset() > offset, Duration.ofMillis(10));
    cluster.runFor(Duration.ofMillis(200));

    assertThat(cluster.getSequencer().getCounter("sequencer_holes")).isZero();
    gateway.resume();
  }

  @Test
  void answersCommitsWhoseVerdictsOvertakeTheirGrant() {
    MessageRule slowGrants =
        holdMessages(Grant.class, sent -> sent.receiverId().startsWith("gateway"));
    slowGrants.setDelay(MILLISECONDS.toNanos(15));

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getSequencer().getCounter("filter_conflicts")).isPositive();
    assertThat(cluster.getNode("gateway-0").getCounter("append_losses")).isZero();
    assertThat(cluster.getNode("gateway-1").getCounter("append_losses")).isZero();
    slowGrants.releaseMessages();
  }

  @Test
  void resubmitsBatchesOfFilledEntry() {
    MessageRule lostWrites =
        holdMessages(Write.class, sent -> sent.senderId().startsWith("sequencer"));
    waitForMessage(lostWrites);
    lostWrites.dropMessages();

    waitForCounter(cluster.getSequencer(), "sequencer_holes", 1);

    workload.waitUntilCommitsResume();
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void commitsThroughSequencerThatIsSlowerThanRelayTimeout() {
    workload.stopOperations();
    cluster.runFor(Duration.ofSeconds(1));
    MessageRule slowRequests = cluster.holdMessages(RelayRequest.class);
    slowRequests.setDelay(MILLISECONDS.toNanos(300));

    assertThat(new ScenarioClient(cluster).commitRecord(0, 10)).isLessThan(Duration.ofSeconds(1));

    slowRequests.releaseMessages();
  }
}
