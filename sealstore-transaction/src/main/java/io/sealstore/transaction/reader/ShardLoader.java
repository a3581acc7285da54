package io.sealstore.transaction.reader;

import io.sealstore.log.client.LogTailer;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.checkpoint.Checkpoints;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides time and memory between replay and the load of a checkpoint's records. Replay goes first,
 * because the reader can serve as soon as it has caught up. But its writes to partitions that are
 * not resident wait in memory, so it yields to the load when those grow.
 */
final class ShardLoader {
  /** The share of the memory limit that deferred writes may take. */
  private static final int DEFERRED_MEMORY_DIVISOR = 4;

  private final ReaderSettings settings;
  private final ReleaseTracker releases;
  private final LogTailer tailer;
  private final Checkpoints checkpoints;
  private final Supplier<ShardState> currentState;

  /** The state whose replay waits for the end of its load. */
  private @Nullable ShardState pausedState;

  ShardLoader(
      Environment environment,
      ReaderSettings settings,
      ReleaseTracker releases,
      LogTailer tailer,
      Checkpoints checkpoints,
      Supplier<ShardState> currentState) {
    this.settings = settings;
    this.releases = releases;
    this.tailer = tailer;
    this.checkpoints = checkpoints;
    this.currentState = currentState;
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::checkMemory);
  }

  /** Must be called in every flush. */
  void continueLoading() {
    ShardState state = currentState.get();
    if (state.isLoaded()) {
      return;
    }
    boolean isCatchingUp =
        state.getAppliedOffset() > 0
            && !state.equals(pausedState)
            && !state.hasServed()
            && state.getAppliedOffset() + 1 < releases.getEndOffset()
            && state.getDeferredBytes() < getMaxDeferredBytes() / 2;
    checkpoints.continueLoading(/* mayScan= */ !isCatchingUp);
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
    long memoryBytes = state.getStore().getMemoryBytes() + deferredBytes;
    if (deferredBytes > getMaxDeferredBytes()
        || memoryBytes > settings.store().maxMemoryBytes().getAsLong()) {
      pausedState = state;
      tailer.stop();
    }
  }

  private long getMaxDeferredBytes() {
    return settings.memoryLimitBytes() / DEFERRED_MEMORY_DIVISOR;
  }
}
