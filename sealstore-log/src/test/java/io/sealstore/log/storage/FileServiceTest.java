package io.sealstore.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.MemoryDirectory;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.log.storage.file.PagedFile;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.FileMessage.InventoryRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.FileMessage.ReadUpload;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 17 on storage nodes. The test acts as the writer and the readers. */
class FileServiceTest {
  private static final byte[] CONTENTS = createContents();
  private static final StoredFile FILE =
      new StoredFile(10, 0, CONTENTS.length, FileHash.computeHash(CONTENTS));
  private static final String FILE_NAME =
      new PagedFile(FILE, MemoryDirectory.SECTOR_BYTES).getName();

  private final StorageFixture fixture = new StorageFixture(1);
  private Node first;
  private Node second;
  private Node third;

  @BeforeEach
  void startStripe() {
    fixture.hasReader = true;
    fixture.storageNodeIds = List.of("a", "b", "c", "d");
    first = fixture.startNode("a");
    second = fixture.startNode("b");
    third = fixture.startNode("c");
    deliverToAll(fixture.createLayout(1, List.of(), first, second, third), first, second, third);
  }

  @Test
  void servesAnyRangeAfterPowerLoss() {
    assertThat(uploadFile(first, CONTENTS)).isTrue();
    first.disk.losePower(fixture.random);
    Node restarted = first.restart();

    for (int position : new int[] {0, 1, 507, 508, 509, CONTENTS.length - 1}) {
      int sizeBytes = Math.min(1100, CONTENTS.length - position);
      assertThat(readRange(restarted, position, sizeBytes))
          .isEqualTo(Arrays.copyOfRange(CONTENTS, position, position + sizeBytes));
    }
    assertThat(readRange(restarted, CONTENTS.length - 1, 2)).isEmpty();
    assertThat(readRange(restarted, -1, 2)).isEmpty();
  }

  @Test
  void confirmsOnlyDurableBytes() throws IOException {
    assertThat(uploadFile(first, CONTENTS)).isTrue();
    var before = ByteBuffer.allocate((int) first.disk.openFile(FILE_NAME).getSize());
    first.disk.openFile(FILE_NAME).read(before, 0);

    first.disk.losePower(fixture.random);

    var after = ByteBuffer.allocate(before.capacity());
    first.disk.openFile(FILE_NAME).read(after, 0);
    assertThat(before.capacity()).isGreaterThan(CONTENTS.length);
    assertThat(after.array()).isEqualTo(before.array());
  }

  @Test
  void refusesBytesWithAnotherHash() {
    byte[] otherContents = CONTENTS.clone();
    otherContents[100] ^= 1;

    assertThat(uploadFile(first, otherContents)).isFalse();
    assertThat(listStoredNames(first)).isEmpty();
    assertThat(first.getMetric("storage_file_bytes")).isZero();
  }

  @Test
  void confirmsNothingAfterFailedFsync() {
    fixture.expectsFailure = true;
    first.disk.syncsUntilFailure = 0;

    assertThat(uploadFile(first, CONTENTS)).isFalse();
    first.disk.syncsUntilFailure = Long.MAX_VALUE;
    assertThat(listStoredNames(first.restart())).isEmpty();
  }

  @Test
  void refusesFileBeyondCapacity() {
    Node small =
        fixture.startMember(
            StorageFixture.SETTINGS.withFiles(
                StorageFixture.SETTINGS.files().withCapacity(100_000)));

    assertThat(uploadFile(small, CONTENTS)).isFalse();
    assertThat(listStoredNames(small)).isEmpty();
  }

  @Test
  void takesSpaceOfFileFromCapacityAndReturnsIt() {
    long capacityBytes = 600_000;
    Node node =
        fixture.startMember(
            StorageFixture.SETTINGS.withFiles(
                StorageFixture.SETTINGS.files().withCapacity(capacityBytes)));
    fixture.runFor(2000);
    long usedBytes = node.disk.getUsedBytes();
    long logCapacityBytes = node.getMetric("storage_capacity_bytes");

    assertThat(uploadFile(node, CONTENTS)).isTrue();
    node.deliver(createTrim(20, 11, 0, FILE));
    fixture.runFor(500);
    assertThat(node.disk.getUsedBytes()).isLessThanOrEqualTo(usedBytes + (16 << 10));
    assertThat(node.getMetric("storage_capacity_bytes"))
        .isLessThan(logCapacityBytes - CONTENTS.length * 3L / 4);

    node.deliver(createTrim(30, 11, 30));
    fixture.runFor(500);
    assertThat(node.getMetric("storage_capacity_bytes")).isEqualTo(logCapacityBytes);
  }

  @Test
  void deletesOnlyObsoleteFileAtDeletionOffset() {
    assertThat(uploadFile(first, CONTENTS)).isTrue();

    for (Trim trim :
        List.of(createTrim(15, 10, 15), createTrim(20, 11, 20, FILE), createTrim(30, 11, 29))) {
      first.deliver(trim);
      fixture.runFor(100);
      assertThat(listStoredNames(first)).as("%s", trim).containsExactly(FILE_NAME);
    }
    assertThat(fetchInventory(first).obsoleteFiles()).containsExactly(FILE);

    first.deliver(createTrim(30, 11, 30));
    fixture.runFor(100);
    assertThat(listStoredNames(first)).isEmpty();
    assertThat(fetchInventory(first).obsoleteFiles()).isEmpty();
    assertThat(uploadFile(first, CONTENTS)).isFalse();
  }

  @Test
  void ignoresOlderList() {
    assertThat(uploadFile(first, CONTENTS)).isTrue();
    first.deliver(createTrim(20, 11, 0, FILE));
    fixture.runFor(10);
    first.deliver(createTrim(15, 10, 0));
    fixture.runFor(10);

    assertThat(fetchInventory(first).anchorOffset()).isEqualTo(20);
  }

  @Test
  void countsAsRepairedOnlyWithCurrentListAndAllFiles() {
    assertThat(uploadFile(first, CONTENTS)).isTrue();
    first.disk.openFile(FILE_NAME).isUnreadable = true;
    Node spare = fixture.startNode("d");
    spare.deliver(createNextLayout(first, second, spare), createTrim(15, 10, 0));
    fixture.runFor(1000);
    assertThat(spare.health.repairedEpoch).as("with a list of the last epoch").isZero();

    spare.deliver(createTrim(20, 11, 0, FILE));
    fixture.runFor(1000);
    assertThat(spare.health.repairedEpoch).as("without a source").isZero();
    assertThat(spare.health.unrepairableFileCount).isEqualTo(1);

    first.disk.openFile(FILE_NAME).isUnreadable = false;
    fixture.runFor(3000);
    assertThat(spare.health.repairedEpoch).isEqualTo(2);
    assertThat(readRange(spare, 0, CONTENTS.length)).isEqualTo(CONTENTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsDamageThatRestartFinds(boolean isPublished) {
    assertThat(uploadFile(first, CONTENTS) && uploadFile(second, CONTENTS)).isTrue();
    first.disk.openFile(FILE_NAME).flipBit(30_000);
    Node restarted = first.restart();
    restarted.deliver(
        createNextLayout(restarted, second, third),
        isPublished ? createTrim(20, 11, 0, FILE) : createTrim(20, 10, 0));

    for (int millis = 0; restarted.health.repairedEpoch == 0; millis += 5) {
      assertThat(millis).isLessThan(5000);
      fixture.runFor(5);
    }
    assertThat(readRange(restarted, 0, CONTENTS.length)).isEqualTo(CONTENTS);
    assertThat(restarted.getMetric("storage_damaged_files_total")).isEqualTo(1);
  }

  @Test
  void combinesTwoCopiesWithDifferentDamage() {
    assertThat(uploadFile(first, CONTENTS) && uploadFile(second, CONTENTS)).isTrue();
    first.disk.openFile(FILE_NAME).flipBit(10);
    second.disk.openFile(FILE_NAME).flipBit(CONTENTS.length);
    deliverToAll(createTrim(20, 11, 0, FILE), first, second, third);
    assertThat(readRange(first, 0, CONTENTS.length)).isEmpty();
    assertThat(readRange(second, 0, CONTENTS.length)).isEmpty();
    fixture.runFor(3000);

    for (Node node : List.of(first, second, third)) {
      assertThat(readRange(node, 0, CONTENTS.length)).isEqualTo(CONTENTS);
    }
  }

  @Test
  void formerMemberDeletesFileOnceAllMembersHoldIt() {
    assertThat(uploadFile(first, CONTENTS) && uploadFile(second, CONTENTS)).isTrue();
    Node spare = fixture.startNode("d");
    spare.disk.listFiles().stream()
        .filter(name -> name.endsWith(".free"))
        .forEach(spare.disk::deleteFile);
    spare.disk.capacityBytes = spare.disk.getUsedBytes();
    deliverToAll(createNextLayout(second, third, spare), first, second, third, spare);
    deliverToAll(createTrim(20, 11, 20, FILE), first, second, third, spare);
    fixture.runFor(4000);
    assertThat(listStoredNames(third)).containsExactly(FILE_NAME);
    assertThat(listStoredNames(first)).containsExactly(FILE_NAME);

    spare.disk.capacityBytes = 1 << 30;
    fixture.runFor(4000);
    assertThat(listStoredNames(spare)).containsExactly(FILE_NAME);
    assertThat(listStoredNames(first)).isEmpty();
  }

  /** Returns whether {@code node} has confirmed the file. */
  private boolean uploadFile(Node node, byte[] contents) {
    node.deliver(new StoreFile(FILE));
    for (int millis = 0; millis < 500 && node.failure == null; millis++) {
      for (ReadUpload read : node.peer.takeMessages(ReadUpload.class)) {
        int position = (int) read.position();
        byte[] bytes = Arrays.copyOfRange(contents, position, position + read.sizeBytes());
        node.deliver(new FileData(read.requestId(), bytes));
      }
      fixture.runFor(1);
    }
    return !node.peer.takeMessages(FileStored.class).isEmpty();
  }

  /** Epoch 1 has ended with 20 no-ops. */
  private NewLayout createNextLayout(Node... members) {
    return fixture.createLayout(2, List.of(Segment.ofGap(1, 21)), members);
  }

  private static Trim createTrim(
      long anchorOffset, long minUploadOffset, long deletionOffset, StoredFile... files) {
    var liveFiles = new LiveFiles(minUploadOffset, List.of(files));
    return new Trim(
        1, anchorOffset, new byte[1], liveFiles, anchorOffset, deletionOffset, Witness.NONE);
  }

  private static void deliverToAll(Message message, Node... nodes) {
    Arrays.stream(nodes).forEach(node -> node.deliver(message));
  }

  private static byte[] readRange(Node node, long position, int sizeBytes) {
    return node.sendRequest(new ReadFile(1, FILE, position, sizeBytes), FileData.class).bytes();
  }

  private static Inventory fetchInventory(Node node) {
    return node.sendRequest(new InventoryRequest(1), Inventory.class);
  }

  private static List<String> listStoredNames(Node node) {
    return node.disk.listFiles().stream()
        .filter(name -> name.startsWith(Directory.STORED_FILE_PREFIX))
        .toList();
  }

  private static byte[] createContents() {
    byte[] contents = new byte[50_000];
    new Random(1).nextBytes(contents);
    return contents;
  }
}
