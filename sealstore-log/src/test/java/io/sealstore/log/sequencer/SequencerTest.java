package io.sealstore.log.sequencer;

import static io.sealstore.log.Fixtures.createMember;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.StagingSettings;
import io.sealstore.log.TestNetwork;
import io.sealstore.log.TestNode;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.SubscribeReleases;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Grants, releases and holes (rules 1 to 3). The gateway also sends the replicas' messages. */
class SequencerTest {
  private static final long[] NO_OFFSETS = {};

  private final TestNetwork network = new TestNetwork();
  private final TestNode sequencer = new TestNode(network, "sequencer");
  private final TestNode gateway = new TestNode(network, "gateway");
  private final TestNode replica = new TestNode(network, "s1");
  private final List<Long> filteredHoles = new ArrayList<>();

  @BeforeEach
  void startSequencer() {
    new Sequencer(
        sequencer.context.withStaging(StagingSettings.ofInterval(MILLISECONDS.toNanos(2))),
        () ->
            new GrantFilter() {
              @Override
              public Decision filterRequest(long offset, byte[] input) {
                return new Decision(false, input, new long[0]);
              }

              @Override
              public void handleHole(long offset) {
                filteredHoles.add(offset);
              }
            });
    gateway.sendMessage(sequencer, new NewLayout(TestNode.createLayout(1, sequencer.getSelf())));
  }

  @Test
  void releasesInOrderAfterTwoDistinctNamedReplicas() {
    requestGrants(2);
    acknowledgeEntries(createMember("s1"), 1, 1, 2);
    acknowledgeEntries(new Member("s2", 2), 1, 2);
    acknowledgeEntries(createMember("s3"), 2);
    assertThat(fetchRelease().toOffset()).isEqualTo(1);

    acknowledgeEntries(createMember("s2"), 1);

    assertThat(fetchRelease().toOffset()).isEqualTo(3);
  }

  @Test
  void ignoresEntryAcknowledgementsAfterMarker() {
    requestGrants(1);
    assertThat(waitForHoleMillis()).as("three timeouts on a stalled stripe").isBetween(75L, 82L);
    assertThat(filteredHoles).containsExactly(1L);

    acknowledgeEntries(createMember("s1"), 1);
    acknowledgeEntries(createMember("s2"), 1);
    network.advanceTime(110);
    assertThat(fetchRelease().toOffset()).isEqualTo(1);
    assertThat(replica.takeMessages(WriteMarkers.class)).as("the marker and its resend").hasSize(2);

    for (String nodeId : List.of("s1", "s2")) {
      gateway.sendMessage(
          sequencer, new Acknowledge(1, createMember(nodeId), NO_OFFSETS, new long[] {1}));
    }
    assertThat(fetchRelease().noOpOffsets()).containsExactly(1);
  }

  @Test
  void fillsAfterOneTimeoutIfLaterOffsetIsDurable() {
    requestGrants(2);
    acknowledgeEntries(createMember("s1"), 2);
    acknowledgeEntries(createMember("s2"), 2);

    assertThat(waitForHoleMillis()).isBetween(20L, 32L);
  }

  @Test
  void doublesTimeoutAndSuspendsGranteeAfterThirdHole() {
    for (long timeoutMillis : new long[] {75, 150, 300}) {
      assertThat(requestGrants(1)).hasSize(1);
      assertThat(waitForHoleMillis()).isBetween(timeoutMillis - 1, timeoutMillis + 7);
    }
    assertThat(requestGrants(1)).isEmpty();
    replica.sendMessage(sequencer, new GrantRequest(1, 1, 1, 0, new byte[0]));
    assertThat(replica.takeMessages(Grant.class)).as("another grantee").hasSize(1);

    network.advanceTime(400);

    assertThat(requestGrants(1)).hasSize(1);
  }

  @Test
  void grantsNothingBeyondWindow() {
    assertThat(requestGrants(20_000)).hasSize(16_384);
  }

  @Test
  void grantsNoOffsetToRefusedRequest() {
    gateway.sendMessage(sequencer, new GrantRequest(1, 1, 1, 0, new byte[] {7}));

    assertThat(gateway.takeMessages(Grant.class))
        .extracting(Grant::offset)
        .containsExactly(Grant.NO_OFFSET);
    assertThat(requestGrants(1)).extracting(Grant::offset).containsExactly(1L);
  }

  @Test
  void defersRequestOfNextEpochAndDropsOneOfPreviousEpoch() {
    gateway.sendMessage(sequencer, new GrantRequest(2, 1, 1, 0, new byte[0]));
    gateway.sendMessage(sequencer, new NewLayout(TestNode.createLayout(2, sequencer.getSelf())));

    assertThat(requestGrants(1)).extracting(Grant::epoch).containsExactly(2L);
  }

  @Test
  void bindsStagedBatchesToOneOffsetAndDropsDuplicates() {
    requestBinds(/* recordCount= */ 10, 1, 5, 6, 5, 1, 6);

    assertThat(takeBoundRequestIds()).containsExactly(List.of(1L), List.of(5L, 6L));
    assertThat(gateway.takeMessages(Bound.class))
        .extracting(Bound::offset)
        .containsExactly(1L, 2L, 2L);
  }

  @Test
  void bindsRequestThatLaterOnesHaveOvertakenOnce() {
    requestBinds(/* recordCount= */ 10, 1, 6, 4, 4);

    assertThat(takeBoundRequestIds()).containsExactly(List.of(1L), List.of(6L, 4L));
  }

  @Test
  void splitsStagedBatchesAtRecordLimitOfEntry() {
    requestBinds(/* recordCount= */ 2000, 1, 2, 3, 4);

    assertThat(takeBoundRequestIds()).containsExactly(List.of(1L), List.of(2L, 3L), List.of(4L));
  }

  @Test
  void answersBarrierWithNextRoundOnlyIfItsGatewayHasBatchInThatRound() {
    var batch = new GrantRequest(1, 1, 1, 0, new byte[0]);
    replica.sendMessage(sequencer, new BindRequest(batch, 0, 10, false, /* stampMillis= */ 0));
    Peer peer = gateway.context.environment().getPeer("sequencer");
    peer.send(
        new BindRequest(
            new GrantRequest(1, 2, 2, 0, new byte[0]), 0, 10, false, /* stampMillis= */ 0));
    peer.send(new WatermarkRequest(1, 3, new long[0]));
    replica
        .context
        .environment()
        .getPeer("sequencer")
        .send(new WatermarkRequest(1, 4, new long[0]));

    network.advanceTime(1);
    assertThat(replica.takeMessages(Watermark.class)).hasSize(1);
    assertThat(gateway.takeMessages(Watermark.class)).isEmpty();

    network.advanceTime(2);
    assertThat(gateway.takeMessages(Watermark.class)).hasSize(1);
    assertThat(gateway.takeMessages(Bound.class)).hasSize(1);
  }

  @Test
  void grantsOwnOffsetToGatewayForSomeTimeAfterHole() {
    requestBinds(/* recordCount= */ 1, 1);
    assertThat(waitForHoleMillis()).as("three timeouts on a stalled stripe").isBetween(147L, 155L);

    requestBinds(/* recordCount= */ 1, 2);
    network.advanceTime(150);
    requestBinds(/* recordCount= */ 1, 3);

    assertThat(gateway.takeMessages(Grant.class)).extracting(Grant::requestId).containsExactly(2L);
    assertThat(takeBoundRequestIds())
        .as("the empty entry tests the disks")
        .containsExactly(List.of(1L), List.of(), List.of(3L));
  }

  @Test
  void fillsAllBoundOffsetsAfterOneTimeoutIfEmptyEntryBecomesDurable() {
    requestBinds(/* recordCount= */ 1, 1);
    network.advanceTime(40);
    requestBinds(/* recordCount= */ 1, 2);
    network.advanceTime(10);
    assertThat(takeBoundRequestIds()).containsExactly(List.of(1L), List.of(2L), List.of());

    acknowledgeEntries(createMember("s1"), 3);
    acknowledgeEntries(createMember("s2"), 3);
    network.advanceTime(5);
    requestBinds(/* recordCount= */ 1, 3);
    network.advanceTime(5);

    assertThat(gateway.takeMessages(Filled.class))
        .extracting(Filled::offset)
        .containsExactly(1L, 2L, 4L);
  }

  @Test
  void dropsBindRequestForUnknownStripe() {
    for (int stripeIndex : List.of(-1, 1)) {
      var batch = new GrantRequest(1, 1, stripeIndex, 0, new byte[0]);
      gateway.sendMessage(
          sequencer, new BindRequest(batch, stripeIndex, 1, false, /* stampMillis= */ 0));
    }
    requestBinds(/* recordCount= */ 1, 2);

    assertThat(takeBoundRequestIds()).containsExactly(List.of(2L));
  }

  /** The first request finds the sequencer idle, and is bound alone. */
  private void requestBinds(int recordCount, int... requestIds) {
    for (int requestId : requestIds) {
      var batch = new GrantRequest(1, 1, requestId, 0, new byte[0]);
      gateway
          .context
          .environment()
          .getPeer("sequencer")
          .send(new BindRequest(batch, 0, recordCount, false, /* stampMillis= */ 0));
    }
    network.advanceTime(3);
  }

  private List<List<Long>> takeBoundRequestIds() {
    return replica.takeMessages(Bind.class).stream()
        .map(bind -> bind.parts().stream().map(Bind.Part::requestId).toList())
        .toList();
  }

  private List<Grant> requestGrants(int count) {
    for (int index = 0; index < count; index++) {
      gateway
          .context
          .environment()
          .getPeer("sequencer")
          .send(new GrantRequest(1, 1, index, 0, new byte[0]));
    }
    network.advanceTime(1);
    return gateway.takeMessages(Grant.class);
  }

  private void acknowledgeEntries(Member member, long... offsets) {
    gateway.sendMessage(sequencer, new Acknowledge(1, member, offsets, NO_OFFSETS));
  }

  private Release fetchRelease() {
    gateway.sendMessage(sequencer, new SubscribeReleases(1, 1, false));
    return gateway.takeMessages(Release.class).getLast();
  }

  private long waitForHoleMillis() {
    long elapsedMillis = 1;
    for (; elapsedMillis < 1000 && gateway.takeMessages(Filled.class).isEmpty(); elapsedMillis++) {
      network.advanceTime(1);
    }
    return elapsedMillis;
  }
}
