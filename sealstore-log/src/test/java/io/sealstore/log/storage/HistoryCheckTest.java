package io.sealstore.log.storage;

import static io.sealstore.log.storage.StorageFixture.SETTINGS;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.storage.StorageFixture.Node;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LogMessage.Release;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node returns that has seen epoch 1 release the offsets below 10. */
class HistoryCheckTest {
  private final StorageFixture fixture = new StorageFixture(1);
  private Node node;

  @BeforeEach
  void startNode() {
    Node first = fixture.startMember(SETTINGS);
    first.writeEntries(1, 1, 10);
    first.deliver(new Release(1, 1, 10, new long[0], 1));
    fixture.runFor(2000);
    node = first.restart();
  }

  @Test
  void endsEveryIncarnationIfClusterHasDroppedReleasedOffsets() {
    for (int count = 0; count < 2; count++) {
      assertThatExceptionOfType(IncompatibleDiskException.class)
          .isThrownBy(() -> deliverLayout(/* endOffset= */ 9))
          .withMessageContaining("acknowledged commits are lost");
      node = node.restart();
    }
  }

  /** Epoch 1 has ended at offset 9, and its segment is trimmed. */
  @Test
  void reportsDroppedOffsetsAfterTrim() {
    var layout =
        fixture
            .createLayout(4, List.of(new Segment(3, 50, 60, 1, new long[0])))
            .layout()
            .withHistory(LogHistory.EMPTY.withTimeline(new LogHistory.Timeline(2, 1, 9)));

    assertThatExceptionOfType(IncompatibleDiskException.class)
        .isThrownBy(() -> node.deliver(new NewLayout(layout)));
  }

  @Test
  void acceptsLayoutThatKeepsReleasedOffsets() {
    assertThatNoException().isThrownBy(() -> deliverLayout(/* endOffset= */ 10));
  }

  private void deliverLayout(long endOffset) {
    node.deliver(
        fixture.createLayout(
            3,
            List.of(
                new Segment(1, 1, endOffset, 1, new long[0]),
                new Segment(2, endOffset, 50, 1, new long[0]))));
  }
}
