package io.sealstore.transaction.checkpoint;

import io.sealstore.log.client.FileReader;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.file.FileRange;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads ranges of files of any size, with retries and with a bound on the bytes in flight. Commits
 * wait behind those bytes on the storage nodes and their links.
 */
final class RangeReader {
  private record Read(FileRange range, BooleanSupplier isCancelled, Consumer<byte[]> onBytes) {}

  private final Environment environment;
  private final FileReader reader;
  private final Predicate<StoredFile> isDispensable;
  private final Queue<Read> waitingReads = new ArrayDeque<>();
  private long maxPendingBytes;
  private long pendingBytes;

  /**
   * @param isDispensable whether newer files can replace one, so that its reads fail early
   * @param maxPendingBytes the last read that starts may exceed it
   */
  RangeReader(
      Environment environment,
      FileReader reader,
      Predicate<StoredFile> isDispensable,
      long maxPendingBytes) {
    this.isDispensable = isDispensable;
    this.environment = environment;
    this.reader = reader;
    this.maxPendingBytes = maxPendingBytes;
  }

  /**
   * Calls {@code onBytes} in a later event, unless {@code isCancelled} by then. The array is empty
   * if no storage node returns the range.
   */
  void readRange(FileRange range, BooleanSupplier isCancelled, Consumer<byte[]> onBytes) {
    waitingReads.add(new Read(range, isCancelled, onBytes));
    startReads();
  }

  /** Takes effect when the next read is added or ends. */
  void setMaxPendingBytes(long newMaxPendingBytes) {
    maxPendingBytes = newMaxPendingBytes;
  }

  /** Returns whether another read would have to wait. */
  boolean isFull() {
    return pendingBytes >= maxPendingBytes;
  }

  private void startReads() {
    while (!isFull() && !waitingReads.isEmpty()) {
      Read read = waitingReads.remove();
      if (!read.isCancelled().getAsBoolean()) {
        pendingBytes += read.range().sizeBytes();
        sendRequest(read, new byte[0], environment.getNanoTime());
      }
    }
  }

  /**
   * Requests what follows {@code prefix}. A block with a large record takes several requests.
   *
   * @param startNanos when these bytes were first requested
   */
  private void sendRequest(Read read, byte[] prefix, long startNanos) {
    FileRange range = read.range();
    reader.readRange(
        range.file(),
        range.position() + prefix.length,
        Math.min(range.sizeBytes() - prefix.length, FileMessage.MAX_READ_BYTES),
        () -> isDispensable.test(range.file()),
        bytes -> handleReply(read, prefix, startNanos, bytes));
  }

  private void handleReply(Read read, byte[] prefix, long startNanos, byte[] bytes) {
    if (read.isCancelled().getAsBoolean()) {
      finishRead(read, bytes);
    } else if (prefix.length + bytes.length == read.range().sizeBytes()) {
      finishRead(read, joinBytes(prefix, bytes));
    } else if (bytes.length > 0) {
      sendRequest(read, joinBytes(prefix, bytes), environment.getNanoTime());
    } else if (environment.getNanoTime() - startNanos < Timing.MAX_LAG_NANOS
        && !isDispensable.test(read.range().file())) {
      environment.schedule(
          Timing.RETRY_INTERVAL_NANOS, () -> sendRequest(read, prefix, startNanos));
    } else {
      finishRead(read, bytes);
    }
  }

  private void finishRead(Read read, byte[] bytes) {
    pendingBytes -= read.range().sizeBytes();
    if (!read.isCancelled().getAsBoolean()) {
      read.onBytes().accept(bytes);
    }
    startReads();
  }

  private static byte[] joinBytes(byte[] prefix, byte[] suffix) {
    return prefix.length == 0
        ? suffix
        : ByteBuffer.allocate(prefix.length + suffix.length).put(prefix).put(suffix).array();
  }
}
