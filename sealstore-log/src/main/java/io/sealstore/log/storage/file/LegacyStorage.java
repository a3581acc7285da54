package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.log.Layout;
import java.io.IOException;

/** Recognizes storage files from the versions that stored no log id. */
public final class LegacyStorage {
  private static final int LAST_LEGACY_VERSION = 2;

  private LegacyStorage() {}

  /**
   * Returns whether such a version has stored a seal or a trim in {@code directory}. Blocks.
   *
   * @throws io.sealstore.log.disk.IncompatibleDiskException if the state has another owner
   */
  public static boolean holdsLog(Directory directory, DiskOwner owner) throws IOException {
    StateFile<StoredState> file = StoredState.createFile(owner);
    StorageState state = file.read(directory).map(StoredState::state).orElse(StorageState.EMPTY);
    return (state.sealedEpoch() >= 0 || state.trimOffset() > Layout.FIRST_OFFSET)
        && file.readVersion(directory) <= LAST_LEGACY_VERSION;
  }
}
