package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.protocol.message.LayoutMessage.EchoReply;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalled requests end the epoch if the log is their cause, and only then. */
class StallCauseScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, createSpec());

  private final List<SteadyClient> clients =
      cluster.getNodes(Role.GATEWAY).stream()
          .map(_ -> new SteadyClient(cluster, Duration.ofMillis(100)))
          .toList();

  private final String sequencerId = cluster.getSequencer().getId();

  @BeforeEach
  void startLoad() {
    cluster.runFor(Duration.ofSeconds(2));
  }

  /** A busy reader also misses link tests, which then favor another sequencer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEpochWhileServingReadersAnswerNoRequest(boolean failsLinkTests) {
    MessageRule rule = holdRepliesOfReaders();
    var _ =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                failsLinkTests
                    && sent.senderId().startsWith("reader")
                    && sent.receiverId().equals(sequencerId)
                    && sent.message() instanceof Echo);

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(clients).allMatch(client -> client.getMaxGap().toSeconds() >= 9);
    assertThat(cluster.fetchStatus().orElseThrow().isAvailable()).isFalse();
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    rule.releaseMessages();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  /** Its idle standby passes every link test. */
  @Test
  void keepsOverloadedSequencerThatAnswersLate() {
    cluster.getSequencer().setCpuUtilization(90);
    cluster
        .getNetwork()
        .holdMessages(sent -> sent.receiverId().equals(sequencerId))
        .setDelay(Duration.ofMillis(300).toNanos());

    for (int count = 0; count < 5; count++) {
      stallReadersBriefly();
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void keepsSequencerThatOneGatewayMissesWhileReadersAreSlow() {
    var _ = cluster.getNetwork().blockLinks(List.of("gateway-0"), List.of(sequencerId));

    for (int count = 0; count < 5; count++) {
      stallReadersBriefly();
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(classes = {BindRequest.class, WatermarkRequest.class})
  void replacesSequencerThatMissesRequestsOfGateways(Class<?> type) {
    var _ =
        cluster
            .getNetwork()
            .holdMessages(
                sent -> sent.receiverId().equals(sequencerId) && type.isInstance(sent.message()));

    assertSequencerIsReplaced();
  }

  @Test
  void replacesSequencerWhoseReleasesMissReaders() {
    var _ =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.senderId().equals(sequencerId)
                    && sent.receiverId().startsWith("reader")
                    && sent.message() instanceof Release);

    assertSequencerIsReplaced();
  }

  /** Gateways stage their batches, as they do on several hosts. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec =
        MessageCensus.createSpec(/* stripeCount= */ 1, /* shardCount= */ 1, /* gatewayCount= */ 5)
            .withProductionSizes();
    return spec.withSettings(
        spec.settings().withStaging(StagingSettings.ofInterval(Duration.ofMillis(2).toNanos())));
  }

  private MessageRule holdRepliesOfReaders() {
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.senderId().startsWith("reader")
                && sent.receiverId().startsWith("gateway")
                && !(sent.message() instanceof ReaderProgress
                    || sent.message() instanceof EchoReply));
  }

  private void stallReadersBriefly() {
    MessageRule rule = holdRepliesOfReaders();
    cluster.runFor(Duration.ofMillis(850));
    rule.releaseMessages();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void assertSequencerIsReplaced() {
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getSequencer().getId()).isNotEqualTo(sequencerId);
    assertThat(clients).allMatch(client -> client.getMaxGap().toMillis() < 2000);
  }
}
