package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.ENTRY_BYTES;
import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static io.sealstore.log.storage.StorageFixture.createEntry;
import static io.sealstore.log.storage.StorageFixture.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Disk.Queue;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Serving stored entries. */
class ReadTest {
  private final StorageFixture fixture = new StorageFixture(3);
  private final Node node = fixture.startMember(SETTINGS);

  @Test
  void servesOnlyRecentEntriesFromCache() {
    Node member = fixture.startMember(StorageFixture.createSettings(5000, 1));
    member.writeEntries(1, 1, 21);
    member.disk.readCount = 0;

    assertThat(member.readEntries(1, 19, 20))
        .containsExactly(createEntry(1, 19), createEntry(1, 20));
    assertThat(member.disk.readCount).isZero();
    assertThat(member.readEntries(1, 10, 20, 21))
        .containsExactly(createEntry(1, 10), createEntry(1, 20), new byte[0]);
    assertThat(member.disk.readCount).isEqualTo(1);
  }

  @Test
  void coalescesRecordsThatArrivedOutOfOrder() {
    node.deliver(createWrite(1, 3), createWrite(1, 1), createWrite(1, 4), createWrite(1, 2));
    fixture.runFor(1);
    node.disk.readCount = 0;

    assertThat(node.readEntries(1, 1, 2, 3, 4))
        .containsExactly(
            createEntry(1, 1), createEntry(1, 2), createEntry(1, 3), createEntry(1, 4));
    assertThat(node.disk.readCount).isEqualTo(1);
  }

  @Test
  void limitsReplyToTenMillisecondsOfAppends() {
    long[] offsets = LongStream.range(1, 101).toArray();
    for (long offset = 1; offset <= 100; offset++) {
      node.writeEntries(1, offset, offset + 1);
      fixture.runFor(1);
    }

    assertThat(node.readEntries(1, offsets)).hasSize(5);
  }

  @Test
  void boundsReplySizeAndBytesRead() {
    long[] offsets = LongStream.range(1, 101).toArray();
    // One group has no padding between its entries, which would count as read.
    node.deliver(
        LongStream.of(offsets).mapToObj(offset -> createWrite(1, offset)).toArray(Message[]::new));
    fixture.runFor(200);

    assertThat(node.readEntries(1, offsets)).hasSize(SETTINGS.maxReplyBytes() / ENTRY_BYTES);
    List<byte[]> headers =
        node.sendRequest(new ReadEntries(1, 1, offsets, TagRange.NONE), StoredEntries.class)
            .entries();
    assertThat(headers).hasSize(SETTINGS.maxReadBytes() / ENTRY_BYTES);
    assertThat(headers.get(6)).isEqualTo(Entries.selectFragments(createEntry(1, 7), TagRange.NONE));
  }

  @Test
  void servesEntryLargerThanEveryBound() {
    ByteBuffer entry = Entries.allocateEntry(200_003, 0);
    while (entry.hasRemaining()) {
      entry.put((byte) fixture.random.nextInt());
    }
    node.writeEntries(1, 1, 2);
    node.deliver(new Write(1, 2, entry.array(), false));
    fixture.runFor(1);

    assertThat(node.restart().readEntries(1, 2, 3)).containsExactly(entry.array());
  }

  @Test
  void boundsQueuedReads() {
    node.writeEntries(1, 1, 2);
    node.stallQueue(Queue.READ, 5);
    for (int requestId = 0; requestId < 100; requestId++) {
      node.deliver(new ReadEntries(requestId, 1, new long[] {1}, TagRange.ALL));
    }
    fixture.runFor(50);

    assertThat(node.peer.takeMessages(StoredEntries.class)).hasSize(64);
    assertThat(node.readEntries(1, 1)).containsExactly(createEntry(1, 1));
  }

  @Test
  void finishesQueuedReadBeforeDeletingItsFile() {
    node.writeEntries(1, 1, 51);
    node.stallQueue(Queue.READ, 20);
    node.deliver(new ReadEntries(1, 1, new long[] {1}, TagRange.ALL));
    node.deliver(new Trim(50, 50, new byte[] {1}));
    fixture.runFor(30);

    assertThat(node.peer.takeMessages(StoredEntries.class).getFirst().entries())
        .containsExactly(createEntry(1, 1));
    assertThat(node.disk.listLogFiles()).noneMatch(name -> name.startsWith("000000000001-"));
  }
}
