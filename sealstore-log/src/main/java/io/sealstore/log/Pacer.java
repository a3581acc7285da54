package io.sealstore.log;

import io.sealstore.protocol.runtime.Knob;
import io.sealstore.protocol.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Spaces out the batches of a gateway, or the binds of the sequencer. A message costs far more CPU
 * than a record, so a busy sender waits briefly for a larger batch, while an idle one does not wait
 * at all.
 *
 * <p>The pacers of a gateway also share its {@link BatchSlots}, so their batches share packets.
 */
public final class Pacer {
  /** A smaller batch shows that there is little to wait for, and shortens the next interval. */
  private static final int FULL_INTERVAL_ITEMS = 8;

  private final Environment environment;
  private final long intervalNanos;
  private final OnDemandTimer wakeUpTimer;
  private final @Nullable BatchSlots slots;
  private long nextBatchNanos;

  /** Starts at most one batch in each of {@code slots}, unless that is null. */
  public Pacer(Environment environment, long intervalNanos, @Nullable BatchSlots slots) {
    this.environment = environment;
    this.intervalNanos = intervalNanos;
    this.wakeUpTimer = new OnDemandTimer(environment, () -> {});
    this.slots = slots;
  }

  /**
   * Returns whether a batch of {@code itemCount} items may start now. If not, the flush handlers
   * run again when it may.
   */
  public boolean tryStartBatch(int itemCount) {
    long nowNanos = environment.getNanoTime();
    if (nowNanos < nextBatchNanos) {
      requestNextBatch();
      return false;
    }
    long delayNanos =
        (slots == null && Knob.BIND.value > 0 ? Knob.BIND.value * 1000 : intervalNanos) * Math.min(itemCount - 1, FULL_INTERVAL_ITEMS) / FULL_INTERVAL_ITEMS;
    nextBatchNanos = Math.max(nowNanos + delayNanos, slots == null ? 0 : slots.enterSlot(nowNanos));
    return true;
  }

  /** Runs the flush handlers again when the next batch may start. */
  public void requestNextBatch() {
    wakeUpTimer.arm(Math.max(0, nextBatchNanos - environment.getNanoTime()));
  }
}
