package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The lifetime of a rate that was measured on a saturated path. */
class AppendWindowTest {
  private static final int ENTRY_BYTES = 1 << 20;
  private static final long COMPLETION_NANOS = SECONDS.toNanos(1);
  private static final long EXPIRY_NANOS = COMPLETION_NANOS + DrainRate.MAX_HISTORY_NANOS;

  private final AppendWindow window = new AppendWindow();

  @BeforeEach
  void completeSlowAppend() {
    window.recordSend(ENTRY_BYTES, /* nowNanos= */ 0);
    window.recordCompletion(
        ENTRY_BYTES, ENTRY_BYTES, /* sendNanos= */ 0, /* grantNanos= */ 0, COMPLETION_NANOS);
  }

  @Test
  void discardsRateWhileIdle() {
    assertThat(window.estimateDrainNanos(ENTRY_BYTES, EXPIRY_NANOS - 1)).isPositive();
    assertThat(window.estimateDrainNanos(ENTRY_BYTES, EXPIRY_NANOS)).isZero();
  }

  @Test
  void discardsExpiredRateAtNextSend() {
    window.recordSend(ENTRY_BYTES, EXPIRY_NANOS);

    assertThat(window.estimateDrainNanos(ENTRY_BYTES, EXPIRY_NANOS)).isZero();
  }

  @Test
  void detectsSaturationAfterFastSmallAppend() {
    assertThat(estimateDrainNanosAfterSmallAppend(/* latencyNanos= */ 1_000_000)).isPositive();
  }

  @Test
  void detectsSaturationAfterPauseDuringSmallAppend() {
    assertThat(estimateDrainNanosAfterSmallAppend(SECONDS.toNanos(4))).isPositive();
  }

  @Test
  void detectsSaturationAfterPauseDuringTwoSmallAppends() {
    var newWindow = new AppendWindow();
    newWindow.recordSend(100, /* nowNanos= */ 0);
    newWindow.recordSend(200, /* nowNanos= */ 1);
    newWindow.recordCompletion(
        100, 200, /* sendNanos= */ 0, /* grantNanos= */ 0, SECONDS.toNanos(4));
    newWindow.recordCompletion(
        100, 100, /* sendNanos= */ 1, /* grantNanos= */ 1, SECONDS.toNanos(4));

    assertThat(estimateDrainNanosAfterSlowAppend(newWindow)).isPositive();
  }

  @Test
  void detectsSaturationAtFirstCompletionAfterLoss() {
    var newWindow = new AppendWindow();
    newWindow.recordLoss();

    assertThat(estimateDrainNanosAfterSlowAppend(newWindow)).isPositive();
  }

  @Test
  @ExpectedToFail("moderate-load-shrinks-window")
  void detectsNoSaturationAtLatencyOfModerateLoad() {
    var newWindow = new AppendWindow();
    int entryBytes = 300_000;
    for (int index = 0; index < 3; index++) {
      long sendNanos = index * COMPLETION_NANOS;
      newWindow.recordSend(entryBytes, sendNanos);
      newWindow.recordCompletion(
          entryBytes, entryBytes, sendNanos, sendNanos, sendNanos + COMPLETION_NANOS);
    }

    assertThat(estimateDrainNanosAfterSlowAppend(newWindow)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "ignored-latency-sample-causes-refusals",
      withExceptions = AssertionError.class)
  void detectsNoSaturationAtLatencyOfOneSmallAppend() {
    assertThat(estimateDrainNanosAfterSmallAppend(COMPLETION_NANOS)).isZero();
  }

  @Test
  void detectsNoSaturationAtLatencyOfTwoSmallAppends() {
    var newWindow = new AppendWindow();
    for (int index = 0; index < 2; index++) {
      long sendNanos = index * COMPLETION_NANOS;
      newWindow.recordSend(100, sendNanos);
      newWindow.recordCompletion(100, 100, sendNanos, sendNanos, sendNanos + COMPLETION_NANOS);
    }

    assertThat(estimateDrainNanosAfterSlowAppend(newWindow)).isZero();
  }

  /** A small append of {@code latencyNanos} precedes a slow one that fills a new window. */
  private static long estimateDrainNanosAfterSmallAppend(long latencyNanos) {
    var newWindow = new AppendWindow();
    newWindow.recordSend(100, /* nowNanos= */ 0);
    newWindow.recordCompletion(100, 100, /* sendNanos= */ 0, /* grantNanos= */ 0, latencyNanos);
    return estimateDrainNanosAfterSlowAppend(newWindow);
  }

  private static long estimateDrainNanosAfterSlowAppend(AppendWindow newWindow) {
    long sendNanos = SECONDS.toNanos(7);
    long nowNanos = sendNanos + COMPLETION_NANOS;
    newWindow.recordSend(ENTRY_BYTES, sendNanos);
    newWindow.recordCompletion(ENTRY_BYTES, ENTRY_BYTES, sendNanos, sendNanos, nowNanos);
    return newWindow.estimateDrainNanos(ENTRY_BYTES, nowNanos);
  }

  @Test
  void keepsRateWhileEntryIsInFlight() {
    window.recordSend(ENTRY_BYTES, COMPLETION_NANOS);

    assertThat(window.estimateDrainNanos(ENTRY_BYTES, EXPIRY_NANOS)).isEqualTo(COMPLETION_NANOS);
  }
}
