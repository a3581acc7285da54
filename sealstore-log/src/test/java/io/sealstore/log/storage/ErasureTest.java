package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Disk.Queue;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.protocol.message.FileMessage.ErasureReply;
import io.sealstore.protocol.message.FileMessage.ErasureRequest;
import io.sealstore.protocol.message.LogMessage.Trim;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The entries below {@link #TRIM_OFFSET} are trimmed, and their files are being recycled. */
class ErasureTest {
  private static final byte[] ANCHOR = {4, 2};
  private static final long TRIM_OFFSET = 301;

  private final StorageFixture fixture = new StorageFixture(5);
  private Node node = fixture.startMember(SETTINGS);
  private long endOffset = 1;

  @BeforeEach
  void recycleFiles() throws IOException {
    writeEntries(TRIM_OFFSET - 1);
    trimBelow(TRIM_OFFSET);
    writeEntries(/* count= */ 50);
    assertThat(listFilesWithTrimmedEntry())
        .anyMatch(name -> name.endsWith(".log"))
        .anyMatch(name -> name.endsWith(".free"));
  }

  @Test
  void keepsTrimmedEntriesInRecycledFilesWithoutRequest() throws IOException {
    trimBelow(endOffset);
    fixture.runFor(60_000);

    assertThat(listFilesWithTrimmedEntry()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30})
  void deletesRecycledFilesAtNextTrim(int writesPerPoll) throws IOException {
    assertThat(pollUntil(ErasureReply::areFilesFinished, writesPerPoll).areFilesDeleted())
        .isFalse();
    long secondTrimOffset = endOffset;
    writeEntries(writesPerPoll);

    trimBelow(secondTrimOffset);
    pollUntil(ErasureReply::areFilesDeleted, writesPerPoll);

    assertThat(listFilesWithTrimmedEntry()).isEmpty();
    assertEntriesAfterRestart(secondTrimOffset);
  }

  @Test
  void finishesFileWhoseLastGroupIsInProgress() {
    node.stallQueue(Queue.LOG, 500);
    writeEntries(/* count= */ 1);

    pollUntil(ErasureReply::areFilesFinished, /* writesPerPoll= */ 0);

    assertEntriesAfterRestart(TRIM_OFFSET);
  }

  @Test
  void reportsNoDeletionThatIsStillQueued() {
    pollUntil(ErasureReply::areFilesFinished, /* writesPerPoll= */ 0);
    fixture.runFor(100);
    node.stallQueue(Queue.BACKGROUND, 500);

    trimBelow(endOffset);

    assertThat(requestErasure(TRIM_OFFSET).areFilesDeleted()).isFalse();
  }

  @Test
  void reportsNothingAboveItsTrimOffset() {
    for (int count = 0; count < 10; count++) {
      assertThat(requestErasure(TRIM_OFFSET + 1).areFilesFinished()).isFalse();
      fixture.runFor(100);
    }
  }

  @Test
  void startsAgainAfterRestart() {
    pollUntil(ErasureReply::areFilesFinished, /* writesPerPoll= */ 0);

    node = node.restart();
    fixture.runFor(100);

    assertThat(requestErasure(TRIM_OFFSET).areFilesFinished()).isFalse();
  }

  private void assertEntriesAfterRestart(long firstOffset) {
    node = node.restart();
    fixture.runFor(100);
    assertThat(node.getMetric("storage_lost_files_total")).isZero();
    for (long offset = firstOffset; offset < endOffset; offset++) {
      assertThat(node.readEntries(1, offset)).containsExactly(createEntry(1, offset));
    }
  }

  private ErasureReply pollUntil(Predicate<ErasureReply> isDone, int writesPerPoll) {
    for (int count = 0; count < 20; count++) {
      ErasureReply reply = requestErasure(TRIM_OFFSET);
      if (isDone.test(reply)) {
        return reply;
      }
      writeEntries(writesPerPoll);
      fixture.runFor(100);
    }
    throw new AssertionError("the erasure has not reached the expected state");
  }

  private ErasureReply requestErasure(long trimOffset) {
    return node.sendRequest(new ErasureRequest(1, trimOffset), ErasureReply.class);
  }

  private void writeEntries(long count) {
    node.writeEntries(1, endOffset, endOffset + count);
    endOffset += count;
  }

  private void trimBelow(long offset) {
    node.deliver(new Trim(offset, offset, ANCHOR));
    fixture.runFor(50);
  }

  private List<String> listFilesWithTrimmedEntry() throws IOException {
    List<String> names = new ArrayList<>();
    for (String name : node.disk.listFiles()) {
      try (var file = node.disk.openFile(name)) {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
        file.read(bytes, 0);
        var contents = new String(bytes.array(), ISO_8859_1);
        if (LongStream.range(1, TRIM_OFFSET)
            .mapToObj(offset -> new String(createEntry(1, offset), ISO_8859_1))
            .anyMatch(contents::contains)) {
          names.add(name);
        }
      }
    }
    return names;
  }
}
