package io.sealstore.log.storage.file;

import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Witness;

/**
 * The contents of the state file.
 *
 * @param hasSyncedProgress whether the {@link ProgressFile} counted each record of the unfinished
 *     files before its acknowledgement, which format versions 1 and 2 did not ensure
 * @param logId identifies the log if the owner files are lost, or is {@link LogIds#NONE}
 */
public record StoredState(StorageState state, boolean hasSyncedProgress, long logId) {
  static final String FILE_NAME = "storage.state";

  public static final StoredState EMPTY = of(StorageState.EMPTY, LogIds.NONE);

  static StoredState of(StorageState state, long logId) {
    return new StoredState(state, true, logId);
  }

  /** Returns whether the state shows a log. A bootstrap that has stored no id has created none. */
  public boolean holdsLog() {
    boolean isFromEarlierFormat = !hasSyncedProgress;
    return state.sealedEpoch() >= (isFromEarlierFormat ? 0 : 1)
        || state.trimOffset() > Layout.FIRST_OFFSET
        || state.anchorOffset() > 0;
  }

  public StoredState withLogId(long newLogId) {
    return new StoredState(state, hasSyncedProgress, newLogId);
  }

  /** Removes the trim offset, the anchor and the released end, which other nodes would trust. */
  public StoredState withoutOffsets() {
    return new StoredState(state.withoutOffsets(), hasSyncedProgress, logId);
  }

  public static StateFile<StoredState> createFile(DiskOwner owner) {
    return new StateFile<>(
            FILE_NAME,
            new Envelope<>(StoredState.class, LogFile.FORMAT_VERSION, owner)
                .withSameTypeSince(3)
                .withEarlierVersion(
                    1,
                    StorageState.Version1.class,
                    old -> new StoredState(old.upgradeState(), false, LogIds.NONE))
                .withEarlierVersion(
                    2, StorageState.class, old -> new StoredState(old, false, LogIds.NONE))
                .withClusterVersion(
                    StorageState.WITNESS_VERSION,
                    StoredState.class,
                    stored -> !stored.state().witness().equals(Witness.NONE)))
        .withSecondCopy();
  }
}
