package io.sealstore.tools.admin;

import static io.sealstore.tools.admin.InitialOffsets.chooseOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Position;
import io.sealstore.protocol.log.Layout;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class InitialOffsetsTest {
  private static final Instant START = Instant.parse("2027-03-01T12:00:00Z");
  private static final long PEAK_OFFSETS_PER_DAY = 20_000 * Duration.ofDays(1).toSeconds();

  @Test
  void startsOutsideEveryLogOfLast99Days() {
    long firstOffset = chooseOffset(START);
    for (int dayCount = 1; dayCount <= 99; dayCount++) {
      long offset = chooseOffset(START.plus(Duration.ofDays(dayCount)));

      assertThat(offset < firstOffset || offset > firstOffset + dayCount * PEAK_OFFSETS_PER_DAY)
          .as("offset=%d after dayCount=%d", offset, dayCount)
          .isTrue();
      assertThat(Position.pack(offset + 365 * PEAK_OFFSETS_PER_DAY, 0))
          .isLessThan(Layout.MIN_RESTORED_POSITION);
    }
  }
}
