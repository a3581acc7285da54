package io.sealstore.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.sealstore.protocol.Role;

/**
 * Divides a gateway's time into slots, in each of which it sends the sequencer one packet. A slot
 * lasts as long as the sequencer takes to answer, so a queue at its machine lowers the packet rate,
 * and a fast network delays nothing. See journal/measurements/latency-budget.md.
 */
public final class BatchSlots {

  /** Longer slots than these delay more than they drain the queue, whatever the round trip. */
  private static final long MAX_SLOT_NANOS_PER_GATEWAY = MICROSECONDS.toNanos(170);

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
    slotNanos += (Math.min(roundTripNanos, maxSlotNanos) - slotNanos) / SMOOTHING_DIVISOR;
  }

  /** Returns the end of the current slot. The first call after an end starts a new slot. */
  long enterSlot(long nowNanos) {
    if (nowNanos >= slotEndNanos) {
      slotEndNanos = nowNanos + slotNanos;
    }
    return slotEndNanos;
  }

  private void updateMaxSlot(NodeContext context) {
    maxSlotNanos =
        context.getTopology().getNodeIds(Role.GATEWAY).size() * MAX_SLOT_NANOS_PER_GATEWAY;
  }
}
