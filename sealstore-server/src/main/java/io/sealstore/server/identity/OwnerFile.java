package io.sealstore.server.identity;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import io.sealstore.log.disk.UnreadableFileException;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.EntryFingerprints;
import io.sealstore.log.storage.file.StoredState;
import io.sealstore.protocol.log.LogIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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
   * @param logId {@link LogIds#NONE} if it holds nothing of any log, and {@link LogIds#LEGACY} if
   *     it may hold one but names none
   * @param copyCount the number of intact copies that state {@code logId}
   */
  public record Reading(long logId, int copyCount) {}

  private final DiskOwner owner;
  private final List<StateFile<Contents>> copies;

  public OwnerFile(DiskOwner owner) {
    this.owner = owner;
    this.copies =
        Stream.of("owner", "owner.copy")
            .map(name -> new StateFile<>(name, Contents.class, FORMAT_VERSION, owner))
            .toList();
  }

  /** The mark of an empty directory has one copy, so that the first id replaces it atomically. */
  static int getCopyCount(long logId) {
    return logId == LogIds.NONE ? 1 : 2;
  }

  /**
   * Returns the log of {@code directory}. Unless a copy names one, it reads the files of both
   * roles, whichever this node has.
   *
   * @throws io.sealstore.log.disk.IncompatibleDiskException if a file has another owner
   * @throws UnreadableFileException if it needs the state of a role, and cannot read it
   */
  public Reading read(Directory directory) throws IOException {
    List<Long> copyLogIds = new ArrayList<>();
    for (StateFile<Contents> copy : copies) {
      copy.readIfReadable(directory).ifPresent(contents -> copyLogIds.add(contents.logId()));
    }
    long logId =
        copyLogIds.stream().filter(id -> id != LogIds.NONE).findFirst().orElse(LogIds.NONE);
    if (logId == LogIds.NONE) {
      logId = readLogIdOfRoles(directory, /* isMarkedEmpty= */ !copyLogIds.isEmpty());
    }
    return new Reading(logId, Collections.frequency(copyLogIds, logId));
  }

  /**
   * Returns false if the file system or a quota is full even without the reserve files.
   *
   * @param logId {@link LogIds#NONE} marks the directory as empty, so that later damage cannot make
   *     it pass for a log.
   */
  public boolean tryWrite(Directory directory, long logId) throws IOException {
    for (StateFile<Contents> copy : copies.subList(0, getCopyCount(logId))) {
      if (!copy.tryWrite(directory, new Contents(logId))) {
        return false;
      }
    }
    return true;
  }

  /** A directory that still has entries is left without an id, and so is refused. */
  void replaceLogId(Directory directory, long logId) throws IOException {
    for (StateFile<Contents> copy : copies) {
      copy.delete(directory);
    }
    if (read(directory).logId() == LogIds.NONE) {
      var _ = tryWrite(directory, logId);
    }
  }

  /** What is unreadable can be of a former log and become readable, unless the mark excludes it. */
  private long readLogIdOfRoles(Directory directory, boolean isMarkedEmpty) throws IOException {
    long layoutLogId =
        readState(AcceptorState.createFile(owner), directory, isMarkedEmpty)
            .map(state -> state.layout().logId())
            .orElse(LogIds.NONE);
    Optional<StoredState> storage =
        readState(StoredState.createFile(owner), directory, isMarkedEmpty);
    long storageLogId = storage.map(StoredState::logId).orElse(LogIds.NONE);
    if (storageLogId != LogIds.NONE && layoutLogId != LogIds.LEGACY) {
      return storageLogId;
    }
    if (layoutLogId != LogIds.NONE) {
      return layoutLogId;
    }
    if (storage.filter(StoredState::holdsLog).isPresent()) {
      return LogIds.LEGACY;
    }
    EntryFingerprints entries = EntryFingerprints.readDirectory(directory, owner);
    if (entries.logId() != LogIds.NONE) {
      return entries.logId();
    }
    boolean mayHoldEntries =
        entries.highestEpoch() > 0 || (entries.hasReadError() && !isMarkedEmpty);
    return mayHoldEntries ? LogIds.LEGACY : LogIds.NONE;
  }

  private static <T extends Record> Optional<T> readState(
      StateFile<T> file, Directory directory, boolean isMarkedEmpty) throws IOException {
    return isMarkedEmpty ? file.readIfReadable(directory) : file.read(directory);
  }
}
