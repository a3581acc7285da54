package io.sealstore.log.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteBoundsTest {
  private static final long START_OFFSET = 10;
  private static final long STAMP_MILLIS = 1000;

  /** Each byte of an input is a written key. Those from 10 on share a slot. */
  private final WriteBounds bounds =
      new WriteBounds(
          new GrantFilter() {
            @Override
            public Decision filterRequest(long offset, byte[] input) {
              return new Decision(
                  true,
                  new byte[0],
                  IntStream.range(0, input.length)
                      .mapToLong(index -> toHash(input[index]))
                      .toArray());
            }

            @Override
            public void handleHole(long offset) {}
          },
          START_OFFSET);

  @Test
  void countsReleasedOffsetsSinceLastWriteOrStartOfEpoch() {
    bounds.filterRequest(10, new byte[] {1}, STAMP_MILLIS);
    bounds.filterRequest(11, new byte[] {2}, STAMP_MILLIS);
    bounds.filterRequest(11, new byte[] {3}, STAMP_MILLIS);
    bounds.filterRequest(12, new byte[] {1}, STAMP_MILLIS);

    assertThat(countUnwrittenOffsets(12)).containsExactly(1, 0, 0, 2);
    assertThat(countUnwrittenOffsets(13)).containsExactly(0, 1, 1, 3);
    assertThat(countUnwrittenOffsets(1000)).containsOnly(Byte.MAX_VALUE);
  }

  @Test
  void boundsStampsUnlessUnwrittenCountsCanCoverUnknownOne() {
    bounds.filterRequest(10, new byte[] {1}, STAMP_MILLIS + 1);
    bounds.filterRequest(11, new byte[] {1}, STAMP_MILLIS);
    assertThat(getMaxStampMillis(12)).isEqualTo(STAMP_MILLIS + 1);

    bounds.filterRequest(12, new byte[] {1}, /* stampMillis= */ 0);
    assertThat(getMaxStampMillis(12 + Byte.MAX_VALUE)).isZero();
    assertThat(getMaxStampMillis(13 + Byte.MAX_VALUE)).isEqualTo(STAMP_MILLIS + 1);
  }

  @Test
  void countsUninspectedEntryAsWriteOfEveryKey() {
    bounds.filterRequest(10, new byte[] {1}, STAMP_MILLIS);
    bounds.filterRequest(11, new byte[0], STAMP_MILLIS);
    bounds.filterRequest(12, new byte[] {2}, STAMP_MILLIS);

    assertThat(countUnwrittenOffsets(13)).containsExactly(1, 0, 1, 1);
  }

  @Test
  void separatesLastWrittenKeyOfSlotFromItsOtherKeys() {
    bounds.filterRequest(10, new byte[] {10}, STAMP_MILLIS);
    bounds.filterRequest(11, new byte[] {11}, STAMP_MILLIS);
    bounds.filterRequest(12, new byte[] {11}, STAMP_MILLIS);

    assertThat(countUnwrittenOffsets(11, IntStream.of(10, 11, 12))).containsExactly(0, 1, 1);
    assertThat(countUnwrittenOffsets(13, IntStream.of(10, 11, 12))).containsExactly(2, 0, 2);
  }

  private static long toHash(int key) {
    return key < 10 ? key : (long) key << Integer.SIZE;
  }

  private byte[] countUnwrittenOffsets(long watermark) {
    return countUnwrittenOffsets(watermark, IntStream.of(1, 2, 3, 4));
  }

  private byte[] countUnwrittenOffsets(long watermark, IntStream keys) {
    bounds.advanceWatermark(watermark);
    long[] keyHashes = keys.mapToLong(WriteBoundsTest::toHash).toArray();
    Watermark reply = bounds.createReply(new WatermarkRequest(1, 1, keyHashes));
    assertThat(reply.watermark()).isEqualTo(watermark);
    return reply.unwrittenCounts();
  }

  private long getMaxStampMillis(long watermark) {
    bounds.advanceWatermark(watermark);
    return bounds.createReply(new WatermarkRequest(1, 1, new long[0])).maxStampMillis();
  }
}
