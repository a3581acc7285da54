package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static io.sealstore.log.storage.StorageFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Disk.Queue;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rules 4 and 5 on a storage node. */
class SealTest {
  private final StorageFixture fixture = new StorageFixture(2);
  private final Node node = fixture.startMember(SETTINGS);

  @Test
  void coversQueuedWritesAndRefusesLaterOnes() {
    node.stallQueue(Queue.LOG, 10);
    node.deliver(createWrite(1, 1));
    node.deliver(createWrite(1, 2), new WriteMarkers(1, new long[] {5}));
    node.deliver(new Seal(9, 1), createWrite(1, 3), new ConfirmRequest(1, 7));
    fixture.runFor(9);
    assertThat(node.peer.takeMessages(Sealed.class)).isEmpty();

    fixture.runFor(5);
    Sealed sealed = node.peer.takeMessages(Sealed.class).getFirst();
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 2);
    assertThat(sealed.markerOffsets()).containsExactly(5);
    assertThat(node.takeAcknowledgedOffsets()).isEmpty();
    assertThat(node.peer.takeMessages(Confirm.class)).isEmpty();
  }

  @Test
  void answersRepeatedSealOnlyWhenDurable() {
    node.stallQueue(Queue.STORAGE_STATE, 10);
    node.deliver(new Seal(1, 1), new Seal(2, 1));
    fixture.runFor(9);
    assertThat(node.peer.takeMessages(Sealed.class)).isEmpty();

    fixture.runFor(2);
    assertThat(node.peer.takeMessages(Sealed.class)).hasSize(2);
    node.disk.losePower(fixture.random);
    assertThat(node.restart().health.sealedEpoch).isEqualTo(1);
  }

  @Test
  void keepsStartRecordAcrossRestartsAndRepeatedSeals() {
    Node restarted = node.restart();
    restarted.sealEpoch(0);
    restarted.sealEpoch(1);

    assertThat(restarted.restart().sealEpoch(1).hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void lacksStartRecordOnEmptyDiskDespiteDelayedAndRepeatedSeals() {
    Node wiped = fixture.startNode("a");
    wiped.sealEpoch(0);

    assertThat(wiped.sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
    assertThat(wiped.sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
    assertThat(wiped.restart().sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
  }

  @Test
  void lacksStartRecordOnDiskFromEarlierEpoch() {
    assertThat(node.sealEpoch(2).hasStartRecord(node.getSelf())).isFalse();
    assertThat(node.restart().sealEpoch(2).hasStartRecord(node.getSelf())).isFalse();
  }

  @Test
  void revealsExistingDataToBootstrap() {
    assertThat(node.sealEpoch(0).highestEpoch()).isZero();
    node.writeEntries(1, 1, 2);

    assertThat(node.restart().sealEpoch(0).highestEpoch()).isEqualTo(1);
  }

  @Test
  void reportsRunsOfItsStripeAboveTrimOffset() {
    fixture.stripeCount = 2;
    Node member = fixture.startMember(SETTINGS);
    member.writeEntries(1, 1, 2500);
    member.writeEntries(1, 2502, 2510);
    member.deliver(new Trim(11, 20, new byte[] {1}));
    fixture.runFor(5);

    Sealed sealed = member.sealEpoch(1);
    assertThat(sealed.trimOffset()).isEqualTo(11);
    assertThat(sealed.entryRuns()).containsExactly(12, 2, 1244, 2502, 2, 4);
  }

  @Test
  void storesCopyDespiteMarkerAndNeverAcknowledgesIt() {
    node.deliver(new WriteMarkers(1, new long[] {1}));
    fixture.runFor(1);
    node.stallQueue(Queue.LOG, 10);
    node.deliver(new CopyEntry(3, 1, 1, createEntry(1, 1)));
    node.deliver(new CopyEntry(4, 1, 1, createEntry(1, 1)));
    fixture.runFor(9);
    assertThat(node.peer.takeMessages(Copied.class)).isEmpty();

    fixture.runFor(2);
    assertThat(node.peer.takeMessages(Copied.class)).hasSize(2);
    assertThat(node.takeAcknowledgedOffsets()).isEmpty();
    node.disk.losePower(fixture.random);
    assertThat(node.restart().readEntries(1, 1)).containsExactly(createEntry(1, 1));
  }

  @Test
  void keepsEntriesOfDifferentEpochsAtOneOffsetApart() {
    node.writeEntries(1, 1, 3);
    node.sealEpoch(1);
    node.deliver(fixture.createLayout(2, List.of(new Segment(1, 1, 2, 1, new long[0])), node));
    node.writeEntries(2, 2, 4);

    Node restarted = node.restart();
    assertThat(restarted.readEntries(1, 2, 3)).containsExactly(createEntry(1, 2), new byte[0]);
    assertThat(restarted.readEntries(2, 1, 2)).containsExactly(new byte[0], createEntry(2, 2));
  }
}
