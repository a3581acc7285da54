package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.MemoryDirectory;
import io.sealstore.log.disk.Disk.Queue;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.log.storage.file.DamagedEntryException;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.Trim;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Catching up, scrubbing and checksum failures (rules 3 and 6). */
class RepairTest {
  private final StorageFixture fixture = new StorageFixture(6);

  @Test
  void copiesItsStripeOfSealedSegmentFromFormerMember() {
    fixture.stripeCount = 2;
    Node formerMember = fixture.startMember(SETTINGS);
    formerMember.writeEntries(1, 1, 401);
    Node spare = fixture.startNode("b");

    spare.deliver(
        fixture.createLayout(2, List.of(new Segment(1, 1, 401, 2, new long[] {10})), spare));
    fixture.runFor(200);
    assertThat(spare.health.repairedEpoch).as("while the throttle delays the repair").isZero();

    fixture.runFor(800);
    assertThat(spare.health.repairedEpoch).isEqualTo(2);
    assertThat(spare.sealEpoch(1).entryRuns()).containsExactly(2, 2, 4, 12, 2, 195);
    assertThat(spare.readEntries(1, 400)).containsExactly(createEntry(1, 400));
  }

  @Test
  void outrunsAppendRateAboveIdleRepairRate() {
    fixture.startMember(SETTINGS).writeEntries(1, 1, 2001);
    Node spare = fixture.startNode("b");
    spare.deliver(fixture.createLayout(2, List.of(createSegment(2001)), spare));

    spare.writeEntries(2, 2001, 3201);

    assertThat(spare.health.repairedEpoch).isEqualTo(2);
    assertThat(spare.takeAcknowledgedOffsets()).hasSize(1200);
  }

  @Test
  void fetchesNothingMoreWhileCopiesAwaitSlowDisk() {
    fixture.startMember(SETTINGS).writeEntries(1, 1, 2001);
    fixture.runFor(200);
    Node spare = fixture.startNode("b");
    spare.stallQueue(Queue.LOG, 1000);
    spare.deliver(fixture.createLayout(2, List.of(createSegment(2001)), spare));

    fixture.runFor(900);

    assertThat(spare.getMetric("storage_repaired_bytes_total")).isEqualTo(SETTINGS.maxReplyBytes());
  }

  @Test
  void repairsReleasedEntryWithoutAcknowledgingIt() {
    Node source = fixture.startNode("a");
    Node member = fixture.startNode("b");
    source.deliver(fixture.createLayout(1, List.of(), source, member));
    member.deliver(fixture.createLayout(1, List.of(), source, member));
    member.deliver(new Release(1, 1, 3, new long[] {1}, 1));
    fixture.runFor(500);
    assertThat(member.health.repairedEpoch).as("within the grace period").isEqualTo(1);
    fixture.runFor(600);
    assertThat(member.health.repairedEpoch).isZero();

    source.writeEntries(1, 1, 4);
    fixture.runFor(3000);
    assertThat(member.health.repairedEpoch).isEqualTo(1);
    assertThat(member.takeAcknowledgedOffsets()).isEmpty();
    assertThat(member.sealEpoch(1).entryRuns()).containsExactly(2, 1, 1);
  }

  @Test
  void copiesAnchorWhenTrimOvertakesRepair() {
    Node source = fixture.startMember(SETTINGS);
    source.writeEntries(1, 1, 101);
    source.deliver(new Trim(80, 90, new byte[] {7}));
    Node spare = fixture.startNode("b");

    spare.deliver(fixture.createLayout(2, List.of(createSegment(101)), spare));
    fixture.runFor(20_000);

    assertThat(spare.health.repairedEpoch).isEqualTo(2);
    assertThat(spare.sendRequest(new AnchorRequest(1), Anchor.class).anchor()).containsExactly(7);
    assertThat(spare.sealEpoch(1).entryRuns()).containsExactly(80, 1, 21);
  }

  @Test
  void scrubsAndRepairsDecidedSegment() {
    Node source = fixture.startMember(SETTINGS);
    source.writeEntries(1, 1, 51);
    Node member =
        fixture.startNode("b", new MemoryDirectory(), StorageFixture.createSettings(0, 40_000));
    member.deliver(fixture.createLayout(2, List.of(createSegment(51)), member));
    fixture.runFor(1000);

    member.disk.corruptEntry(createEntry(1, 20), 100);
    member.disk.deleteFile(member.disk.listLogFiles().getFirst());
    fixture.runFor(3000);

    assertThat(member.health.repairedEpoch).isEqualTo(2);
    assertThat(member.getMetric("storage_damaged_entries_total")).isGreaterThan(1);
    Node restarted = member.restart();
    for (long offset = 1; offset <= 50; offset++) {
      assertThat(restarted.readEntries(1, offset)).containsExactly(createEntry(1, offset));
    }
  }

  /** At the scrub rate of these settings, a scan would take a week. */
  @Test
  void findsDamageInLargeLogWithinTwoScansOfTenMinutes() {
    fixture.startMember(SETTINGS).writeEntries(1, 1, 601);
    Node member = fixture.startNode("b");
    member.deliver(fixture.createLayout(2, List.of(createSegment(601)), member));
    fixture.runFor(MINUTES.toMillis(20));
    member.disk.corruptEntry(createEntry(1, 300), 100);

    fixture.runFor(MINUTES.toMillis(20));

    assertThat(member.getMetric("storage_damaged_entries_total")).isEqualTo(1);
  }

  @Test
  void countsAsRepairedAfterRestartOnlyWhenItHasVerifiedAllEntries() {
    fixture.startMember(SETTINGS).writeEntries(1, 1, 601);
    Node member = fixture.startNode("b");
    member.deliver(fixture.createLayout(1, List.of(), member));
    member.writeEntries(1, 1, 601);
    member.disk.corruptEntry(createEntry(1, 20), 100);
    member.disk.corruptEntry(createEntry(1, 520), 100);

    Node restarted = member.restart();
    restarted.deliver(fixture.createLayout(2, List.of(createSegment(601)), restarted));
    assertThat(restarted.readEntries(1, 1)).containsExactly(createEntry(1, 1));
    assertThat(restarted.health.repairedEpoch).isZero();
    assertThat(restarted.health.missingOffset).isZero();
    waitUntilRepaired(restarted);

    assertThat(restarted.getMetric("storage_repaired_entries_total")).isEqualTo(2);
  }

  @Test
  void verifiesAllEntriesAgainAfterReadFindsDamage() {
    fixture.startMember(SETTINGS).writeEntries(1, 1, 201);
    Node member = fixture.startNode("b");
    member.deliver(fixture.createLayout(2, List.of(createSegment(201)), member));
    waitUntilRepaired(member);
    for (long offset : new long[] {1, 100, 200}) {
      member.disk.corruptEntry(createEntry(1, offset), 100);
    }

    assertThat(member.readEntries(1, 100)).containsExactly(new byte[0]);
    waitUntilRepaired(member);

    assertThat(member.getMetric("storage_repaired_entries_total")).isEqualTo(203);
  }

  @Test
  void resumesRepairOfLowerOffsetsAfterDamage() {
    Node source = fixture.startMember(SETTINGS);
    Node member = fixture.startNode("b");
    member.deliver(fixture.createLayout(1, List.of(), member));
    member.writeEntries(1, 11, 21);
    member.deliver(fixture.createLayout(2, List.of(createSegment(21)), member));
    fixture.runFor(100);

    member.disk.corruptEntry(createEntry(1, 15), 100);
    assertThat(member.readEntries(1, 15)).containsExactly(new byte[0]);
    source.writeEntries(1, 1, 21);
    fixture.runFor(3000);

    assertThat(member.health.repairedEpoch).isEqualTo(2);
  }

  @Test
  void repairsUnreadableBlockWithoutEndingIncarnation() {
    fixture.startMember(SETTINGS).writeEntries(1, 1, 51);
    Node member =
        fixture.startNode("b", new MemoryDirectory(), StorageFixture.createSettings(0, 40_000));
    member.deliver(fixture.createLayout(2, List.of(createSegment(51)), member));
    fixture.runFor(1000);

    member.disk.openFile(member.disk.listLogFiles().getFirst()).unreadablePosition = 5000;
    fixture.runFor(3000);

    assertThat(member.health.repairedEpoch).isEqualTo(2);
    assertThat(member.getMetric("storage_damaged_entries_total")).isBetween(1L, 5L);
    Node restarted = member.restart();
    for (long offset = 1; offset <= 50; offset++) {
      assertThat(restarted.readEntries(1, offset)).containsExactly(createEntry(1, offset));
    }
  }

  @Test
  void endsIncarnationOnceForDamageInUndecidedSegment() {
    Node member = fixture.startMember(SETTINGS);
    member.writeEntries(1, 1, 21);
    member.sealEpoch(1);
    member.disk.corruptEntry(createEntry(1, 2), 100);

    fixture.expectsFailure = true;
    assertThat(member.readEntries(1, 1, 2)).containsExactly(createEntry(1, 1), new byte[0]);
    assertThat(member.failure).isInstanceOf(DamagedEntryException.class);

    fixture.expectsFailure = false;
    Node restarted = member.restart();
    restarted.deliver(fixture.createLayout(1, List.of(), member));
    fixture.runFor(1000);
    assertThat(restarted.sealEpoch(1).entryRuns()).containsExactly(1, 1, 1, 3, 1, 18);
  }

  @Test
  void endsIncarnationIfPreparedLogFileIsDeleted() {
    Node member = fixture.startMember(StorageFixture.createSettings(0, 400_000));
    member.writeEntries(1, 1, 3);
    fixture.runFor(1000);
    String name = member.disk.listLogFiles().getLast();

    member.disk.deleteFile(name);
    fixture.expectsFailure = true;
    fixture.runFor(11_000);

    assertThat(member.failure).isInstanceOf(DamagedEntryException.class).hasMessageContaining(name);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void replacesDeletedProgressFiles(long laterEntryCount) {
    Node member = fixture.startMember(StorageFixture.createSettings(0, 400_000));
    member.writeEntries(1, 1, 3);

    ProgressTest.NAMES.forEach(member.disk::deleteFile);
    fixture.runFor(11_000);
    member.writeEntries(1, 3, 3 + laterEntryCount);
    member.disk.losePower(new SplittableRandom(1));

    Sealed sealed = member.restart().sealEpoch(1);
    assertThat(sealed.hasStartRecord(member.getSelf())).isTrue();
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 2 + laterEntryCount);
  }

  private void waitUntilRepaired(Node node) {
    for (int millis = 0; millis < 10_000 && node.health.repairedEpoch == 0; millis++) {
      fixture.runFor(1);
    }
    assertThat(node.health.repairedEpoch).isEqualTo(2);
  }

  private static Segment createSegment(long endOffset) {
    return new Segment(1, 1, endOffset, 1, new long[0]);
  }
}
