package io.sealstore.log.storage.file;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** Keeps the {@link StorageState} durable. Updates during one write are combined in the next. */
final class StateStore {
  private final Disk disk;
  private final LongSupplier logIdSource;
  private final StateFile<StoredState> file;
  private StorageState latestState;
  private StorageState durableState;
  private List<Runnable> callbacks = new ArrayList<>();
  private boolean isWriting;

  StateStore(Disk disk, DiskOwner owner, LongSupplier logIdSource, StorageState state) {
    this.logIdSource = logIdSource;
    this.disk = disk;
    this.file = StoredState.createFile(owner);
    this.latestState = state;
    this.durableState = state;
  }

  /** Returns the state with every update, durable or not. */
  StorageState getLatestState() {
    return latestState;
  }

  StorageState getDurableState() {
    return durableState;
  }

  /** Applies {@code change} now and runs {@code onDurable} once its result is on disk. */
  void updateState(UnaryOperator<StorageState> change, Runnable onDurable) {
    stageUpdate(change);
    callbacks.add(onDurable);
    startWrite();
  }

  /** Applies {@code change} now, and leaves it to the write of the next update. */
  void stageUpdate(UnaryOperator<StorageState> change) {
    StorageState next = change.apply(latestState);
    checkNotLowered("sealedEpoch", latestState.sealedEpoch(), next.sealedEpoch());
    checkNotLowered("trimOffset", latestState.trimOffset(), next.trimOffset());
    checkNotLowered("anchorOffset", latestState.anchorOffset(), next.anchorOffset());
    latestState = next;
  }

  private static void checkNotLowered(String name, long oldValue, long newValue) {
    checkInvariant(newValue >= oldValue, "%s=%s would fall to %s", name, oldValue, newValue);
  }

  @SuppressWarnings("ReferenceEquality") // A change without effect returns the same instance.
  private void startWrite() {
    if (isWriting || callbacks.isEmpty()) {
      return;
    }
    StorageState state = latestState;
    List<Runnable> coveredCallbacks = callbacks;
    callbacks = new ArrayList<>();
    if (state == durableState) {
      coveredCallbacks.forEach(Runnable::run);
      return;
    }
    isWriting = true;
    StoredState contents = StoredState.of(state, logIdSource.getAsLong());
    disk.submit(
        Disk.Queue.STORAGE_STATE,
        directory -> {
          file.write(directory, contents);
          return state;
        },
        writtenState -> {
          durableState = writtenState;
          coveredCallbacks.forEach(Runnable::run);
          isWriting = false;
          startWrite();
        });
  }
}
