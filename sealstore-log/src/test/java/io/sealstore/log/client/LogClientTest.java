package io.sealstore.log.client;

import static io.sealstore.log.Fixtures.createMember;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.log.BatchSlots;
import io.sealstore.log.StagingSettings;
import io.sealstore.log.TestNetwork;
import io.sealstore.log.TestNode;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.Bound;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.SubscribeEntries;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log's client classes against scripted replies (rules 1, 2, 6 and 7). */
class LogClientTest {
  private static final long[] NO_OFFSETS = {};

  private final TestNetwork network = new TestNetwork();
  private final TestNode client = new TestNode(network, "client");
  private final TestNode sequencer = new TestNode(network, "sequencer");
  private final TestNode replica = new TestNode(network, "s1");
  private final List<String> events = new ArrayList<>();
  private boolean withdrawsAppends;

  @BeforeEach
  void startFirstEpoch() {
    startEpoch(1);
  }

  @Test
  void usesOnlyGrantOfNewestRequestAndOwnIncarnation() {
    new LogAppender(client.context).startAppend(createAppend("a"));
    network.advanceTime(250);
    List<GrantRequest> requests = sequencer.takeMessages(GrantRequest.class);
    assertThat(requests).hasSize(2);

    sendGrant(requests.get(0), 1);
    sequencer.sendMessage(client, new Grant(1, 1, requests.get(1).requestId(), 2, new byte[0]));
    sendGrant(requests.get(1), 3);
    sendGrant(requests.get(1), 4);

    assertThat(replica.takeMessages(Write.class)).extracting(Write::offset).containsExactly(3L);
  }

  @Test
  void reportsEachLostAppendOnce() {
    var appender = new LogAppender(client.context);
    List<String> names = List.of("filled", "kept", "no-op", "beyond");
    for (String name : names) {
      appender.startAppend(createAppend(name));
      network.advanceTime(1);
      sendGrant(sequencer.takeMessages(GrantRequest.class).getLast(), names.indexOf(name) + 1);
    }

    sequencer.sendMessage(client, new Filled(1, 1));
    startEpoch(2, new Segment(1, 1, 4, 1, new long[] {1, 3}));
    assertThat(events).containsExactly("filled", "no-op", "beyond");

    appender.recordAppliedOffset(3);
    network.advanceTime(100);
    assertThat(events).containsExactly("filled", "no-op", "beyond", "kept");
  }

  @Test
  void sendsOneLargeEntryAfterLossAndMoreWithEachCompletion() {
    var appender = new LogAppender(client.context);
    appender.startAppend(createAppend("lost"));
    network.advanceTime(1);
    sendGrant(sequencer.takeMessages(GrantRequest.class).getLast(), 1);
    startEpoch(2, new Segment(1, 1, 2, 1, new long[] {1}));

    List<Append> appends =
        IntStream.range(0, 10).mapToObj(_ -> createAppend("large", 400_000)).toList();
    appends.forEach(appender::startAppend);
    network.advanceTime(1);
    GrantRequest request =
        assertThat(sequencer.takeMessages(GrantRequest.class)).singleElement().actual();
    sequencer.sendMessage(
        client, new Grant(2, request.incarnation(), request.requestId(), 2, new byte[0]));
    appender.completeAppend(appends.getFirst());
    network.advanceTime(30);

    assertThat(sequencer.takeMessages(GrantRequest.class)).hasSize(2);
  }

  @Test
  void limitsBurstAfterLightLoadWithoutLoss() {
    var appender = new LogAppender(client.context);
    for (int offset = 1; offset <= 200; offset++) {
      Append append = createAppend("single", 400_000);
      appender.startAppend(append);
      network.advanceTime(1);
      sendGrant(sequencer.takeMessages(GrantRequest.class).getLast(), offset);
      appender.completeAppend(append);
    }

    IntStream.range(0, 10).forEach(_ -> appender.startAppend(createAppend("burst", 400_000)));
    network.advanceTime(1);

    assertThat(sequencer.takeMessages(GrantRequest.class)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bindsEntryAfterItsTransferUnlessWithdrawnMeanwhile(boolean isWithdrawn) {
    new LogAppender(client.context).startAppend(createAppend("large", 2_000_000));
    network.advanceTime(1);
    long requestId = replica.takeMessages(ConfirmRequest.class).getLast().requestId();

    withdrawsAppends = isWithdrawn;
    replica.sendMessage(client, new Confirm(requestId, createMember("s1"), 0));
    replica.sendMessage(client, new Confirm(requestId, createMember("s2"), 0));

    assertThat(sequencer.takeMessages(BindRequest.class)).hasSize(isWithdrawn ? 0 : 1);
    network.advanceTime(2000);
    assertThat(events).as("losses for lack of a reply").hasSize(isWithdrawn ? 0 : 1);
  }

  /** The entry takes 20 s, far beyond the longest timeout for a link of the assumed rate. */
  @Test
  void extendsTimeoutUntilLargeEntryPassesSlowLink() {
    replica
        .context
        .environment()
        .addMessageHandler(
            ConfirmRequest.class,
            (sender, request) ->
                List.of("s1", "s2")
                    .forEach(
                        id -> sender.send(new Confirm(request.requestId(), createMember(id), 0))));
    var appender = new LogAppender(client.context);
    Append append = createAppend("lost", 8_000_000);

    for (int lossCount = 0; events.size() == lossCount; lossCount++) {
      assertThat(lossCount).isLessThan(8);
      appender.startAppend(append);
      network.advanceTime(20_000);
    }
  }

  /** A probe that takes 50 ms cannot tell a slow link from a long round trip or a busy node. */
  @ParameterizedTest
  @ValueSource(ints = {20, 120})
  void stopsAwaitingTransfersThatAreShort(int transferMillis) {
    var appender = new LogAppender(client.context.withStaging(StagingSettings.ofInterval(0)));
    appender.startAppend(createAppend("lost", 100_000));
    network.advanceTime(1);
    bindLastRequest(1);
    sequencer.sendMessage(client, new Filled(1, 1));
    network.advanceTime(50);
    confirmLastRequest();
    network.advanceTime(1000);

    int awaitedCount = 0;
    for (; awaitedCount < 100; awaitedCount++) {
      Append append = createAppend("next", 100_000);
      appender.startAppend(append);
      network.advanceTime(transferMillis);
      if (!sequencer.takeMessages(BindRequest.class).isEmpty()) {
        break;
      }
      confirmLastRequest();
      bindLastRequest(awaitedCount + 2);
      appender.completeAppend(append);
    }

    assertThat(awaitedCount).isEqualTo(transferMillis == 20 ? 16 : 100);
    assertThat(events).containsExactly("lost");
  }

  @Test
  void asksSequencerOncePerBarrierAtItsUsualLatency() {
    var barrier = new ReadBarrier(client.context, 0, new BatchSlots(client.context));
    List<Integer> requestCounts = new ArrayList<>();

    for (int index = 0; index < 50; index++) {
      startRound(barrier);
      confirmLastRequest();
      network.advanceTime(15);
      List<WatermarkRequest> requests = sequencer.takeMessages(WatermarkRequest.class);
      requestCounts.add(requests.size());
      sequencer.sendMessage(
          client,
          new Watermark(requests.getLast().requestId(), 8, new byte[0], /* maxStampMillis= */ 0));
    }

    assertThat(events).hasSize(50);
    assertThat(requestCounts).startsWith(2).endsWith(1, 1, 1, 1, 1, 1, 1, 1, 1, 1);
  }

  @Test
  void asksThirdReplicaForEveryUnconfirmedRound() {
    var thirdReplica = new TestNode(network, "s3");
    var barrier = new ReadBarrier(client.context, 0, new BatchSlots(client.context));
    startRound(barrier);
    confirmLastRequest();
    long requestId = sequencer.takeMessages(WatermarkRequest.class).getLast().requestId();
    sequencer.sendMessage(
        client, new Watermark(requestId, 8, new byte[0], /* maxStampMillis= */ 0));
    network.advanceTime(20);
    assertThat(thirdReplica.takeMessages(ConfirmRequest.class)).hasSize(1);

    startRound(barrier);
    startRound(barrier);
    assertThat(thirdReplica.takeMessages(ConfirmRequest.class)).isEmpty();
    network.advanceTime(10);

    assertThat(thirdReplica.takeMessages(ConfirmRequest.class))
        .extracting(ConfirmRequest::requestId)
        .contains(requestId + 1, requestId + 2);
  }

  @Test
  void answersBarrierOnlyFromLaterRoundWithNamedQuorum() {
    var barrier = new ReadBarrier(client.context, 0, new BatchSlots(client.context));
    barrier.requestBarrier(offset -> events.add("first " + offset), () -> events.add("timeout"));
    sequencer.sendMessage(client, new Filled(1, 1)); // Any event causes a flush.
    long requestId = sequencer.takeMessages(WatermarkRequest.class).getLast().requestId();
    barrier.requestBarrier(offset -> events.add("second " + offset), () -> events.add("timeout"));

    sequencer.sendMessage(
        client, new Watermark(requestId, 8, new byte[0], /* maxStampMillis= */ 0));
    for (Member member : List.of(createMember("s1"), createMember("s1"), new Member("s2", 2))) {
      replica.sendMessage(client, new Confirm(requestId, member, 0));
    }
    assertThat(events).isEmpty();

    replica.sendMessage(client, new Confirm(requestId, createMember("s3"), 0));
    assertThat(events).containsExactly("first 7");
  }

  @Test
  void ignoresReleaseAfterGapAndThrowsIfLayoutContradictsOne() {
    var releases = new ReleaseTracker(client.context, true);
    sequencer.sendMessage(client, new Release(1, 3, 5, NO_OFFSETS, 1));
    assertThat(releases.getEndOffset()).isEqualTo(1);
    sequencer.sendMessage(client, new Release(1, 1, 3, NO_OFFSETS, 1));

    assertThatThrownBy(() -> startEpoch(2, new Segment(1, 1, 2, 1, NO_OFFSETS)))
        .hasMessageContaining("below the released endOffset=3");
  }

  @Test
  void fetchesFromFormerMemberInsteadOfUsingPushOfDiscardedEpoch() {
    var formerMember = new TestNode(network, "s4");
    startTailer();
    long subscriptionId = waitForSubscriptionId();
    replica.sendMessage(client, new PushEntry(subscriptionId, 1, 1, new byte[] {1}));
    startEpoch(2);
    sequencer.sendMessage(client, new Release(2, 1, 3, new long[] {2}, 1));
    network.advanceTime(50);
    assertThat(events).isEmpty();

    ReadEntries request = formerMember.takeMessages(ReadEntries.class).getFirst();
    formerMember.sendMessage(
        client, new StoredEntries(request.requestId(), 1, List.of(new byte[] {2})));

    assertThat(events).containsExactly("epoch=2 offset=1 entry=2", "no-op 2");
  }

  @Test
  void acceptsReplyOfSlowReplicaAfterAnyNumberOfRetries() {
    startTailer();
    sequencer.sendMessage(client, new Release(1, 1, 2, NO_OFFSETS, 1));
    network.advanceTime(60_000);
    List<ReadEntries> requests = replica.takeMessages(ReadEntries.class);
    assertThat(requests).hasSizeGreaterThan(20);

    replica.sendMessage(
        client, new StoredEntries(requests.getFirst().requestId(), 1, List.of(new byte[] {7})));

    assertThat(events).containsExactly("epoch=1 offset=1 entry=7");
  }

  @Test
  void slidesFetchWindowWithDeliveryAndNoFurther() {
    List<ReadEntries> requests = new ArrayList<>();
    network.setFilter(
        (_, _, message) -> !(message instanceof ReadEntries request) || !requests.add(request));
    startTailer();
    sequencer.sendMessage(client, new Release(1, 1, 100_000, NO_OFFSETS, 1));
    network.waitUntil(() -> !requests.isEmpty(), 10);
    List<ReadEntries> window = List.copyOf(requests);
    requests.clear();

    assertThat(window).hasSize(6);

    // The replies after a missing one are buffered, and do not move the window of 12 fetches.
    List<ReadEntries> answered = window.subList(2, window.size());
    for (int expectedCount : new int[] {4, 2, 0}) {
      answered.forEach(this::sendEntries);
      network.advanceTime(1);
      assertThat(requests).hasSize(expectedCount);
      answered = List.copyOf(requests);
      requests.clear();
    }

    // 1,024 of the entries can be delivered, while 50 MB remain buffered.
    sendEntries(window.getFirst());
    network.advanceTime(1);
    assertThat(events).hasSize(1024);
    assertThat(requests)
        .extracting(request -> request.offsets()[0])
        .containsExactly(12L * 1024 + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, (256 << 10) - 128, (256 << 10) - 65, (256 << 10) - 64})
  void fetchesMissingEntryAtOnceWhereverStepEnds(int firstEntryBytes) {
    List<ReadEntries> requests = new ArrayList<>();
    // A subscription at an absent replica would cause a disconnect event, and thus another step.
    network.setFilter((_, _, message) ->
        message instanceof ReadEntries request
            ? !requests.add(request)
            : !(message instanceof SubscribeEntries));
    startTailer();
    sequencer.sendMessage(client, new Release(1, 1, 3, NO_OFFSETS, 1));
    network.waitUntil(() -> !requests.isEmpty(), 10);

    long requestId = requests.removeFirst().requestId();
    replica.sendMessage(
        client, new StoredEntries(requestId, 1, List.of(new byte[firstEntryBytes])));

    assertThat(events).hasSize(1);
    assertThat(requests).extracting(request -> request.offsets()[0]).containsExactly(2L);
  }

  @Test
  void reportsTrimInsteadOfSkippingOffsets() {
    startTailer();
    sequencer.sendMessage(client, new Release(1, 1, 9, NO_OFFSETS, 5));
    network.advanceTime(100);

    assertThat(events).containsExactly("trimmed 5");
  }

  private void startEpoch(long epoch, Segment... segments) {
    sequencer.sendMessage(
        client, new NewLayout(TestNode.createLayout(epoch, sequencer.getSelf(), segments)));
  }

  private void sendGrant(GrantRequest request, long offset) {
    sequencer.sendMessage(
        client, new Grant(1, request.incarnation(), request.requestId(), offset, new byte[0]));
  }

  private void startRound(ReadBarrier barrier) {
    barrier.requestBarrier(offset -> events.add("offset " + offset), () -> events.add("timeout"));
    sequencer.sendMessage(client, new Filled(1, 1)); // Any event causes a flush.
  }

  private void bindLastRequest(long offset) {
    long requestId = sequencer.takeMessages(BindRequest.class).getLast().batch().requestId();
    sequencer.sendMessage(client, new Bound(1, requestId, offset, new byte[0]));
  }

  private void confirmLastRequest() {
    long requestId = replica.takeMessages(ConfirmRequest.class).getLast().requestId();
    for (String id : List.of("s1", "s2")) {
      replica.sendMessage(client, new Confirm(requestId, createMember(id), 0));
    }
  }

  private void sendEntries(ReadEntries request) {
    List<byte[]> entries = Collections.nCopies(request.offsets().length, new byte[5000]);
    replica.sendMessage(client, new StoredEntries(request.requestId(), 1, entries));
  }

  private long waitForSubscriptionId() {
    List<SubscribeEntries> subscriptions = new ArrayList<>();
    network.setFilter((_, _, message) ->
        !(message instanceof SubscribeEntries request) || subscriptions.add(request));
    network.waitUntil(() -> !subscriptions.isEmpty(), 10);
    return subscriptions.getFirst().subscriptionId();
  }

  private void startTailer() {
    var listener =
        new LogTailer.Listener() {
          @Override
          public void handleEntry(long epoch, long offset, byte[] entry) {
            events.add("epoch=" + epoch + " offset=" + offset + " entry=" + entry[0]);
          }

          @Override
          public void handleNoOp(long offset) {
            events.add("no-op " + offset);
          }

          @Override
          public void handleTrimmed(long trimOffset) {
            events.add("trimmed " + trimOffset);
          }
        };
    new LogTailer(
            client.context,
            new ReleaseTracker(client.context, true),
            new EntryFetcher(client.context),
            TagRange.ALL,
            listener)
        .start(1);
  }

  private Append createAppend(String name) {
    return createAppend(name, 1);
  }

  private Append createAppend(String name, int entryBytes) {
    return new Append() {
      @Override
      public byte[] getFilterInput() {
        return new byte[0];
      }

      @Override
      public int getEntryBytes() {
        return entryBytes;
      }

      @Override
      public int getRecordCount() {
        return 1;
      }

      @Override
      public byte[] createEntry() {
        return new byte[entryBytes];
      }

      @Override
      public void handlePosition(long epoch, long offset, byte[] filterOutput) {}

      @Override
      public boolean tryWithdraw() {
        return withdrawsAppends;
      }

      @Override
      public void handleLoss() {
        events.add(name);
      }
    };
  }
}
