package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile.UnreadableFileException;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Segment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * What the storage files of a directory hold, read without a change, to find out to which log they
 * belong. The methods that take the directory block, so they run in disk tasks.
 */
public final class UnopenedStorage {
  private static final int MAX_SAMPLE_COUNT = 16;

  private final DiskOwner owner;
  private final StoredState stored;
  private final boolean hasState;
  private final @Nullable UnreadableFileException stateError;

  /** Includes trimmed entries, because the trim offset may be that of another log. */
  private final EntryIndex index = new EntryIndex(/* stripeCount= */ 1);

  private final AtomicBoolean hasReadError = new AtomicBoolean();

  /** With a {@code stateError}, the state file is not read again, and the state is empty. */
  public UnopenedStorage(
      Directory directory, DiskOwner owner, @Nullable UnreadableFileException stateError)
      throws IOException {
    this.owner = owner;
    this.stateError = stateError;
    Optional<StoredState> state =
        stateError == null ? StoredState.createFile(owner).read(directory) : Optional.empty();
    this.hasState = state.isPresent();
    this.stored = state.orElse(StoredState.of(StorageState.EMPTY, LogIds.NONE));
    Directory observed = observeReads(directory);
    List<String> names = directory.listFiles();
    for (LogFile file : names.stream().flatMap(name -> LogFile.parseName(name).stream()).toList()) {
      Optional<FileIndex> storedIndex =
          names.contains(file.getIndexName())
              ? FileIndex.read(observed, file, owner)
              : Optional.empty();
      if (storedIndex.isPresent()) {
        storedIndex.get().copyTo(index);
      } else {
        FileScan.scanFile(observed, FileSummary.createEmpty(file), FileScan.TailPolicy.KEEP)
            .getIndex()
            .copyTo(index);
      }
    }
  }

  /**
   * Returns whether a failed read may have hidden entries or the state, which a later start could
   * find.
   */
  public boolean hasReadError() {
    return stateError != null || hasReadError.get();
  }

  public @Nullable UnreadableFileException getStateError() {
    return stateError;
  }

  private Directory observeReads(Directory directory) {
    return new ObservedDirectory(directory, () -> hasReadError.set(true));
  }

  /** Returns false if the state file is missing, damaged or unreadable. */
  public boolean hasState() {
    return hasState;
  }

  public StorageState getState() {
    return stored.state();
  }

  /** Returns the highest epoch of a seal or a record, or 0. */
  public long getHighestEpoch() {
    return Math.max(getState().sealedEpoch(), index.getHighestEpoch());
  }

  /**
   * Returns the last entries before {@code end} that the log of {@code layout} could take for its
   * own, all of one epoch.
   */
  public List<EntryLocation> selectSamples(Layout layout, @Nullable EntryLocation end) {
    return index.collectLastEntries(
        MAX_SAMPLE_COUNT,
        end,
        location -> {
          Segment segment = layout.findSegment(location.offset());
          return location.epoch() >= layout.epoch()
              || (segment != null
                  && segment.epoch() == location.epoch()
                  && !segment.isNoOp(location.offset()));
        });
  }

  /** Returns the intact ones of the entries at {@code locations}, by offset. */
  public Map<Long, byte[]> readEntries(Directory directory, List<EntryLocation> locations)
      throws IOException {
    EntryReader.Cursor cursor =
        new EntryReader(FileSettings.DEFAULT).openCursor(observeReads(directory), locations);
    Map<Long, byte[]> entries = new TreeMap<>();
    for (EntryLocation location : locations) {
      byte[] entry = cursor.readNextEntry();
      if (entry != null) {
        entries.put(location.offset(), entry);
      }
    }
    return entries;
  }

  /** Removes the trim offset and the anchor, which every other storage node would adopt. */
  public void discardTrim(Directory directory) throws IOException {
    StorageState state = getState();
    if (state.trimOffset() > Layout.FIRST_OFFSET || state.anchorOffset() > 0) {
      StoredState.createFile(owner)
          .write(
              directory,
              new StoredState(state.withoutTrim(), stored.hasSyncedProgress(), stored.logId()));
    }
  }
}
