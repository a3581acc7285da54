package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.TestNetwork;
import io.sealstore.log.TestNode;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All chunks of a file are requested at once, as a standby does. The replies share one link. */
class SlowLinkFileReadTest {
  private static final int CHUNK_COUNT = 24;
  private static final StoredFile FILE =
      new StoredFile(7, 0, CHUNK_COUNT, UploadSource.wrapBytes(new byte[CHUNK_COUNT]).hash());

  private final TestNetwork network = new TestNetwork();
  private final TestNode client = new TestNode(network, "client");
  private long linkIdleNanos;
  private int transferCount;

  @Test
  void transfersEachChunkOnceOnFastLink() {
    assertFileIsTransferredOnce(/* transferMillis= */ 8);
  }

  /** A chunk of 1 MiB takes this long at 10 Mbit/s. */
  @Test
  void transfersEachChunkOnceOnSlowLink() {
    assertFileIsTransferredOnce(/* transferMillis= */ 840);
  }

  private void assertFileIsTransferredOnce(long transferMillis) {
    client.context.layouts().adoptLayout(TestNode.createLayout(1, client.getSelf()));
    for (String nodeId : List.of("s1", "s2", "s3", "s4")) {
      answerReads(new TestNode(network, nodeId).context.environment(), transferMillis);
    }
    var reader = new FileReader(client.context);
    List<byte[]> chunks = new ArrayList<>();

    for (int position = 0; position < CHUNK_COUNT; position++) {
      reader.readRange(FILE, position, 1, chunks::add);
    }
    network.advanceTime(120_000);

    assertThat(chunks).hasSize(CHUNK_COUNT).allMatch(chunk -> chunk.length == 1);
    assertThat(transferCount).isLessThan(2 * CHUNK_COUNT);
  }

  private void answerReads(Environment storage, long transferMillis) {
    storage.addMessageHandler(
        ReadFile.class,
        (sender, read) -> {
          long nowNanos = storage.getNanoTime();
          linkIdleNanos = Math.max(linkIdleNanos, nowNanos) + MILLISECONDS.toNanos(transferMillis);
          transferCount++;
          storage.schedule(
              linkIdleNanos - nowNanos,
              () -> sender.send(new FileData(read.requestId(), new byte[read.sizeBytes()])));
        });
  }
}
