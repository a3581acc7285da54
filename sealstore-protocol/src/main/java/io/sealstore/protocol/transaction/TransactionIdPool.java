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
  private static final int NO_SLOT = -1;

  private final RandomGenerator random;
  private long clientId;
  private long lastSequence;
  private int slotCount;

  /** The slot that was released last. A client with one commit at a time needs no array. */
  private int spareSlot = NO_SLOT;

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
    int slot = spareSlot != NO_SLOT ? spareSlot : slotCount++;
    spareSlot = freeSlotCount > 0 ? freeSlots[--freeSlotCount] : NO_SLOT;
    return new TransactionId(clientId, slot, ++lastSequence);
  }

  public void releaseId(TransactionId id) {
    if (spareSlot != NO_SLOT) {
      if (freeSlotCount == freeSlots.length) {
        freeSlots = Arrays.copyOf(freeSlots, 2 * freeSlotCount + 2);
      }
      freeSlots[freeSlotCount++] = spareSlot;
    }
    spareSlot = id.slot();
  }

  public int getSlotCount() {
    return slotCount;
  }
}
