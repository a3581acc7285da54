package io.sealstore.transaction.reader;

import io.sealstore.log.client.LogTailer;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of replay while a checkpoint's records are loading. Its writes to partitions
 * that are not resident wait in memory, so it pauses until the end of the load when those grow.
 */
final class ShardLoader {
  /** The share of the memory limit that deferred writes may take. */
  private static final int DEFERRED_MEMORY_DIVISOR = 4;

  private final ReaderSettings settings;
  private final LogTailer tailer;
  private final Supplier<ShardState> currentState;

  /** The state whose replay waits for the end of its load. */
  private @Nullable ShardState pausedState;

  ShardLoader(
      Environment environment,
      ReaderSettings settings,
      LogTailer tailer,
      Supplier<ShardState> currentState) {
    this.settings = settings;
    this.tailer = tailer;
    this.currentState = currentState;
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::checkMemory);
  }

  void finishLoading() {
    ShardState state = currentState.get();
    state.finishLoading();
    if (state.equals(pausedState)) {
      tailer.start(state.getAppliedOffset() + 1);
    }
    pausedState = null;
  }

  private void checkMemory() {
    ShardState state = currentState.get();
    long deferredBytes = state.getDeferredBytes();
    if (deferredBytes == 0 || state.getAppliedOffset() == 0) {
      return;
    }
    long memoryBytes = state.getMemoryBytes() + deferredBytes;
    if (deferredBytes > settings.memoryLimitBytes() / DEFERRED_MEMORY_DIVISOR
        || memoryBytes > settings.store().maxMemoryBytes().getAsLong()) {
      pausedState = state;
      tailer.stop();
    }
  }
}
