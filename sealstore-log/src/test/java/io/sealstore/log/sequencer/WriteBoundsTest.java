package io.sealstore.log.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteBoundsTest {
  private static final long START_OFFSET = 10;

  /** Each byte of an input is the hash of a written key. */
  private final WriteBounds bounds =
      new WriteBounds(
          new GrantFilter() {
            @Override
            public Decision filterRequest(long offset, byte[] input) {
              return new Decision(
                  true,
                  new byte[0],
                  IntStream.range(0, input.length).mapToLong(index -> input[index]).toArray());
            }

            @Override
            public void handleHole(long offset) {}
          },
          START_OFFSET);

  @Test
  void countsReleasedOffsetsSinceLastWriteOrStartOfEpoch() {
    bounds.filterRequest(10, new byte[] {1});
    bounds.filterRequest(11, new byte[] {2});
    bounds.filterRequest(11, new byte[] {3});
    bounds.filterRequest(12, new byte[] {1});

    assertThat(countUnwrittenOffsets(12)).containsExactly(1, 0, 0, 2);
    assertThat(countUnwrittenOffsets(13)).containsExactly(0, 1, 1, 3);
    assertThat(countUnwrittenOffsets(1000)).containsOnly(Byte.MAX_VALUE);
  }

  @Test
  void countsUninspectedEntryAsWriteOfEveryKey() {
    bounds.filterRequest(10, new byte[] {1});
    bounds.filterRequest(11, new byte[0]);
    bounds.filterRequest(12, new byte[] {2});

    assertThat(countUnwrittenOffsets(13)).containsExactly(1, 0, 1, 1);
  }

  private byte[] countUnwrittenOffsets(long watermark) {
    bounds.advanceWatermark(watermark);
    Watermark reply = bounds.createReply(new WatermarkRequest(1, 1, new long[] {1, 2, 3, 4}));
    assertThat(reply.watermark()).isEqualTo(watermark);
    return reply.unwrittenCounts();
  }
}
