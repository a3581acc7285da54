package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Gateways that hold offsets and write them late or never. */
class HoleScenarioTest extends LoadedScenario {
  private static final int HOLE_COUNT = 5000;

  @Test
  void fillsThousandsOfHolesAfterOneTimeout() {
    long endOffset = abandonOffsets();
    List<Transmission> markers = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof WriteMarkers) {
            markers.add(sent);
          }
        });

    cluster.waitUntil(
        () -> cluster.getLogOracle().getEndOffset() >= endOffset, Duration.ofMillis(150));

    assertThat(markers).hasSizeLessThan(30);
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void sealsThousandsOfHolesAtFailover() {
    MessageRule lostMarkers = cluster.holdMessages(WriteMarkers.class);
    long endOffset = abandonOffsets();
    // Without a later entry, the segment would end before the holes.
    MessageRule laterWrites =
        holdMessages(Write.class, sent -> ((Write) sent.message()).offset() >= endOffset);
    waitForMessage(laterWrites);
    laterWrites.releaseMessages();

    cluster.getSequencer().kill();
    cluster.waitUntil(() -> cluster.getLayout().epoch() == 2, Duration.ofMillis(100));

    assertThat(cluster.getLayout().sealedSegments().getLast().noOpOffsets())
        .hasSizeGreaterThanOrEqualTo(HOLE_COUNT);
    lostMarkers.dropMessages();
    assertThat(new ScenarioClient(cluster).commitRecord(0, 10)).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void commitsThroughGatewayThatIsSlowerThanHoleTimeout() {
    workload.stopOperations();
    cluster.getNode("gateway-1").kill();
    cluster.runFor(Duration.ofSeconds(1));
    var client = new ScenarioClient(cluster);
    client.commitRecord(0, 10);
    long holeCount = cluster.getSequencer().getCounter("sequencer_holes");

    // Each write of the gateway arrives 200 ms late, which is eight initial hole timeouts.
    MessageRule slowWrites = cluster.holdMessages(Write.class);
    slowWrites.setDelay(MILLISECONDS.toNanos(200));
    client.commitRecord(1, 10);

    assertThat(cluster.getSequencer().getCounter("sequencer_holes")).isGreaterThan(holeCount);
    assertThat(client.commitRecord(2, 10)).isLessThan(Duration.ofMillis(250));
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    slowWrites.releaseMessages();
    cluster.getNode("gateway-1").start();
  }

  @Test
  void commitsThroughOtherGatewayWhileOneNeverWrites() {
    MessageRule lostWrites = holdMessages(Write.class, sent -> sent.senderId().equals("gateway-0"));
    cluster.runFor(Duration.ofSeconds(5));
    workload.waitUntilCommitsResume();

    assertThat(cluster.getSequencer().getCounter("sequencer_holes")).isPositive();
    lostWrites.dropMessages();
  }

  /** Takes offsets that no client will write, and returns the offset after them. */
  private long abandonOffsets() {
    SimulatedNode sequencer = cluster.getSequencer();
    long endOffset = sequencer.getHealth().sequencer().nextOffset() + HOLE_COUNT;
    for (int index = 0; index < HOLE_COUNT; index++) {
      cluster
          .getOperator()
          .sendRequest(sequencer.getId(), id -> new GrantRequest(1, 1, id, 0, new byte[0]));
    }
    cluster.waitUntil(
        () -> sequencer.getHealth().sequencer().nextOffset() >= endOffset, RECOVERY_TIMEOUT);
    return sequencer.getHealth().sequencer().nextOffset();
  }
}
