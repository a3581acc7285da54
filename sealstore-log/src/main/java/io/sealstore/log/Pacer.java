package io.sealstore.log;

import io.sealstore.protocol.runtime.Knob;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.runtime.Environment;

/**
 * Spaces out the batches of a gateway, or the binds of the sequencer. A message costs far more CPU
 * than a record, so a busy sender waits briefly for a larger batch, while an idle one does not wait
 * at all.
 *
 * <p>On a gateway, time is also divided into slots of at most one batch each. They grow with the
 * gateway count, which bounds the sequencer's packet rate in a cluster of any size. All pacers of a
 * node have the same slots, so their batches share packets. See journal/scale-out.md.
 */
public final class Pacer {
  /** A smaller batch shows that there is little to wait for, and shortens the next interval. */
  private static final int FULL_INTERVAL_ITEMS = 8;

  private static final long SLOT_NANOS_PER_GATEWAY = MICROSECONDS.toNanos(170);
  private static final int MAX_GATEWAY_COUNT_WITHOUT_SLOTS = 6;

  private final Environment environment;
  private final long intervalNanos;
  private final OnDemandTimer wakeUpTimer;
  private long slotNanos;
  private boolean hasSlots;
  private long nextBatchNanos;

  /** Creates a pacer without slots, for the sequencer's own batches. */
  public Pacer(Environment environment, long intervalNanos) {
    this.environment = environment;
    this.intervalNanos = intervalNanos;
    this.wakeUpTimer = new OnDemandTimer(environment, () -> {});
  }

  public Pacer(NodeContext context, long intervalNanos) {
    this(context.environment(), intervalNanos);
    updateSlot(context);
    context.topologies().addListener(() -> updateSlot(context));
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
        (!hasSlots && Knob.BIND.value > 0 ? Knob.BIND.value * 1000 : intervalNanos) * Math.min(itemCount - 1, FULL_INTERVAL_ITEMS) / FULL_INTERVAL_ITEMS;
    long slotNanos = this.slotNanos / 170 * Knob.SLOT.value;
    long nextSlotNanos = slotNanos == 0 ? 0 : (nowNanos / slotNanos + 1) * slotNanos;
    nextBatchNanos = Math.max(nowNanos + delayNanos, nextSlotNanos);
    return true;
  }

  /** Runs the flush handlers again when the next batch may start. */
  public void requestNextBatch() {
    wakeUpTimer.arm(Math.max(0, nextBatchNanos - environment.getNanoTime()));
  }

  private void updateSlot(NodeContext context) {
    hasSlots = true;
    int gatewayCount = context.getTopology().getNodeIds(Role.GATEWAY).size();
    slotNanos =
        gatewayCount <= MAX_GATEWAY_COUNT_WITHOUT_SLOTS ? 0 : gatewayCount * SLOT_NANOS_PER_GATEWAY;
  }
}
