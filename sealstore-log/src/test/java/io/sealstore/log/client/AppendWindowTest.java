package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a path counts as saturated, and for how long its measured rate is valid. */
class AppendWindowTest {
  private static final int ENTRY_BYTES = 1 << 20;
  private static final long COMPLETION_NANOS = AppendWindow.TARGET_LATENCY_NANOS + 1;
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

  @ParameterizedTest
  @ValueSource(longs = {1, 1000, 4000})
  void judgesLatencyByTargetWhateverEarlierAppendsTook(long earlierMillis) {
    for (long latencyNanos : new long[] {SECONDS.toNanos(1), COMPLETION_NANOS}) {
      var newWindow = new AppendWindow();
      newWindow.recordSend(100, /* nowNanos= */ 0);
      newWindow.recordCompletion(
          100, 100, /* sendNanos= */ 0, /* grantNanos= */ 0, MILLISECONDS.toNanos(earlierMillis));

      assertThat(isSaturatedAfterAppend(newWindow, /* linkNanos= */ 0, latencyNanos))
          .isEqualTo(latencyNanos == COMPLETION_NANOS);
    }
  }

  @Test
  void detectsSaturationAtFirstCompletionAfterLoss() {
    var newWindow = new AppendWindow();
    newWindow.recordLoss();

    assertThat(isSaturatedAfterAppend(newWindow, /* linkNanos= */ 0, COMPLETION_NANOS)).isTrue();
  }

  @Test
  void detectsSaturatedLinkBelowTargetLatency() {
    long linkNanos = MILLISECONDS.toNanos(600);

    assertThat(isSaturatedAfterAppend(new AppendWindow(), linkNanos, linkNanos)).isTrue();
  }

  /** The append fills the window, and gets its grant after {@code linkNanos}. */
  private static boolean isSaturatedAfterAppend(
      AppendWindow newWindow, long linkNanos, long latencyNanos) {
    long sendNanos = SECONDS.toNanos(7);
    long nowNanos = sendNanos + latencyNanos;
    newWindow.recordSend(ENTRY_BYTES, sendNanos);
    newWindow.recordCompletion(
        ENTRY_BYTES, ENTRY_BYTES, sendNanos, sendNanos + linkNanos, nowNanos);
    return newWindow.estimateDrainNanos(ENTRY_BYTES, nowNanos) > 0;
  }

  @Test
  void keepsRateWhileEntryIsInFlight() {
    window.recordSend(ENTRY_BYTES, COMPLETION_NANOS);

    assertThat(window.estimateDrainNanos(ENTRY_BYTES, EXPIRY_NANOS)).isEqualTo(COMPLETION_NANOS);
  }
}
