package io.sealstore.transaction.store;

import io.sealstore.Key;

/** Damages a store as a memory error would. */
public final class StoreFaults {
  private StoreFaults() {}

  /** Flips a bit in the value of {@code key}, which must have at least four bytes. */
  public static void flipValueBit(RecordStore store, Key key) {
    store.flushWrites();
    long address =
        Records.getValueAddress(store.getIndex().findRecord(new KeySlice().wrapKey(key)));
    NativeMemory.setInt(address, NativeMemory.getInt(address) ^ 1);
  }
}
