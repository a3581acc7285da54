package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.ENTRY_BYTES;
import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static io.sealstore.log.storage.StorageFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opening a data directory after a crash or with damaged files. */
class RecoveryTest {
  private final StorageFixture fixture = new StorageFixture(4);
  private final Node node = fixture.startMember(SETTINGS);

  static IntStream createSyncCounts() {
    return IntStream.range(0, 200);
  }

  /** The run includes file switches, trims and recycling, and ends inside any of their fsyncs. */
  @ParameterizedTest
  @MethodSource("createSyncCounts")
  void keepsAcknowledgedEntriesAcrossPowerLoss(int syncCount) {
    fixture.expectsFailure = true;
    node.disk.syncsUntilFailure = syncCount;
    for (long offset = 1; node.failure == null; offset += 3) {
      node.deliver(createWrite(1, offset), createWrite(1, offset + 2), createWrite(1, offset + 1));
      if (offset % 60 == 1) {
        node.deliver(new Trim(offset - 20, offset, new byte[] {1}));
      }
      fixture.runFor(1);
    }
    assertThat(node.failure).isInstanceOf(UncheckedIOException.class);
    fixture.expectsFailure = false;
    node.disk.syncsUntilFailure = Long.MAX_VALUE;
    node.disk.losePower(new SplittableRandom(syncCount));

    Node restarted = node.restart();
    Sealed sealed = restarted.sealEpoch(1);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
    assertThat(sealed.lostOffset()).isZero();
    assertThat(sealed.trimOffset()).isGreaterThanOrEqualTo(node.health.trimOffset);
    for (long offset : node.takeAcknowledgedOffsets()) {
      byte[] expectedEntry = offset < sealed.trimOffset() ? new byte[0] : createEntry(1, offset);
      assertThat(restarted.readEntries(1, offset)).containsExactly(expectedEntry);
    }
  }

  @Test
  void readsOnlyUnfinishedFilesWhole() {
    node.writeEntries(1, 1, 1001);
    node.disk.readBytes = 0;

    Node restarted = node.restart();
    assertThat(restarted.getMetric("storage_scanned_files_total")).isEqualTo(2);
    assertThat(node.disk.readBytes).isLessThan(1000 * ENTRY_BYTES / 3 + 4 * Directory.BLOCK_BYTES);
    assertThat(restarted.sealEpoch(1).entryRuns()).containsExactly(1, 1, 1000);
  }

  /** The distances hit the salt, epoch, offset, size (twice) and checksum fields, and the entry. */
  @ParameterizedTest
  @ValueSource(ints = {-32, -24, -16, -8, -5, -4, 500})
  void losesOnlyDamagedRecord(int distance) {
    node.writeEntries(1, 1, 4);
    node.disk.corruptEntry(createEntry(1, 2), distance);

    Node restarted = node.restart();
    assertThat(restarted.sealEpoch(1).entryRuns()).containsExactly(1, 1, 1, 3, 1, 1);
    assertThat(restarted.getMetric("storage_lost_records_total")).isEqualTo(1);
  }

  /** Without the progress file, only the following group shows that a record was durable. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false"})
  void reportsDamagedEntryAfterEveryRestart(long offset, boolean hasProgressFile) {
    node.writeEntries(1, 1, 4);
    node.disk.corruptEntry(createEntry(1, offset), 0);
    if (!hasProgressFile) {
      node.disk.deleteFile("storage.progress");
    }

    for (int restartCount = 0; restartCount < 3; restartCount++) {
      Sealed sealed = node.restart().sealEpoch(1);
      assertThat(sealed.lostOffset()).isEqualTo(offset);
      assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
    }
  }

  /** Covers the last record of a finished file, which no group of that file follows. */
  @Test
  void reportsDamageToAnyEntryWithoutIndexFiles() {
    for (long offset = 1; offset <= 20; offset++) {
      Node member = fixture.startMember(SETTINGS);
      member.writeEntries(1, 1, 21);
      member.disk.listLogFiles().forEach(name -> member.disk.deleteFile(name + ".index"));
      member.disk.corruptEntry(createEntry(1, offset), 0);

      assertThat(member.restart().sealEpoch(1).lostOffset()).isEqualTo(offset);
    }
  }

  @Test
  void reportsNoDamageOnceFileIsRestored() {
    node.writeEntries(1, 1, 4);
    var file = node.disk.openFile(node.disk.listLogFiles().getFirst());
    file.flipBit(4096 + 500);
    assertThat(node.restart().sealEpoch(1).lostOffset()).isEqualTo(1);

    file.flipBit(4096 + 500);

    Sealed sealed = node.restart().sealEpoch(1);
    assertThat(sealed.lostOffset()).isZero();
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 3);
  }

  @Test
  void countsAsOldDiskAfterDamagedMarker() {
    node.deliver(new WriteMarkers(1, new long[] {0x7654321}));
    fixture.runFor(1);
    node.disk.corruptEntry(new byte[] {0x21, 0x43, 0x65, 0x07}, 0);

    assertThat(node.restart().restart().sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
  }

  @Test
  void countsAsOldDiskAfterTruncationOfNewestFile() {
    node.writeEntries(1, 1, 3);
    fixture.runFor(300);
    node.disk.losePower(new SplittableRandom(1));
    node.disk.openFile(node.disk.listLogFiles().getFirst()).truncate(4096 + 1500);

    assertThat(node.restart().restart().sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsReleasedOffsetAfterSealOrPause(boolean isSealed) {
    node.writeEntries(1, 1, 3);
    node.deliver(new Release(1, 1, 6, new long[0], 1));
    if (isSealed) {
      node.sealEpoch(1);
    } else {
      fixture.runFor(300);
    }
    node.disk.losePower(new SplittableRandom(1));

    assertThat(node.restart().restart().sealEpoch(1).releasedOffset()).isEqualTo(6);
  }

  @Test
  void losesNothingToDamagedHeaderOrIndexFile() {
    node.writeEntries(1, 1, 21);
    String name = node.disk.listLogFiles().getFirst();
    node.disk.openFile(name).flipBit(14);
    node.disk.openFile(name + ".index").flipBit(40);

    Sealed sealed = node.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 20);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void countsAsOldDiskAfterTruncation() {
    node.writeEntries(1, 1, 21);
    node.disk.openFile(node.disk.listLogFiles().getFirst()).truncate(4096 + 1500);

    Sealed sealed = node.restart().restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 1, 4, 1, 17);
    assertThat(sealed.hasStartRecord(node.getSelf())).isFalse();
  }

  @Test
  void countsAsOldDiskAfterDeletionOfUnfinishedFile() {
    node.writeEntries(1, 1, 3);
    node.disk.deleteFile(node.disk.listLogFiles().getFirst());

    Node restarted = node.restart();
    assertThat(restarted.getMetric("storage_lost_files_total")).isEqualTo(1);
    assertThat(restarted.sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
  }

  @Test
  void keepsStartRecordIfLostFileHeldOnlyEarlierEpochs() {
    node.writeEntries(1, 1, 21);
    node.sealEpoch(1);
    node.deliver(fixture.createLayout(2, List.of(new Segment(1, 1, 21, 1, new long[0])), node));
    node.disk.deleteFile(node.disk.listLogFiles().getFirst());

    Node restarted = node.restart();
    assertThat(restarted.sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
    assertThat(restarted.sealEpoch(2).hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void losesNothingToOneDamagedCopyOfState() {
    node.disk.openFile("storage.state").flipBit(30);

    assertThat(node.restart().sealEpoch(1).hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void keepsEntriesButNoStartRecordAfterDamagedStateFile() {
    node.writeEntries(1, 1, 21);
    node.disk.openFile("storage.state").flipBit(30);
    node.disk.openFile("storage.state").flipBit(Directory.BLOCK_BYTES + 30);

    Sealed sealed = node.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 20);
    assertThat(sealed.hasStartRecord(node.getSelf())).isFalse();
  }

  @Test
  void refusesDiskOfAnotherNodeWithoutChangingIt() {
    node.writeEntries(1, 1, 3);
    List<String> names = node.disk.listFiles();

    assertThatThrownBy(() -> fixture.startNode("b", node.disk, SETTINGS))
        .isInstanceOf(IncompatibleDiskException.class)
        .hasMessageContainingAll("nodeId=a", "nodeId=b");
    assertThat(node.disk.listFiles()).isEqualTo(names);
  }

  @Test
  void losesNothingToUnreadableHeaderOrIndexFile() {
    node.writeEntries(1, 1, 21);
    String name = node.disk.listLogFiles().getFirst();
    node.disk.openFile(name).unreadablePosition = 0;
    node.disk.openFile(name + ".index").unreadablePosition = 0;

    assertThat(node.restart().sealEpoch(1).entryRuns()).containsExactly(1, 1, 20);
  }

  @Test
  void startsWithUnreadableIndexFileBesideDeletedProgressFiles() {
    node.writeEntries(1, 1, 21);
    node.disk.openFile(node.disk.listLogFiles().getFirst() + ".index").unreadablePosition = 0;
    ProgressTest.NAMES.forEach(node.disk::deleteFile);

    assertThat(node.restart().sealEpoch(1).entryRuns()).containsExactly(1, 1, 20);
  }

  @Test
  void losesNothingToTransientReadErrorOfStateFile() {
    node.writeEntries(1, 1, 21);
    var stateFile = node.disk.openFile("storage.state");
    stateFile.isUnreadable = true;
    fixture.expectsFailure = true;
    assertThat(node.restart().failure).hasMessageContaining("file=storage.state is unreadable");
    fixture.expectsFailure = false;

    stateFile.isUnreadable = false;

    Sealed sealed = node.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 20);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void startsWithUnreadableBudgetFile() throws IOException {
    node.writeEntries(1, 1, 21);
    var budgetFile = node.disk.openFile("storage.budget");
    budgetFile.write(ByteBuffer.allocate(40), 0);
    budgetFile.unreadablePosition = 0;

    assertThat(node.restart().sealEpoch(1).hasStartRecord(node.getSelf())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Directory.BLOCK_BYTES})
  void keepsEntriesAfterLastingReadErrorOfStateFile(int position) {
    node.writeEntries(1, 1, 21);
    node.disk.openFile("storage.state").unreadablePosition = position;

    Sealed sealed = node.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 20);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void changesNothingWhileWholeDeviceIsUnreadable() {
    node.writeEntries(1, 1, 21);
    Member writer = node.getSelf();
    List<String> names = node.disk.listFiles();
    names.forEach(name -> node.disk.openFile(name).unreadablePosition = 0);

    assertThatThrownBy(node::restart).hasStackTraceContaining("the device has failed");

    assertThat(node.disk.listFiles()).isEqualTo(names);
    names.forEach(name -> node.disk.openFile(name).unreadablePosition = -1);
    Sealed sealed = node.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 20);
    assertThat(sealed.hasStartRecord(writer)).isTrue();
  }

  @Test
  void changesNothingWhileOnlyStateFilesAreReadable() {
    node.writeEntries(1, 1, 21);
    List<String> names =
        node.disk.listFiles().stream().filter(name -> name.contains(".log")).toList();
    names.forEach(name -> node.disk.openFile(name).unreadablePosition = 0);

    assertThatThrownBy(node::restart).hasStackTraceContaining("the device has failed");

    assertThat(node.disk.listFiles()).containsAll(names);
    names.forEach(name -> node.disk.openFile(name).unreadablePosition = -1);
    assertThat(node.restart().sealEpoch(1).entryRuns()).containsExactly(1, 1, 20);
  }

  /** The index of 1,000 markers is three times as large as the reserve file. */
  @Test
  void startsOnFullDiskWithoutSpaceForIndexFile() {
    node.deliver(new WriteMarkers(1, LongStream.rangeClosed(1, 1000).toArray()));
    fixture.runFor(10);
    node.disk.capacityBytes = node.disk.getUsedBytes() + 4096;

    Sealed sealed = node.restart().restart().sealEpoch(1);

    assertThat(sealed.markerOffsets()).hasSize(1000);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void refusesLogFilesOfAnotherCluster() {
    node.disk.deleteFile("storage.state");
    fixture.clusterId = "other";

    assertThatThrownBy(node::restart)
        .isInstanceOf(IncompatibleDiskException.class)
        .hasMessageContainingAll("clusterId=cluster", "clusterId=other");
  }
}
