package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.GROUP_BYTES;
import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.MemoryDirectory;
import io.sealstore.log.disk.Disk.Queue;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.log.storage.file.FileSettings;
import io.sealstore.protocol.message.LayoutMessage.DiskReserve;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.Write;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Trimming, recycling and running out of space. */
class TrimTest {
  private static final byte[] ANCHOR = {4, 2};

  private final StorageFixture fixture = new StorageFixture(5);
  private final Node node = fixture.startMember(SETTINGS);

  /** A trim frees only whole files. */
  @Test
  void keepsEachLogFileSmallPartOfCapacity() {
    int capacityBytes = 600_000;
    var files =
        new FileSettings(
            MemoryDirectory.SECTOR_BYTES, 8 << 10, 1 << 20, 16 << 10, 64 << 10, 8 << 10);
    Node member =
        fixture.startMember(StorageFixture.SETTINGS.withFiles(files.withCapacity(capacityBytes)));
    member.writeEntries(1, 1, 200);

    assertThat(member.disk.listLogFiles())
        .isNotEmpty()
        .allMatch(name -> member.disk.openFile(name).getSize() <= capacityBytes / 10);
  }

  @Test
  void discardsNothingBeforeTrimIsDurable() {
    node.writeEntries(1, 1, 101);
    fixture.runFor(10);
    List<String> names = node.disk.listLogFiles();
    node.stallQueue(Queue.STORAGE_STATE, 50);
    node.deliver(new Trim(90, 95, ANCHOR));
    fixture.runFor(40);
    assertThat(node.disk.listLogFiles()).isEqualTo(names);
    assertThat(requestAnchor(node).anchorOffset()).isZero();

    fixture.runFor(20);
    assertThat(node.disk.listLogFiles()).doesNotContain(names.getFirst());
    assertThat(node.readEntries(1, 89, 90)).containsExactly(new byte[0], createEntry(1, 90));
  }

  @Test
  void keepsHighestTrimOffsetAndHighestAnchor() {
    node.deliver(
        new Trim(5, 30, ANCHOR), new Trim(10, 20, new byte[1]), new Trim(7, 25, new byte[1]));
    fixture.runFor(5);
    node.writeEntries(1, 9, 11);
    assertThat(node.takeAcknowledgedOffsets()).containsExactly(10);

    assertThat(requestAnchor(node.restart()))
        .usingRecursiveComparison()
        .isEqualTo(new Anchor(1, 10, 30, ANCHOR));
  }

  @Test
  void neverReadsPreviousRecordsOfRecycledFile() {
    node.writeEntries(1, 1, 101);
    node.deliver(new Trim(101, 101, ANCHOR));
    for (long offset = 101; node.getMetric("storage_recycled_files_total") == 0; offset++) {
      node.writeEntries(1, offset, offset + 1);
    }
    fixture.runFor(30_000);
    // Without the trim offset, only the salt hides the previous records.
    node.disk.deleteFile("storage.state");

    long[] runs = node.restart().sealEpoch(1).entryRuns();
    assertThat(runs).hasSize(3);
    assertThat(runs[0]).isGreaterThan(70);
  }

  @Test
  void releasesRecyclableFilesWhenIdle() {
    node.writeEntries(1, 1, 501);
    node.deliver(new Trim(501, 501, ANCHOR));
    fixture.runFor(10);
    assertThat(listFilesWithEntries()).hasSizeGreaterThan(10);

    fixture.runFor(30_000);

    assertThat(listFilesWithEntries()).hasSize(2);
  }

  @Test
  void deletesNoTrimmedFileWhileLogFillsFiles() {
    node.writeEntries(1, 1, 501);
    fixture.runFor(30_000);
    node.writeEntries(1, 501, 601);
    fixture.runFor(1000);
    long deletionCount = node.getMetric("storage_deleted_files_total");
    node.deliver(new Trim(501, 501, ANCHOR));
    fixture.runFor(10_000);

    // Only the first files are too small for recycling.
    assertThat(node.getMetric("storage_deleted_files_total") - deletionCount).isLessThan(3);
    assertThat(listFilesWithEntries()).hasSizeGreaterThan(10);
  }

  @Test
  void fillsRecycledFilesWhollyAfterCapacityHasShrunk() {
    repeatReport(new DiskReserve(/* checkpointBytes= */ 0));
    node.writeEntries(1, 1, 201);
    node.deliver(new Trim(201, 201, ANCHOR));
    fixture.runFor(300);
    long usedBytes = node.disk.getUsedBytes();
    node.disk.capacityBytes = usedBytes + 400_000;
    fixture.runFor(300);

    node.writeEntries(1, 201, 351);

    assertThat(node.getMetric("storage_recycled_files_total")).isGreaterThan(3);
    assertThat(node.disk.getUsedBytes()).isLessThan(usedBytes + 10_000);
  }

  @Test
  void preallocatesLittleForIdleNode() {
    fixture.runFor(60_000);

    assertThat(node.getMetric("storage_zeroed_bytes_total"))
        .isBetween(1L, 2L * SETTINGS.files().minFileBytes());
  }

  @Test
  void acceptsCheckpointOnFullDiskAndResumesAfterTrim() {
    node.disk.capacityBytes = 1_000_000;
    repeatReport(new DiskReserve(/* checkpointBytes= */ 200_000));
    node.writeEntries(1, 1, 1001);
    assertThat(node.health.isDiskFull).isTrue();
    assertThat(node.takeAcknowledgedOffsets().length * GROUP_BYTES).isBetween(400_000, 600_000);

    for (long offset = 1001; offset <= 1200; offset++) {
      node.deliver(new Write(1, offset, createEntry(1, offset), /* mayUseReserve= */ true));
      fixture.runFor(1);
    }
    assertThat(node.takeAcknowledgedOffsets()).hasSize(200);

    node.deliver(new Trim(1001, 1200, ANCHOR));
    fixture.runFor(300);
    node.writeEntries(1, 1201, 1202);
    assertThat(node.health.isDiskFull).isFalse();
    assertThat(node.takeAcknowledgedOffsets()).containsExactly(1201);
  }

  @Test
  void keepsReserveAcrossRestart() {
    node.disk.capacityBytes = 1_000_000;
    repeatReport(new DiskReserve(/* checkpointBytes= */ 200_000));
    node.writeEntries(1, 1, 1001);

    assertThat(node.restart().health.isDiskFull).isTrue();
  }

  @Test
  void reservesSpaceForEntriesThatNoReportCovers() {
    node.disk.capacityBytes = 1_000_000;

    node.writeEntries(1, 1, 1001);

    assertThat(node.getMetric("storage_free_bytes")).isGreaterThan(node.health.disk.storedBytes());
  }

  @Test
  void acceptsWritesBetweenDeletionOfTrimmedFilesAndNextPoll() {
    node.disk.capacityBytes = 1_000_000;
    repeatReport(new DiskReserve(/* checkpointBytes= */ 200_000));
    node.writeEntries(1, 1, 1001);
    assertThat(node.health.isDiskFull).isTrue();
    node.deliver(new Trim(1001, 1001, ANCHOR));
    for (int millis = 0; millis < 200 && node.health.isDiskFull; millis++) {
      fixture.runFor(1);
    }
    var _ = node.takeAcknowledgedOffsets();

    node.writeEntries(1, 1001, 1101);
    assertThat(node.takeAcknowledgedOffsets()).hasSize(100);
  }

  @Test
  void sealsAndTrimsAfterAnotherProgramFillsFileSystem() {
    node.writeEntries(1, 1, 101);
    fixture.runFor(10);
    node.disk.capacityBytes = node.disk.getUsedBytes();
    fixture.runFor(200);
    node.deliver(new Write(1, 101, createEntry(1, 101), /* mayUseReserve= */ true));

    assertThat(node.sealEpoch(1).entryRuns()).containsExactly(1, 1, 101);
    node.deliver(new Trim(90, 95, ANCHOR));
    fixture.runFor(200);
    assertThat(node.health.trimOffset).isEqualTo(90);
    assertThat(node.health.disk.storedBytes()).isLessThan(50_000);
    assertThat(node.getMetric("storage_free_bytes")).isGreaterThan(50_000);
  }

  @Test
  void sealsAndTrimsAfterEntriesUseUpReserveOnFullFileSystem() {
    node.writeEntries(1, 1, 101);
    fixture.runFor(10);
    node.disk.capacityBytes = node.disk.getUsedBytes();
    fixture.runFor(200);
    for (long offset = 101; offset <= 1000; offset++) {
      node.deliver(new Write(1, offset, createEntry(1, offset), /* mayUseReserve= */ true));
      fixture.runFor(1);
    }
    long endOffset = node.takeAcknowledgedOffsets().length + 1L;

    assertThat(node.health.isDiskFull).isTrue();
    assertThat(endOffset).isLessThan(1000);
    assertThat(node.sealEpoch(1).entryRuns()).containsExactly(1, 1, endOffset - 1);
    node.deliver(new Trim(endOffset - 10, endOffset - 5, ANCHOR));
    fixture.runFor(200);
    assertThat(node.getMetric("storage_free_bytes")).isGreaterThan(50_000);
  }

  @Test
  void keepsTrimmedFilesDeletedAcrossPowerLoss() {
    node.writeEntries(1, 1, 101);
    node.deliver(new Trim(90, 95, ANCHOR));
    fixture.runFor(25_000);
    List<String> remainingFiles = listFilesWithEntries();

    node.disk.losePower(new SplittableRandom(1));

    assertThat(listFilesWithEntries()).isEqualTo(remainingFiles);
  }

  private List<String> listFilesWithEntries() {
    return node.disk.listFiles().stream()
        .filter(name -> name.matches("\\d.*\\.log(\\.free)?"))
        .toList();
  }

  private void repeatReport(DiskReserve report) {
    node.environment.scheduleRepeatedly(MILLISECONDS.toNanos(200), () -> node.deliver(report));
    node.deliver(report);
  }

  private static Anchor requestAnchor(Node target) {
    return target.sendRequest(new AnchorRequest(1), Anchor.class);
  }
}
