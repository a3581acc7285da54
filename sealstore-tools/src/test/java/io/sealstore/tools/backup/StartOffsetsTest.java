package io.sealstore.tools.backup;

import static io.sealstore.tools.backup.StartOffsets.chooseStartOffset;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class StartOffsetsTest {
  private static final Instant NOW = Instant.parse("2027-03-01T12:00:00Z");
  private static final Duration DAY = Duration.ofDays(1);
  private static final long PEAK_OFFSETS_PER_DAY = 20_000 * DAY.toSeconds();

  @Test
  void startsAboveAnEarlierRestoreOfTheSameBackup() {
    long earlierEndOffset = chooseStartOffset(NOW, 100) + PEAK_OFFSETS_PER_DAY;

    assertThat(chooseStartOffset(NOW.plus(DAY), 100)).isGreaterThan(earlierEndOffset);
  }

  @Test
  void startsAboveTheOldLogIfTheClockIsBehind() {
    long backupOffset = chooseStartOffset(NOW, 100) + 100;

    assertThat(chooseStartOffset(Instant.EPOCH, backupOffset))
        .isGreaterThan(backupOffset + 365 * PEAK_OFFSETS_PER_DAY);
  }
}
