package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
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
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0));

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
    MessageRule rule =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.senderId().startsWith("reader")
                    && (sent.receiverId().startsWith("gateway")
                        ? !(sent.message() instanceof ReaderProgress)
                        : failsLinkTests
                            && sent.receiverId().equals(sequencerId)
                            && sent.message() instanceof Echo));

    cluster.runFor(Duration.ofSeconds(10));

    assertThat(clients).allMatch(client -> client.getMaxGap().toSeconds() >= 9);
    assertThat(cluster.fetchStatus().orElseThrow().isAvailable()).isFalse();
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    rule.releaseMessages();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(classes = {GrantRequest.class, WatermarkRequest.class})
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

  private void assertSequencerIsReplaced() {
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getSequencer().getId()).isNotEqualTo(sequencerId);
    assertThat(clients).allMatch(client -> client.getMaxGap().toMillis() < 2000);
  }
}
