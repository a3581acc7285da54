package io.sealstore.client.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.inspect.LogVerification.NodeResult;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.transaction.ReplayedOffset;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Mock storage nodes that answer on demand, with one entry per reply. */
class CopyPipelineTest {
  private record Read(String nodeId, long offset, CompletableFuture<StoredEntries> reply) {}

  private static final Group STRIPE =
      new Group(List.of(new Member("a", 1), new Member("b", 1), new Member("c", 1)));
  private static final Layout LAYOUT =
      new Layout(1, 0, 1, 1, new Member("a", 1), STRIPE, List.of(STRIPE), List.of());

  private final Queue<Read> reads = new ArrayDeque<>();
  private final LogComparison comparison = new LogComparison(LAYOUT, 3);
  private final CopyPipeline pipeline =
      new CopyPipeline(new CopyReader(this::startRead), List.of("a", "b", "c"), comparison);

  @Test
  void readsTwoPagesFromEveryNodeBeforeAnyReplyAndComparesAllCopies() {
    addPage(1, 4);
    addPage(4, 7);
    assertThat(reads)
        .map(read -> read.nodeId() + read.offset())
        .containsExactly("a1", "b1", "c1", "a4", "b4", "c4");

    while (!reads.isEmpty()) {
      Read read = reads.remove();
      sendReply(read, read.nodeId().equals("c") && read.offset() == 6 ? 0 : read.offset());
    }
    pipeline.compareRemainingPages();

    LogVerification result = comparison.createResult(1, 7);
    assertThat(result.nodes()).map(NodeResult::entryCount).containsExactly(6L, 6L, 6L);
    assertThat(result.differences()).singleElement().asString().startsWith("offset=6 holds");
  }

  @Test
  void continuesWithoutNodeThatFailed() {
    addPage(1, 2);
    addPage(2, 3);
    reads.remove().reply().completeExceptionally(new IOException("connection closed"));
    while (!reads.isEmpty()) {
      sendReply(reads.remove(), 0);
    }

    addPage(3, 4);

    assertThat(reads).map(Read::nodeId).containsExactly("b", "c");
    assertThat(comparison.createResult(1, 2).nodes())
        .contains(new NodeResult("a", 0, 0, 0, "connection closed"));
  }

  @Test
  void isIncompleteIfTrimRemovesOffsetsBeforeTheirComparison() {
    addPage(1, 4);
    while (!reads.isEmpty()) {
      Read read = reads.remove();
      long trimOffset = read.offset() == 1 ? 1 : 3;
      read.reply().complete(new StoredEntries(0, trimOffset, List.of(new byte[] {1})));
    }
    pipeline.compareRemainingPages();

    LogVerification result = comparison.createResult(1, 4);
    assertThat(result.consistent()).isTrue();
    assertThat(result.complete()).isFalse();
    assertThat(result.formatSummary()).contains("INCOMPLETE", "trimOffset=3");
  }

  private void addPage(long fromOffset, long toOffset) {
    pipeline.addPage(
        LongStream.range(fromOffset, toOffset)
            .mapToObj(offset -> new ReplayedOffset(offset, 1, false, true, List.of(), List.of()))
            .toList());
  }

  private CompletableFuture<StoredEntries> startRead(String nodeId, long epoch, long[] offsets) {
    var read = new Read(nodeId, offsets[0], new CompletableFuture<>());
    reads.add(read);
    return read.reply();
  }

  private static void sendReply(Read read, long value) {
    read.reply().complete(new StoredEntries(0, 1, List.of(new byte[] {(byte) value})));
  }
}
