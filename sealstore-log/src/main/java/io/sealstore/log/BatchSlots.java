package io.sealstore.log;

import io.sealstore.protocol.runtime.Knob;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.sealstore.protocol.Role;

/**
 * Divides a gateway's time into slots, in each of which it sends the sequencer one packet. A slot
 * lasts as long as the sequencer takes to answer, so a queue at its machine lowers the packet rate,
 * and a fast network delays nothing. See journal/latency-budget.md.
 */
public final class BatchSlots {

  /** Bounds a slot where the round trip is due to distance or a stall, and not to packets. */
  private static final long MAX_SLOT_NANOS_PER_GATEWAY = MICROSECONDS.toNanos(300);

  private static final int MAX_GATEWAY_COUNT_WITHOUT_SLOTS = 6;
  private static final int SMOOTHING_DIVISOR = 32;

  private long maxSlotNanos;
  private long slotNanos;
  private long slotEndNanos;

  public BatchSlots(NodeContext context) {
    updateMaxSlot(context);
    context.topologies().addListener(() -> updateMaxSlot(context));
  }

  /** Notes the time that the sequencer took to answer a request. */
  public void recordRoundTrip(long roundTripNanos) {
    slotNanos += (Math.min(roundTripNanos, 15_000_000) - slotNanos) / SMOOTHING_DIVISOR;
  }

  /** Returns the end of the current slot. The first call after an end starts a new slot. */
  long enterSlot(long nowNanos) {
    if (nowNanos >= slotEndNanos) {
      slotEndNanos = nowNanos + Knob.SLOT.value * 1000 + slotNanos * Knob.PERCENT.value / 100;
    }
    return slotEndNanos;
  }

  private void updateMaxSlot(NodeContext context) {
    int gatewayCount = context.getTopology().getNodeIds(Role.GATEWAY).size();
    maxSlotNanos =
        gatewayCount <= MAX_GATEWAY_COUNT_WITHOUT_SLOTS
            ? 0
            : gatewayCount * MAX_SLOT_NANOS_PER_GATEWAY;
  }
}
