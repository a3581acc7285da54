package io.sealstore.log.storage;

import io.sealstore.log.storage.file.LogRecord;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently accepted entries, durable or not, for readers that missed a push. */
final class EntryCache {
  private static final int OVERHEAD_BYTES_PER_ENTRY = 96;

  private final long maxBytes;
  private final Queue<LogRecord> records = new ArrayDeque<>();
  private final Long2ObjectHashMap<LogRecord> recordsByOffset = new Long2ObjectHashMap<>();
  private long sizeBytes;

  EntryCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  void addEntry(LogRecord record) {
    records.add(record);
    recordsByOffset.put(record.offset(), record);
    sizeBytes += OVERHEAD_BYTES_PER_ENTRY + record.entry().length;
    while (sizeBytes > maxBytes) {
      LogRecord oldest = records.remove();
      // A later epoch may have used the offset again. Its entry is then read from disk.
      recordsByOffset.remove(oldest.offset());
      sizeBytes -= OVERHEAD_BYTES_PER_ENTRY + oldest.entry().length;
    }
  }

  byte @Nullable [] findEntry(long epoch, long offset) {
    LogRecord record = recordsByOffset.get(offset);
    return record != null && record.epoch() == epoch ? record.entry() : null;
  }
}
