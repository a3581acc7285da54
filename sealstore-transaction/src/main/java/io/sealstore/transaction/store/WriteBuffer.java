package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.transaction.store.WriteBatch.Kind;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Validates and hashes writes on the owner's thread, and submits them in batches. */
final class WriteBuffer {
  private final OperationQueue operations;
  private final RecordWriter writer;

  /** A stack, so that a small backlog reuses batches that are in the CPU cache. */
  private final Deque<WriteBatch> freeBatches = new ConcurrentLinkedDeque<>();

  private WriteBatch batch = new WriteBatch();

  /** The key of the last write of {@link #batch}. */
  private KeySlice key = new KeySlice();

  WriteBuffer(OperationQueue operations, RecordWriter writer) {
    this.operations = operations;
    this.writer = writer;
  }

  @SuppressWarnings("ReferenceEquality") // The same offset of the same array is the same prefix.
  void addWrite(
      Kind kind,
      byte[] source,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis,
      long position) {
    checkSlice("sortKeySize", source, sortKeyOffset, sortKeySize, Limits.MAX_SORT_KEY_BYTES);
    checkSlice("valueSize", source, valueOffset, valueSize, Limits.MAX_VALUE_BYTES);
    if (key.prefixOffset != prefixOffset || key.bytes != source) {
      int prefixSize = Key.readPrefixSize(source, prefixOffset);
      Key.checkPrefixSize(prefixSize);
      Objects.checkFromIndexSize(prefixOffset, prefixSize, source.length);
      key.wrapPrefix(source, prefixOffset);
    }
    key.setSortKey(sortKeyOffset, sortKeySize);
    batch.addWrite(kind, key, valueOffset, valueSize, expiryMillis, position);
    if (batch.getWriteCount() == WriteBatch.CAPACITY) {
      submitWrites();
    }
  }

  void submitWrites() {
    if (batch.getWriteCount() == 0) {
      return;
    }
    WriteBatch submitted = batch;
    batch = Objects.requireNonNullElseGet(freeBatches.poll(), WriteBatch::new);
    key = new KeySlice(); // Its array may be reused for other keys after a flush.
    operations.submitOperation(
        submitted.getWriteCount(),
        () -> {
          writer.applyWrites(submitted);
          submitted.clear();
          freeBatches.push(submitted);
        });
  }

  private static void checkSlice(String name, byte[] source, int offset, int size, int maxSize) {
    Limits.checkLimit(name, size, maxSize);
    Objects.checkFromIndexSize(offset, size, source.length);
  }
}
