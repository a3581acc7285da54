package io.sealstore.transaction.reader;

import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.store.RecordStore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Decides which snapshots a reader keeps, and frees the rest in short steps. Old versions always
 * have a base size, within which a snapshot lasts for the whole retention time. For a little over
 * half of that time they may also take whatever the records leave of the memory limit.
 *
 * <p>The snapshots that a reader has replayed before it first served are of unknown age. It
 * discards them before it counts as full.
 */
final class MemoryReclaimer {

  private static final long MAX_BASE_UNDO_BYTES = 384 << 20;
  private static final double MIN_RETENTION_SHARE = 0.55;

  private final Environment environment;
  private final ReaderSettings settings;
  private final SnapshotRetention retention;
  private final Supplier<ShardState> currentState;
  private final BooleanSupplier isServing;
  private final BooleanSupplier canEvict;
  private final OnDemandTimer stepTimer;
  private boolean isStoreFull;

  MemoryReclaimer(
      Environment environment,
      ReaderSettings settings,
      SnapshotRetention retention,
      Supplier<ShardState> currentState,
      BooleanSupplier isServing,
      BooleanSupplier canEvict) {
    this.environment = environment;
    this.settings = settings;
    this.retention = retention;
    this.currentState = currentState;
    this.isServing = isServing;
    this.canEvict = canEvict;
    this.stepTimer = new OnDemandTimer(environment, this::runStep);
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::discardOldSnapshots);
  }

  /** Replay ignores the limits, because a verdict must depend on the log alone (rule 8). */
  boolean isMemoryFull() {
    ShardState state = currentState.get();
    return state.hasServed()
        && ((isStoreFull && !canEvict.getAsBoolean())
            || state.getReplayer().getCounterMemoryBytes() > settings.counterLimitBytes());
  }

  /** Updates {@link #isMemoryFull} before the result of any later query of the store. */
  void measureStore() {
    ShardState state = currentState.get();
    RecordStore store = state.getStore();
    long catchUpSnapshot = state.getCatchUpSnapshot();
    long limitBytes = getStoreLimitBytes(state);
    store.submitQuery(
        /* recordCount= */ 0,
        () -> store.getUsedBytes() > limitBytes && !store.hasVersionsOverwrittenBy(catchUpSnapshot),
        isFull -> isStoreFull = isFull);
  }

  private long getStoreLimitBytes(ShardState state) {
    return settings.memoryLimitBytes() - state.getColdPartitions().getSizeBytes();
  }

  private void discardOldSnapshots() {
    ShardState state = currentState.get();
    RecordStore store = state.getStore();
    long baseBytes = Math.min(MAX_BASE_UNDO_BYTES, settings.memoryLimitBytes() / 2);
    long limitBytes = getStoreLimitBytes(state);
    boolean mayGrow = isServing.getAsBoolean();
    long catchUpSnapshot = state.getCatchUpSnapshot();
    long retentionNanos = settings.snapshotRetentionNanos();
    retention.addSample(environment.getNanoTime(), state.getAppliedSnapshot());
    long fullSnapshot = retention.findLowestSnapshot(retentionNanos);
    long shortSnapshot =
        retention.findLowestSnapshot((long) (MIN_RETENTION_SHARE * retentionNanos));
    // On the event loop, this would stop replay until the store's queue is empty.
    store.submitTask(() -> {
      // A reader that catches up passes minutes of the log in seconds, so it must not grow further.
      long spareBytes = mayGrow ? limitBytes - store.getUsedBytes() : store.getUndoBytes();
      store.setUndoLimit(Math.max(baseBytes, spareBytes));
      store.discardSnapshotsBelow(store.getUndoBytes() > baseBytes ? shortSnapshot : fullSnapshot);
      if (store.getUsedBytes() > limitBytes) {
        store.discardSnapshotsBelow(catchUpSnapshot);
      }
    });
    runStep();
  }

  private void runStep() {
    RecordStore store = currentState.get().getStore();
    store.submitQuery(
        /* recordCount= */ 0,
        store::reclaimMemory,
        hasMoreWork -> {
          if (hasMoreWork) {
            stepTimer.arm(Timing.STEP_DELAY_NANOS);
          }
        });
    measureStore();
  }
}
