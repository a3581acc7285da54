package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static io.sealstore.log.storage.StorageFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.log.MemoryDirectory;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.UnreadableFileException;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.log.storage.file.FileSettings;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the progress files prove about the end of the log. */
class ProgressTest {
  static final List<String> NAMES = List.of("storage.progress", "storage.progress2");
  private static final int LAST_GROUP_POSITION = 2 * Directory.BLOCK_BYTES;
  private static final StorageSettings SETTINGS_WITH_LARGE_FILES =
      new StorageSettings(
          new FileSettings(
              MemoryDirectory.SECTOR_BYTES, 32 << 10, 32 << 10, 16 << 10, 64 << 10, 8 << 10),
          SETTINGS.maxBacklogBytes(),
          SETTINGS.cacheBytes(),
          SETTINGS.maxReplyBytes(),
          SETTINGS.maxReadBytes(),
          SETTINGS.maxPeerQueueBytes(),
          SETTINGS.repairBytesPerSecond(),
          SETTINGS.scrubBytesPerSecond());

  private final StorageFixture fixture = new StorageFixture(4);
  private final Node node = fixture.startMember(SETTINGS);

  static IntStream createSeeds() {
    return IntStream.range(0, 20);
  }

  @Test
  void ignoresReadableEntryWhoseFsyncFailed() {
    node.writeEntries(1, 1, 3);
    failFsyncOfEntry(3);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      Sealed sealed = node.restart().sealEpoch(1);
      assertThat(sealed.entryRuns()).containsExactly(1, 1, 2);
      assertThat(sealed.lostOffset()).isZero();
      assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
      node.disk.listLogFiles().forEach(name -> node.disk.deleteFile(name + ".index"));
    }
  }

  /** The missing file may have counted the entry, so it is kept, and must then be durable. */
  @ParameterizedTest
  @FieldSource("NAMES")
  void writesEntryAgainThatMissingProgressFileMayHaveCounted(String name) {
    node.writeEntries(1, 1, 3);
    failFsyncOfEntry(3);
    node.disk.deleteFile(name);
    var logFile = node.disk.openFile(node.disk.listLogFiles().getFirst());
    logFile.writtenBytes = 0;

    assertThat(node.restart().sealEpoch(1).entryRuns()).containsExactly(1, 1, 3);
    assertThat(logFile.writtenBytes).isGreaterThanOrEqualTo(StorageFixture.ENTRY_BYTES);
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void reportsDamageToLastAcknowledgedEntryAfterPowerLoss(int seed) {
    node.writeEntries(1, 1, 4);
    assertThat(node.takeAcknowledgedOffsets()).contains(3);
    node.disk.losePower(new SplittableRandom(seed));
    node.disk.corruptEntry(createEntry(1, 3), 0);

    assertThat(node.restart().sealEpoch(1).lostOffset()).isEqualTo(3);
  }

  @ParameterizedTest
  @FieldSource("NAMES")
  void reportsDamageToLastEntryBesideDamagedProgressFile(String name) {
    node.writeEntries(1, 1, 4);
    fixture.runFor(300);
    node.disk.openFile(name).flipBit(40);
    node.disk.corruptEntry(createEntry(1, 3), 0);

    assertThat(node.restart().sealEpoch(1).lostOffset()).isEqualTo(3);
  }

  /** The distances hit the group's summary, the salt, the size, the checksum and the entry. */
  @Test
  void countsAsOldDiskAfterDamageToLastGroupAndItsOnlySummary() {
    for (int distance : new int[] {-60, -32, -8, -4, 500}) {
      for (long offset = 3; offset <= 4; offset++) {
        Node member = writeLastGroupAndDamageItsSummary();
        member.disk.corruptEntry(createEntry(1, offset), distance);

        assertThat(member.restart().restart().sealEpoch(1).hasStartRecord(member.getSelf()))
            .as("offset=%s, distance=%s", offset, distance)
            .isFalse();
      }
    }
  }

  @Test
  void countsAsOldDiskIfLastGroupIsUnreadableAndItsOnlySummaryDamaged() {
    Node member = writeLastGroupAndDamageItsSummary();
    member.disk.openFile(member.disk.listLogFiles().getFirst()).unreadablePosition =
        LAST_GROUP_POSITION;
    fixture.discardsUnreadableContents = true;

    assertThat(member.restart().sealEpoch(1).hasStartRecord(member.getSelf())).isFalse();
  }

  @Test
  void losesNothingToTransientReadErrorOfLastGroupWhoseOnlySummaryIsDamaged() {
    Node member = writeLastGroupAndDamageItsSummary();
    var logFile = member.disk.openFile(member.disk.listLogFiles().getFirst());
    logFile.unreadablePosition = LAST_GROUP_POSITION;
    assertThatThrownBy(member::restart).hasCauseInstanceOf(UnreadableFileException.class);

    logFile.unreadablePosition = -1;

    Sealed sealed = member.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 5);
    assertThat(sealed.hasStartRecord(member.getSelf())).isTrue();
  }

  @Test
  void hasStartRecordAgainOnceMarkerIsReadable() {
    node.deliver(new WriteMarkers(1, new long[] {1}));
    fixture.runFor(1);
    var logFile = node.disk.openFile(node.disk.listLogFiles().getFirst());
    logFile.unreadablePosition = Directory.BLOCK_BYTES;
    Node restarted = node.restart().restart();
    assertThat(restarted.sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();

    logFile.unreadablePosition = -1;
    fixture.runFor(1000);

    Sealed sealed = restarted.sealEpoch(1);
    assertThat(sealed.markerOffsets()).containsExactly(1);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void countsAsOldDiskIfLastGroupIsZeroedAndItsOnlySummaryDamaged() throws IOException {
    Node member = writeLastGroupAndDamageItsSummary();
    member
        .disk
        .openFile(member.disk.listLogFiles().getFirst())
        .write(ByteBuffer.allocate(4096), LAST_GROUP_POSITION);

    assertThat(member.restart().sealEpoch(1).hasStartRecord(member.getSelf())).isFalse();
  }

  @Test
  void countsAsOldDiskIfLastGroupIsOverwrittenAndItsOnlySummaryDamaged() throws IOException {
    Node member = writeLastGroupAndDamageItsSummary();
    byte[] block = new byte[4096];
    new SplittableRandom(1).nextBytes(block);
    member
        .disk
        .openFile(member.disk.listLogFiles().getFirst())
        .write(ByteBuffer.wrap(block), LAST_GROUP_POSITION);

    assertThat(member.restart().sealEpoch(1).hasStartRecord(member.getSelf())).isFalse();
  }

  /** The erased record leaves no trace, as if the group had ended before it. */
  @Test
  void countsAsOldDiskIfLastRecordIsZeroedAndItsOnlySummaryDamaged() throws IOException {
    Node member = writeLastGroupAndDamageItsSummary();
    var logFile = member.disk.openFile(member.disk.listLogFiles().getFirst());
    ByteBuffer group = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
    logFile.read(group, LAST_GROUP_POSITION);
    int recordIndex =
        IntStream.range(0, 4096 / Long.BYTES)
            .map(index -> index * Long.BYTES)
            .filter(index -> group.getLong(index) == group.getLong(0))
            .max()
            .orElseThrow();
    logFile.write(ByteBuffer.allocate(4096 - recordIndex), LAST_GROUP_POSITION + recordIndex);

    assertThat(member.restart().sealEpoch(1).hasStartRecord(member.getSelf())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, Directory.BLOCK_BYTES + 40})
  void reportsZeroedLastGroupBesideOneDamagedCopyOfItsSummary(int position) throws IOException {
    Node member = writeLastGroup();
    member.disk.openFile(NAMES.getFirst()).flipBit(position);
    member
        .disk
        .openFile(member.disk.listLogFiles().getFirst())
        .write(ByteBuffer.allocate(4096), LAST_GROUP_POSITION);

    assertThat(member.restart().sealEpoch(1).lostOffset()).isEqualTo(5);
  }

  /** A power loss can tear such a write on every replica. */
  @ParameterizedTest
  @FieldSource("NAMES")
  void keepsStartRecordIfWriteInIdleLogIsTorn(String name) {
    node.writeEntries(1, 1, 4);
    var file = node.disk.openFile(name);
    file.writtenBytes = 0;
    for (long endOffset = 2; file.writtenBytes == 0; endOffset++) {
      node.deliver(new Release(1, endOffset - 1, endOffset, new long[0], 1));
      fixture.runFor(200);
    }
    assertThat(file.writtenBytes).isEqualTo(file.getSize() - Directory.BLOCK_BYTES);

    file.flipBit(40);

    assertThat(node.restart().sealEpoch(1).hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void keepsIntactLastGroupWhoseOnlySummaryIsDamaged() {
    Node member = writeLastGroupAndDamageItsSummary();

    Sealed sealed = member.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 5);
    assertThat(sealed.hasStartRecord(member.getSelf())).isTrue();
  }

  @ParameterizedTest
  @FieldSource("NAMES")
  void countsAsOldDiskAfterTruncationOfLogAndProgressFile(String name) {
    node.writeEntries(1, 1, 4);
    node.disk.openFile(name).truncate(0);
    node.disk.openFile(node.disk.listLogFiles().getFirst()).truncate(4096 + 1500);

    assertThat(node.restart().restart().sealEpoch(1).hasStartRecord(node.getSelf())).isFalse();
  }

  @ParameterizedTest
  @FieldSource("NAMES")
  void losesNothingToOneDamagedProgressFile(String name) {
    node.writeEntries(1, 1, 4);
    node.disk.openFile(name).flipBit(40);

    Sealed sealed = node.restart().restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 3);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void keepsEntriesButNoStartRecordWithoutAnyProgressFile() {
    node.writeEntries(1, 1, 4);
    NAMES.forEach(node.disk::deleteFile);

    Sealed sealed = node.restart().restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 3);
    assertThat(sealed.hasStartRecord(node.getSelf())).isFalse();
  }

  /** A start replaces both progress files, so this interrupts it in each of its fsyncs. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
  void keepsStartRecordAcrossPowerLossDuringStart(int syncCount) {
    node.writeEntries(1, 1, 4);
    fixture.expectsFailure = true;
    node.disk.syncsUntilFailure = syncCount;
    assertThat(node.restart().failure).isNotNull();
    node.disk.syncsUntilFailure = Long.MAX_VALUE;
    node.disk.losePower(new SplittableRandom(syncCount));

    Sealed sealed = node.restart().sealEpoch(1);
    assertThat(sealed.entryRuns()).containsExactly(1, 1, 3);
    assertThat(sealed.hasStartRecord(node.getSelf())).isTrue();
  }

  @Test
  void keepsLastGroupWhoseRewriteIsTorn() throws IOException {
    Node member = writeLastGroupAndDamageItsSummary();
    var logFile = member.disk.openFile(member.disk.listLogFiles().getFirst());
    long writtenBytes = logFile.writtenBytes;
    fixture.expectsFailure = true;
    for (int syncCount = 0; logFile.writtenBytes == writtenBytes; syncCount++) {
      member.disk.syncsUntilFailure = syncCount;
      assertThat(member.restart().failure).isNotNull();
    }
    member.disk.syncsUntilFailure = Long.MAX_VALUE;
    logFile.write(ByteBuffer.allocate(Directory.BLOCK_BYTES), LAST_GROUP_POSITION);

    Node restarted = member.restart();

    Sealed sealed = restarted.sealEpoch(1);
    assertThat(sealed.hasStartRecord(member.getSelf())).isTrue();
    assertThat(restarted.readEntries(1, 3, 4))
        .containsExactly(createEntry(1, 3), createEntry(1, 4));
    assertThat(member.disk.listFiles()).noneMatch(name -> name.contains(".tail"));
  }

  private Node writeLastGroupAndDamageItsSummary() {
    Node member = writeLastGroup();
    member.disk.openFile(NAMES.getFirst()).truncate(40);
    return member;
  }

  /** The last group holds the offsets 3 and 4, and has a block of the device to itself. */
  private Node writeLastGroup() {
    Node member = fixture.startMember(SETTINGS_WITH_LARGE_FILES);
    member.deliver(createWrite(1, 1), createWrite(1, 2));
    fixture.runFor(1);
    member.writeEntries(1, 5, 6);
    member.deliver(createWrite(1, 3), createWrite(1, 4));
    fixture.runFor(1);
    assertThat(member.takeAcknowledgedOffsets()).contains(3, 4);
    return member;
  }

  private void failFsyncOfEntry(long offset) {
    fixture.runFor(300);
    fixture.expectsFailure = true;
    node.disk.syncsUntilFailure = 0;
    node.writeEntries(1, offset, offset + 1);
    assertThat(node.failure).isNotNull();
    fixture.expectsFailure = false;
    node.disk.syncsUntilFailure = Long.MAX_VALUE;
  }
}
