package io.sealstore.tools.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WarmUpPolicyTest {
  private static final double IDLE = 0.12;
  private static final double BUSY = 0.25;

  private final WarmUpPolicy policy = new WarmUpPolicy();
  private long sentBytesPerTick = 100_000;

  @Test
  void waitsUntilRolesAreReady() {
    recordSeconds(20, IDLE, /* areRolesReady= */ false);
    assertThat(policy.isWarmUpAllowed()).isFalse();

    recordSeconds(1, IDLE, /* areRolesReady= */ true);
    assertThat(policy.isWarmUpAllowed()).isTrue();
    assertThat(policy.isReadinessDelayed()).isTrue();
  }

  @Test
  void doesNotMistakeRestoreOrShortWorkForTraffic() {
    recordSeconds(20, BUSY, /* areRolesReady= */ false);
    recordSeconds(1, BUSY, /* areRolesReady= */ true);
    assertThat(policy.isWarmUpAllowed()).isFalse();

    recordSeconds(1, IDLE, /* areRolesReady= */ true);
    assertThat(policy.isWarmUpAllowed()).isTrue();
    assertThat(policy.isReadinessDelayed()).isTrue();
  }

  @Test
  void yieldsToTrafficAndDoesNotResumeDuringFailover() {
    recordSeconds(5, BUSY, /* areRolesReady= */ true);
    assertThat(policy.isWarmUpAllowed()).isFalse();

    recordSeconds(5, IDLE, /* areRolesReady= */ true);
    assertThat(policy.isWarmUpAllowed()).isFalse();

    recordSeconds(10, IDLE, /* areRolesReady= */ true);
    assertThat(policy.isWarmUpAllowed()).isTrue();
  }

  @Test
  void yieldsToRestoresThatHardlyOccupyLoop() {
    sentBytesPerTick = 10_000_000;
    recordSeconds(5, IDLE, /* areRolesReady= */ true);

    assertThat(policy.isWarmUpAllowed()).isFalse();
  }

  @Test
  void delaysReadinessByLessThanOneMinute() {
    recordSeconds(40, BUSY, /* areRolesReady= */ false);
    recordSeconds(10, IDLE, /* areRolesReady= */ true);

    assertThat(policy.isReadinessDelayed()).isFalse();
    assertThat(policy.isWarmUpAllowed()).isTrue();
  }

  @Test
  void isEnabledByDefaultAndRejectsUnknownSetting() {
    assertThat(WarmUp.parseSetting(null)).isTrue();
    assertThat(WarmUp.parseSetting("false")).isFalse();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WarmUp.parseSetting("off"))
        .withMessageContaining("SEALSTORE_WARM_UP=\"off\"");
  }

  private void recordSeconds(int seconds, double cpuShare, boolean areRolesReady) {
    Duration cpuTime = Duration.ofNanos((long) (cpuShare * WarmUpPolicy.TICK.toNanos()));
    for (long tick = Duration.ofSeconds(seconds).dividedBy(WarmUpPolicy.TICK); tick > 0; tick--) {
      policy.recordTick(cpuTime, sentBytesPerTick, areRolesReady);
    }
  }
}
