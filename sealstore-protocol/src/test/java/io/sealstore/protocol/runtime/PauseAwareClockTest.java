package io.sealstore.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseAwareClockTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final PauseAwareClock clock = new PauseAwareClock(scheduler.createEnvironment(), 20);

  @Test
  void followsEnvironmentWhileTimerIsPunctual() {
    scheduler.advanceTime(12);
    clock.advanceTime();
    scheduler.advanceTime(7);

    assertThat(clock.getNanoTime()).isEqualTo(19);
    assertThat(clock.getTickNanos()).isEqualTo(12);
  }

  @Test
  void omitsPauseBeforeAndAfterTimerHasRun() {
    scheduler.advanceTime(5000);
    assertThat(clock.getNanoTime()).isEqualTo(20);

    clock.advanceTime();
    scheduler.advanceTime(3);
    assertThat(clock.getNanoTime()).isEqualTo(23);
  }
}
