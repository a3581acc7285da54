package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static io.sealstore.log.storage.StorageFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sealstore.log.disk.Disk.Queue;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.message.LogMessage.SubscribeEntries;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Accepting, acknowledging, confirming and pushing. */
class WriteTest {
  private final StorageFixture fixture = new StorageFixture(1);
  private final Node node = fixture.startMember(SETTINGS);

  @Test
  void acknowledgesEachGroupOnceAfterItsFsync() {
    node.stallQueue(Queue.LOG, 10);
    node.deliver(createWrite(1, 1));
    node.deliver(createWrite(1, 3));
    node.deliver(createWrite(1, 2), createWrite(1, 1), new WriteMarkers(1, new long[] {4}));
    fixture.runFor(9);
    assertThat(node.peer.takeMessages(Acknowledge.class)).isEmpty();

    fixture.runFor(2);
    node.writeEntries(1, 5, 6);
    assertThat(node.peer.takeMessages(Acknowledge.class))
        .extracting(Acknowledge::entryOffsets, Acknowledge::markerOffsets)
        .containsExactly(
            tuple(new long[] {1, 3, 2}, new long[] {4}), tuple(new long[] {5}, new long[0]));
  }

  @Test
  void acknowledgesDuplicateWithoutWritingIt() {
    node.writeEntries(1, 1, 2);
    node.writeEntries(1, 1, 2);

    assertThat(node.takeAcknowledgedOffsets()).containsExactly(1, 1);
    assertThat(node.getMetric("storage_fsyncs_total")).isEqualTo(1);
  }

  @Test
  void neverAcknowledgesAfterFailedFsync() {
    fixture.expectsFailure = true;
    node.disk.syncsUntilFailure = 0;
    node.writeEntries(1, 1, 2);

    assertThat(node.failure).hasRootCauseMessage("Input/output error");
    assertThat(node.takeAcknowledgedOffsets()).isEmpty();
  }

  @Test
  void refusesEpochThatNamesEarlierIncarnation() {
    node.deliver(new ConfirmRequest(1, 7));
    assertThat(node.peer.takeMessages(Confirm.class))
        .extracting(Confirm::requestId, Confirm::replica)
        .containsExactly(tuple(7L, node.getSelf()));

    Node restarted = node.restart();
    restarted.deliver(fixture.createLayout(1, List.of(), node));
    restarted.deliver(
        createWrite(1, 1), new WriteMarkers(1, new long[] {2}), new ConfirmRequest(1, 8));
    fixture.runFor(5);

    assertThat(restarted.peer.takeMessages(Acknowledge.class)).isEmpty();
    assertThat(restarted.peer.takeMessages(Confirm.class)).isEmpty();
  }

  @Test
  void defersWriteUntilItsLayoutArrives() {
    node.sealEpoch(1);
    node.writeEntries(2, 1, 2);
    assertThat(node.takeAcknowledgedOffsets()).isEmpty();

    node.deliver(fixture.createLayout(2, List.of(new Segment(1, 1, 1, 1, new long[0])), node));
    node.writeEntries(1, 2, 3);

    assertThat(node.takeAcknowledgedOffsets()).containsExactly(1);
  }

  @Test
  void acceptsOnlyOffsetsOfItsStripe() {
    fixture.stripeCount = 3;
    Node member = fixture.startMember(SETTINGS);
    member.writeEntries(1, 1, 8);

    assertThat(member.takeAcknowledgedOffsets()).containsExactly(3, 6);
  }

  @Test
  void refusesMalformedEntry() {
    byte[] entry = createEntry(1, 1);
    entry[0]++;
    node.deliver(new Write(1, 1, entry, false), new Write(1, 2, new byte[0], false));
    node.writeEntries(1, 3, 4);

    assertThat(node.takeAcknowledgedOffsets()).containsExactly(3);
    assertThat(node.getMetric("storage_malformed_entries_total")).isEqualTo(2);
  }

  @Test
  void refusesEntriesButNotMarkersAboveBacklogBound() {
    node.stallQueue(Queue.LOG, 300);
    node.writeEntries(1, 1, 201);
    node.deliver(new WriteMarkers(1, new long[] {200}));
    fixture.runFor(200);

    assertThat(node.getMetric("storage_accepted_markers_total")).isEqualTo(1);
    assertThat(node.getMetric("storage_backlog_refusals_total")).isEqualTo(103);
    assertThat(node.takeAcknowledgedOffsets()).hasSize(97);
  }

  @Test
  void pushesSelectedFragmentsBeforeFsync() {
    var tags = new TagRange(2, 3);
    node.deliver(new SubscribeEntries(5, true, tags), new SubscribeEntries(5, true, tags));
    node.deliver(new SubscribeEntries(6, true, TagRange.ALL), createWrite(1, 1));

    assertThat(node.peer.takeMessages(PushEntry.class))
        .extracting(PushEntry::subscriptionId, PushEntry::entry)
        .containsExactlyInAnyOrder(
            tuple(5L, Entries.selectFragments(createEntry(1, 1), tags)),
            tuple(6L, createEntry(1, 1)));
  }

  @Test
  void dropsPushesWhileCongestedAndAfterDisconnect() {
    node.deliver(new SubscribeEntries(5, true, TagRange.ALL));
    node.peer.queuedBytes = SETTINGS.maxPeerQueueBytes();
    node.deliver(createWrite(1, 1));
    node.peer.queuedBytes = 0;
    node.deliver(createWrite(1, 2));
    node.environment.deliverDisconnect(node.peer);
    node.deliver(createWrite(1, 3));

    assertThat(node.peer.takeMessages(PushEntry.class))
        .extracting(PushEntry::offset)
        .containsExactly(2L);
  }
}
