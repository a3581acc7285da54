package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a reader whose records do not fit its machine, before the kernel kills the process with all
 * of its roles. Only a later checkpoint can be smaller, so it loads again after a trim.
 */
final class MemoryGuard {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryGuard.class);
  private static final long MIN_STOP_NANOS = MINUTES.toNanos(1);

  /** The reader's side. */
  interface Listener {
    void discardState();

    void loadState(long trimOffset);
  }

  private final Environment environment;
  private final LongSupplier maxMemoryBytes;
  private final Supplier<ShardState> currentState;
  private final LongSupplier trimOffset;
  private final Listener listener;
  private boolean isStopped;
  private long stopNanos;
  private long stopTrimOffset;

  MemoryGuard(
      Environment environment,
      LongSupplier maxMemoryBytes,
      Supplier<ShardState> currentState,
      LongSupplier trimOffset,
      Listener listener) {
    this.environment = environment;
    this.maxMemoryBytes = maxMemoryBytes;
    this.currentState = currentState;
    this.trimOffset = trimOffset;
    this.listener = listener;
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::checkMemory);
  }

  boolean isStopped() {
    return isStopped;
  }

  private void checkMemory() {
    ShardState state = currentState.get();
    long nowNanos = environment.getNanoTime();
    long maxBytes = maxMemoryBytes.getAsLong();
    state.measureMemory();
    if (isStopped) {
      if (nowNanos - stopNanos >= MIN_STOP_NANOS && trimOffset.getAsLong() > stopTrimOffset) {
        isStopped = false;
        listener.loadState(trimOffset.getAsLong());
      }
    } else if (state.getMemoryBytes() > maxBytes && state.getStore().getRecordCount() > 0) {
      LOG.error(
          "The reader stops, because its shard needs more than the maxMemoryBytes={} that this machine has for records; it had loaded recordCount={} in memoryBytes={}. Give it more memory or add shards",
          maxBytes,
          state.getStore().getRecordCount(),
          state.getMemoryBytes());
      isStopped = true;
      stopNanos = nowNanos;
      stopTrimOffset = trimOffset.getAsLong();
      listener.discardState();
    }
  }
}
