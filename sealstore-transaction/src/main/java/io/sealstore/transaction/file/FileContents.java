package io.sealstore.transaction.file;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds a file in memory until it is stored. The start is on the heap. Only a file with a very
 * large partition, or with very many counters, continues in native memory.
 */
final class FileContents implements AutoCloseable {
  private static final int MAX_HEAP_BYTES = 64 << 20;

  private final NavigableMap<Long, MemorySegment> segmentsByPosition = new TreeMap<>();
  private @Nullable Arena arena;
  private long sizeBytes;
  private boolean isClosed;

  long getSizeBytes() {
    return sizeBytes;
  }

  /** After {@link #close}, it only counts them. */
  synchronized void addBytes(ByteArray source) {
    if (!isClosed) {
      MemorySegment segment = allocateSegment(source.size);
      MemorySegment.copy(source.bytes, 0, segment, ValueLayout.JAVA_BYTE, 0, source.size);
      segmentsByPosition.put(sizeBytes, segment);
    }
    sizeBytes += source.size;
  }

  byte[] readRange(long position, int rangeBytes) {
    byte[] bytes = new byte[rangeBytes];
    for (int offset = 0; offset < rangeBytes; ) {
      var entry = Objects.requireNonNull(segmentsByPosition.floorEntry(position + offset));
      long segmentOffset = position + offset - entry.getKey();
      int count = Math.clamp(entry.getValue().byteSize() - segmentOffset, 1, rangeBytes - offset);
      MemorySegment.copy(
          entry.getValue(), ValueLayout.JAVA_BYTE, segmentOffset, bytes, offset, count);
      offset += count;
    }
    return bytes;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    segmentsByPosition.clear();
    if (arena != null) {
      arena.close();
      arena = null;
    }
  }

  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
  private MemorySegment allocateSegment(int segmentBytes) {
    if (sizeBytes < MAX_HEAP_BYTES) {
      return MemorySegment.ofArray(new byte[segmentBytes]);
    }
    if (arena == null) {
      arena = Arena.ofShared();
    }
    return arena.allocate(segmentBytes);
  }
}
