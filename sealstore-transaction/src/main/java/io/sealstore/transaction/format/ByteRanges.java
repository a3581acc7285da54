package io.sealstore.transaction.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Parts of arrays to concatenate. Adjacent ones are copied as one. */
final class ByteRanges {
  private final List<ByteBuffer> ranges = new ArrayList<>();
  private int sizeBytes;

  @SuppressWarnings({"ByteBufferBackingArray", "ReferenceEquality"}) // Buffers wrap whole arrays.
  void addRange(byte[] bytes, int startOffset, int endOffset) {
    ByteBuffer last = ranges.isEmpty() ? null : ranges.getLast();
    if (last != null && last.array() == bytes && last.limit() == startOffset) {
      last.limit(endOffset);
    } else {
      ranges.add(ByteBuffer.wrap(bytes, startOffset, endOffset - startOffset));
    }
    sizeBytes += endOffset - startOffset;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  void copyTo(ByteBuffer output) {
    ranges.forEach(output::put);
  }

  void clear() {
    ranges.clear();
    sizeBytes = 0;
  }
}
