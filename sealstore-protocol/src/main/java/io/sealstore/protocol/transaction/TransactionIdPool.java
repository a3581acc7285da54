package io.sealstore.protocol.transaction;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The slots of one client id (rule 9). Reusing them keeps its rows in the client table few.
 *
 * <p>A record's origin position must be fixed before its slot is released. A later one could lie
 * above the row of the slot's next record, which replay would then skip and replace.
 */
public final class TransactionIdPool {
  private static final int[] NO_SLOTS = {};

  private final RandomGenerator random;
  private long clientId;
  private long lastSequence;
  private int slotCount;
  private int[] freeSlots = NO_SLOTS;
  private int freeSlotCount;

  public TransactionIdPool(RandomGenerator random) {
    this.random = random;
  }

  /** Returns a new id in a slot that has no other attempt in flight. */
  public TransactionId acquireId() {
    if (slotCount == 0) {
      // Replay hashes client id and slot. After a collision, random sequences are still distinct.
      clientId = random.nextLong();
      lastSequence = random.nextLong(Long.MAX_VALUE / 2);
    }
    int slot = freeSlotCount > 0 ? freeSlots[--freeSlotCount] : slotCount++;
    return new TransactionId(clientId, slot, ++lastSequence);
  }

  public void releaseId(TransactionId id) {
    if (freeSlotCount == freeSlots.length) {
      freeSlots = Arrays.copyOf(freeSlots, 2 * freeSlotCount + 2);
    }
    freeSlots[freeSlotCount++] = id.slot();
  }
}
