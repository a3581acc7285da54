package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.sealstore.protocol.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Writes a host's connections between clients and gateways in rounds. A write costs as much CPU as
 * about 20 messages, so a round that wrote many shared connections delays the next one, which then
 * has more messages per write. A single connection never waits, nor do connections that carry one
 * message at a time. See journal/decisions/socket-io.md.
 */
final class ClientFlusher {
  /** About three times the cost of a write and its read, which bounds their share of a thread. */
  static final long INTERVAL_PER_WRITE_NANOS = MICROSECONDS.toNanos(50);

  static final long MAX_INTERVAL_NANOS = MICROSECONDS.toNanos(2000);

  private final Scheduler scheduler;
  private final Queue<Runnable> writes = new ArrayDeque<>();
  private int messageCount;
  private long nextRoundNanos;
  private boolean isWakeUpScheduled;

  /** Each task of {@code scheduler} must be followed by a call of {@link #flushIfDue}. */
  ClientFlusher(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Adds the write of a connection that has none in the next round yet. */
  void addWrite(Runnable write) {
    writes.add(write);
  }

  void recordMessage() {
    messageCount++;
  }

  int getWriteCount() {
    return writes.size();
  }

  void flushIfDue() {
    if (writes.isEmpty()) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos >= nextRoundNanos) {
      int savedWriteCount = Math.min(writes.size() - 1, messageCount - writes.size());
      nextRoundNanos =
          nowNanos + Math.min(savedWriteCount * INTERVAL_PER_WRITE_NANOS, MAX_INTERVAL_NANOS);
      flush();
    } else if (!isWakeUpScheduled) {
      isWakeUpScheduled = true;
      scheduler.schedule(nextRoundNanos - nowNanos, () -> isWakeUpScheduled = false);
    }
  }

  void flush() {
    messageCount = 0;
    if (writes.size() > 1) {
      LoopBuffers.getInstance().sendBatch.runWrites(this::runWrites);
    } else {
      runWrites();
    }
  }

  private void runWrites() {
    while (!writes.isEmpty()) {
      writes.remove().run();
    }
  }
}
