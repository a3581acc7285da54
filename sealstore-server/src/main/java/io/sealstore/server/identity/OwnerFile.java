package io.sealstore.server.identity;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.ReserveFile;
import io.sealstore.log.disk.StateFile;
import io.sealstore.log.disk.StateFile.UnreadableFileException;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.LegacyStorage;
import io.sealstore.log.storage.file.StoredState;
import io.sealstore.protocol.log.LogIds;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says to which cluster, node and log a data directory belongs. It has two copies, so that damage
 * does not let the directory join another log. The methods block, so they run in disk tasks.
 */
public final class OwnerFile {
  private static final int FORMAT_VERSION = 1;

  /** The envelope adds the cluster id and the node id. */
  public record Contents(long logId) {}

  /**
   * What a directory says about its log.
   *
   * @param copyCount the number of intact copies that state {@code logId}
   * @param unownedContents null unless the directory needs a {@link DirectoryAdmission}
   */
  record Reading(long logId, int copyCount, @Nullable UnownedContents unownedContents) {}

  private final DiskOwner owner;
  private final List<StateFile<Contents>> copies;

  OwnerFile(DiskOwner owner) {
    this.owner = owner;
    this.copies =
        Stream.of("owner", "owner.copy")
            .map(name -> new StateFile<>(name, Contents.class, FORMAT_VERSION, owner))
            .toList();
  }

  int getCopyCount() {
    return copies.size();
  }

  /**
   * Returns the log of {@code directory}. Without an intact copy it reads the state of both roles,
   * whichever this node has.
   *
   * @throws io.sealstore.log.disk.IncompatibleDiskException if a file has another owner
   * @throws UnreadableFileException if it needs the layout file, and cannot read it
   */
  Reading read(Directory directory) throws IOException {
    long logId = LogIds.NONE;
    int copyCount = 0;
    for (StateFile<Contents> copy : copies) {
      long copyLogId = copy.readIfReadable(directory).map(Contents::logId).orElse(LogIds.NONE);
      if (copyLogId != LogIds.NONE && !LogIds.areConflicting(copyLogId, logId)) {
        logId = copyLogId;
        copyCount++;
      }
    }
    if (copyCount > 0) {
      return new Reading(logId, copyCount, null);
    }
    logId =
        AcceptorState.createFile(owner)
            .read(directory)
            .map(state -> state.layout().logId())
            .orElse(LogIds.NONE);
    try {
      long storageLogId =
          LegacyStorage.holdsLog(directory, owner)
              ? LogIds.LEGACY
              : StoredState.readLogId(directory, owner);
      logId = storageLogId == LogIds.NONE ? logId : storageLogId;
    } catch (UnreadableFileException e) {
      return new Reading(logId, 0, UnownedContents.read(directory, owner, e));
    }
    if (logId != LogIds.NONE && logId != LogIds.LEGACY) {
      return new Reading(logId, 0, null);
    }
    var contents = UnownedContents.read(directory, owner, /* storageStateError= */ null);
    // A replica of epoch 1, or without its state, has only its entries to show that it holds a log.
    boolean mayHoldLog =
        contents.holdsLog()
            || (contents.storage().hasReadError()
                && (logId == LogIds.LEGACY || !contents.storage().hasState()));
    return new Reading(logId, 0, mayHoldLog ? contents : null);
  }

  /**
   * Returns false, and writes nothing, if the file system or a quota is full even without the
   * reserve files.
   */
  boolean tryWrite(Directory directory, long logId) throws IOException {
    long requiredBytes = (long) copies.size() * Directory.BLOCK_BYTES;
    if (directory.measureFreeBytes(requiredBytes) < requiredBytes) {
      ReserveFile.releaseAll(directory);
    }
    if (directory.measureFreeBytes(requiredBytes) < requiredBytes) {
      return false;
    }
    for (StateFile<Contents> copy : copies) {
      copy.write(directory, new Contents(logId));
    }
    return true;
  }

  /** A directory that still has entries is left without an id, and so needs an admission. */
  void replaceLogId(Directory directory, long logId) throws IOException {
    for (StateFile<Contents> copy : copies) {
      copy.delete(directory);
    }
    if (!UnownedContents.read(directory, owner, /* storageStateError= */ null).holdsLog()) {
      var _ = tryWrite(directory, logId);
    }
  }
}
