package io.sealstore.log.storage.file;

import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.StateFile;

/**
 * The contents of the state file.
 *
 * @param hasSyncedProgress whether the {@link ProgressFile} counted each record of the unfinished
 *     files before its acknowledgement, which format versions 1 and 2 did not ensure
 */
public record StoredState(StorageState state, boolean hasSyncedProgress) {
  static StoredState of(StorageState state) {
    return new StoredState(state, true);
  }

  static StateFile<StoredState> createFile(DiskOwner owner) {
    return new StateFile<>(
        "storage.state",
        new Envelope<>(StoredState.class, LogFile.FORMAT_VERSION, owner)
            .withEarlierVersion(
                1, StorageState.Version1.class, old -> new StoredState(old.upgradeState(), false))
            .withEarlierVersion(2, StorageState.class, old -> new StoredState(old, false)));
  }
}
