package io.sealstore.log.client;

import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries that wait for their turn in the log. An offset can have had a discarded entry in an
 * earlier epoch, so every lookup names the epoch too (rule 6).
 */
final class EntryBuffer {
  private static final long MAX_BYTES = 64 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private record BufferedEntry(long epoch, byte[] entry) {}

  private final Long2ObjectHashMap<BufferedEntry> entries = new Long2ObjectHashMap<>();
  private long sizeBytes;

  boolean isFull() {
    return sizeBytes >= MAX_BYTES;
  }

  boolean hasEntry(long epoch, long offset) {
    BufferedEntry buffered = entries.get(offset);
    return buffered != null && buffered.epoch() == epoch;
  }

  /** Stores {@code entry} unless its offset already has one of a later epoch, which replaces it. */
  void addEntry(long epoch, long offset, byte[] entry) {
    BufferedEntry buffered = entries.get(offset);
    if (buffered == null || buffered.epoch() < epoch) {
      removeEntry(epoch, offset);
      entries.put(offset, new BufferedEntry(epoch, entry));
      sizeBytes += ENTRY_OVERHEAD_BYTES + entry.length;
    }
  }

  /** Removes whatever is at {@code offset}, and returns it if it is of {@code epoch}. */
  byte @Nullable [] removeEntry(long epoch, long offset) {
    BufferedEntry buffered = entries.remove(offset);
    if (buffered == null) {
      return null;
    }
    sizeBytes -= ENTRY_OVERHEAD_BYTES + buffered.entry().length;
    return buffered.epoch() == epoch ? buffered.entry() : null;
  }

  void removeEntriesBelow(long endOffset) {
    for (long offset : List.copyOf(entries.keySet())) {
      if (offset < endOffset) {
        removeEntry(0, offset);
      }
    }
  }

  void clear() {
    entries.clear();
    sizeBytes = 0;
  }
}
