package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.transaction.store.WriteBatch.Kind;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Validates writes, and submits them in batches. */
final class WriteBatcher {
  /** This many bytes of values count as a further record, which bounds the memory of a backlog. */
  private static final int VALUE_BYTES_PER_RECORD = 1024;

  /** See {@link OperationQueue#submitOperation}. */
  @FunctionalInterface
  interface Submitter {
    void submitOperation(int recordCount, Runnable task);
  }

  private final Submitter operations;
  private final RecordWriter writer;

  /** A stack, so that a small backlog reuses batches that are in the CPU cache. */
  private final Deque<WriteBatch> freeBatches = new ConcurrentLinkedDeque<>();

  private WriteBatch batch = new WriteBatch();
  private int batchValueBytes;

  WriteBatcher(Submitter operations, RecordWriter writer) {
    this.operations = operations;
    this.writer = writer;
  }

  /** Returns a batcher for use within an operation, which applies each batch at once. */
  WriteBatcher createDirectBatcher() {
    return new WriteBatcher((_, task) -> task.run(), writer);
  }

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
    if (kind == Kind.RESTORE && position <= 0) {
      throw new IllegalArgumentException("version=" + position + " is not positive");
    }
    checkSlice("sortKeySize", source, sortKeyOffset, sortKeySize, Limits.MAX_SORT_KEY_BYTES);
    checkSlice("valueSize", source, valueOffset, valueSize, Limits.MAX_VALUE_BYTES);
    int prefixSize = Key.readPrefixSize(source, prefixOffset);
    Key.checkPrefixSize(prefixSize);
    Objects.checkFromIndexSize(prefixOffset, prefixSize, source.length);
    batch.addWrite(
        kind,
        source,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis,
        position);
    batchValueBytes += valueSize;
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
    int recordCount = submitted.getWriteCount() + batchValueBytes / VALUE_BYTES_PER_RECORD;
    batchValueBytes = 0;
    operations.submitOperation(
        recordCount,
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
