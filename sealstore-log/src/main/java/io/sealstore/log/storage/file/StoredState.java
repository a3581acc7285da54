package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.log.LogIds;
import java.io.IOException;

/**
 * The contents of the state file.
 *
 * @param hasSyncedProgress whether the {@link ProgressFile} counted each record of the unfinished
 *     files before its acknowledgement, which format versions 1 and 2 did not ensure
 * @param logId identifies the log if the owner files are lost, or is {@link LogIds#NONE}
 */
public record StoredState(StorageState state, boolean hasSyncedProgress, long logId) {
  static StoredState of(StorageState state, long logId) {
    return new StoredState(state, true, logId);
  }

  /** Returns the log id in the state file of {@code directory}, or {@link LogIds#NONE}. Blocks. */
  public static long readLogId(Directory directory, DiskOwner owner) throws IOException {
    return createFile(owner).read(directory).map(StoredState::logId).orElse(LogIds.NONE);
  }

  public static StateFile<StoredState> createFile(DiskOwner owner) {
    return new StateFile<>(
            "storage.state",
            new Envelope<>(StoredState.class, LogFile.FORMAT_VERSION, owner)
                .withEarlierVersion(
                    1,
                    StorageState.Version1.class,
                    old -> new StoredState(old.upgradeState(), false, LogIds.NONE))
                .withEarlierVersion(
                    2, StorageState.class, old -> new StoredState(old, false, LogIds.NONE)))
        .withSecondCopy();
  }
}
