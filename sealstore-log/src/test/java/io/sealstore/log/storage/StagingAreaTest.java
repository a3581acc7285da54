package io.sealstore.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.TestNetwork;
import io.sealstore.log.TestNode;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Merging and eviction at a replica (rule 1). The gateway also sends the sequencer's messages. */
class StagingAreaTest {
  private static final int MAX_BYTES = 10_000;

  private final TestNetwork network = new TestNetwork();
  private final TestNode replica = new TestNode(network, "s1");
  private final TestNode gateway = new TestNode(network, "gateway");

  @BeforeEach
  void startStagingArea() {
    var _ =
        new StagingArea(
            replica.context.environment(), MAX_BYTES, StagingAreaTest::concatenateParts);
  }

  @Test
  void mergesInOrderOfBindOnceEveryBatchHasArrived() {
    sendStage(2, new byte[] {20});
    sendBind(/* offset= */ 7, 1, 2, 3);
    sendStage(3, new byte[] {30});
    gateway.sendMessage(replica, new Stage(/* incarnation= */ 2, 1, new byte[] {99}));
    assertThat(replica.takeMessages(Write.class)).isEmpty();

    sendStage(1, new byte[] {10});

    assertThat(replica.takeMessages(Write.class))
        .singleElement()
        .satisfies(write -> {
          assertThat(write.offset()).isEqualTo(7);
          assertThat(write.entry()).containsExactly(10, 20, 30);
        });
  }

  @Test
  void evictsOldestBatchAtSizeLimit() {
    for (int requestId = 1; requestId <= 3; requestId++) {
      sendStage(requestId, new byte[MAX_BYTES / 3]);
    }

    for (int requestId = 1; requestId <= 3; requestId++) {
      sendBind(/* offset= */ requestId, requestId);
    }

    assertThat(replica.takeMessages(Write.class)).extracting(Write::offset).containsExactly(2L, 3L);
  }

  @Test
  void evictsBatchThatNoBindNamesInTime() {
    sendStage(1, new byte[1]);
    network.advanceTime(2001);
    sendStage(2, new byte[1]);

    sendBind(/* offset= */ 1, 1);
    sendBind(/* offset= */ 2, 2);

    assertThat(replica.takeMessages(Write.class)).extracting(Write::offset).containsExactly(2L);
  }

  private void sendStage(long requestId, byte[] entry) {
    gateway.sendMessage(replica, new Stage(/* incarnation= */ 1, requestId, entry));
  }

  private void sendBind(long offset, long... requestIds) {
    List<Bind.Part> parts =
        LongStream.of(requestIds).mapToObj(id -> new Bind.Part(1, id, new byte[0])).toList();
    gateway.sendMessage(replica, new Bind(/* epoch= */ 1, offset, parts, false));
  }

  private static byte[] concatenateParts(List<EntryMerger.Part> parts) {
    var output = new ByteArrayOutputStream();
    parts.forEach(part -> output.writeBytes(part.entry()));
    return output.toByteArray();
  }
}
