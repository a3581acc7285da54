package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void keepsRateWhileEntryIsInFlight() {
    window.recordSend(ENTRY_BYTES, COMPLETION_NANOS);

    assertThat(window.estimateDrainNanos(ENTRY_BYTES, EXPIRY_NANOS)).isEqualTo(COMPLETION_NANOS);
  }
}
