package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspensionAwareClockTest {
  private long monotonicMillis;
  private long wallClockMillis;
  private long pauseBeforeWallClockMillis;
  private final SuspensionAwareClock clock =
      new SuspensionAwareClock(() -> MILLISECONDS.toNanos(monotonicMillis), this::readWallClock);

  @ParameterizedTest
  @ValueSource(longs = {-6000, 6000})
  void countsJumpOnce(long jumpMillis) {
    wallClockMillis += jumpMillis;

    assertThat(clock.getNanoTime()).isEqualTo(MILLISECONDS.toNanos(6000));
    assertThat(clock.getNanoTime()).isEqualTo(MILLISECONDS.toNanos(6000));
  }

  @Test
  void accumulatesShortSuspensions() {
    for (int index = 0; index < 100; index++) {
      wallClockMillis += 60;
      assertThat(clock.getNanoTime()).isLessThanOrEqualTo(MILLISECONDS.toNanos(wallClockMillis));
    }

    assertThat(clock.getNanoTime()).isEqualTo(MILLISECONDS.toNanos(6000));
  }

  @Test
  void countsPauseBetweenReadingsOnce() {
    pauseBeforeWallClockMillis = 3000;

    assertThat(clock.getNanoTime()).isEqualTo(MILLISECONDS.toNanos(3000));
    assertThat(clock.getNanoTime()).isEqualTo(MILLISECONDS.toNanos(3000));
  }

  @Test
  void advancesThroughJumpsOfCenturies() {
    for (long yearCount : new long[] {200, 0, 200, 0}) {
      long previousNanos = clock.getNanoTime();
      wallClockMillis = DAYS.toMillis(365 * yearCount);

      assertThat(clock.getNanoTime()).isGreaterThan(previousNanos);
    }
  }

  private long readWallClock() {
    monotonicMillis += pauseBeforeWallClockMillis;
    wallClockMillis += pauseBeforeWallClockMillis;
    pauseBeforeWallClockMillis = 0;
    return wallClockMillis;
  }
}
