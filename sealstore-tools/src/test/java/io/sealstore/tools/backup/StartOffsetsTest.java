package io.sealstore.tools.backup;

import static io.sealstore.tools.backup.StartOffsets.chooseStartOffset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StartOffsetsTest {
  private static final Instant NOW = Instant.parse("2027-03-01T12:00:00Z");
  private static final Duration DAY = Duration.ofDays(1);
  private static final long PEAK_OFFSETS_PER_DAY = 20_000 * DAY.toSeconds();

  @Test
  void startsAboveAnEarlierRestoreOfTheSameBackup() throws IOException {
    long earlierEndOffset = chooseStartOffset(NOW, NOW, 100) + PEAK_OFFSETS_PER_DAY;

    assertThat(chooseStartOffset(NOW.plus(DAY), NOW, 100)).isGreaterThan(earlierEndOffset);
  }

  @Test
  void startsAboveTheOldLogIfTheClockIsBehind() throws IOException {
    long backupOffset = chooseStartOffset(NOW, NOW, 100) + 100;

    assertThat(chooseStartOffset(Instant.EPOCH, NOW, backupOffset))
        .isGreaterThan(backupOffset + 365 * PEAK_OFFSETS_PER_DAY);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 24, 10_000})
  void startsAboveEarlierRestoresAfterOneWithFastClock(int errorHours) throws IOException {
    long backupOffset = chooseStartOffset(NOW.plus(Duration.ofHours(errorHours)), NOW, 100) + 100;
    long endOffset = backupOffset;
    for (int dayCount = 0; dayCount < 1000; dayCount++) {
      long startOffset = chooseStartOffset(NOW.plus(DAY.multipliedBy(dayCount)), NOW, backupOffset);
      assertThat(startOffset).isGreaterThan(endOffset);
      endOffset = startOffset + PEAK_OFFSETS_PER_DAY;
    }
  }

  @Test
  void startsAboveRestoredLogIfClocksAreBehindByItsAge() throws IOException {
    long backupOffset = chooseStartOffset(NOW, NOW, 100) + PEAK_OFFSETS_PER_DAY;
    Instant slowClockTime = NOW.plus(Duration.ofHours(4));

    assertThat(chooseStartOffset(slowClockTime, NOW.plus(DAY), backupOffset))
        .isGreaterThan(backupOffset + PEAK_OFFSETS_PER_DAY);
  }

  @Test
  @ExpectedToFail(
      value = "operator-restore-clock-reuses-positions",
      withExceptions = AssertionError.class)
  void startsAboveEarlierRestoreIfClocksOfBackupWereAhead() throws IOException {
    Instant fastClockTime = NOW.plus(DAY);
    long backupOffset = chooseStartOffset(fastClockTime, NOW, 100) + 100;
    Instant backupTime = fastClockTime.plusSeconds(60);
    long earlierOffset = chooseStartOffset(NOW.plusSeconds(300), backupTime, backupOffset);

    assertThat(chooseStartOffset(backupTime.plus(DAY), backupTime, backupOffset))
        .isGreaterThan(earlierOffset);
  }

  @Test
  @ExpectedToFail(
      value = "operator-restore-clock-reuses-positions",
      withExceptions = AssertionError.class)
  void startsAboveEarlierRestoreIfClocksOfNewClusterAreBehind() throws IOException {
    Instant firstRestoreTime = NOW.plus(DAY);
    long earlierEndOffset = chooseStartOffset(firstRestoreTime, NOW, 100) + PEAK_OFFSETS_PER_DAY;
    Instant slowClockTime = firstRestoreTime.plus(DAY).minus(Duration.ofHours(25));

    assertThat(chooseStartOffset(slowClockTime, NOW, 100)).isGreaterThan(earlierEndOffset);
  }

  @Test
  void refusesTimeBeyondTheRangeOfOffsets() {
    assertThatThrownBy(() -> chooseStartOffset(NOW.plus(DAY.multipliedBy(41 * 365)), NOW, 100))
        .hasMessageContaining("clocks");
  }
}
