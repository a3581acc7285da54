package io.sealstore.log.storage;

import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The newest list of live files that this incarnation has received. It is not stored: the readers
 * derive it from the log, and without it a node deletes nothing and does not count as repaired.
 */
final class FileList {
  private final List<Runnable> listeners = new ArrayList<>();
  private LiveFiles liveFiles = LiveFiles.NONE;
  private Set<StoredFile> fileSet = Set.of();
  private long anchorOffset;
  private long replayedOffset;
  private long deletionOffset;
  private long minReplayedOffset = 1;

  /**
   * Keeps the highest of each offset. The anchor must be durable, so that a node which has deleted
   * a file can tell a reader what has replaced it.
   */
  void updateList(
      long newAnchorOffset, LiveFiles newFiles, long newReplayedOffset, long newDeletionOffset) {
    if (newReplayedOffset < minReplayedOffset || newAnchorOffset < anchorOffset) {
      return;
    }
    boolean isChanged = newAnchorOffset > anchorOffset || replayedOffset == 0;
    replayedOffset = Math.max(replayedOffset, newReplayedOffset);
    deletionOffset = Math.max(deletionOffset, newDeletionOffset);
    if (isChanged) {
      anchorOffset = newAnchorOffset;
      liveFiles = newFiles;
      fileSet = Set.copyOf(newFiles.files());
    }
    listeners.forEach(Runnable::run);
  }

  /** Forgets the list, and accepts none that is not current through {@code offset}. */
  void discardList(long offset) {
    minReplayedOffset = offset;
    liveFiles = LiveFiles.NONE;
    fileSet = Set.of();
    anchorOffset = 0;
    replayedOffset = 0;
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  LiveFiles getLiveFiles() {
    return liveFiles;
  }

  long getAnchorOffset() {
    return anchorOffset;
  }

  /** Returns the offset through which the list is current, or 0 if there is no list. */
  long getReplayedOffset() {
    return replayedOffset;
  }

  long getDeletionOffset() {
    return deletionOffset;
  }

  boolean isLive(StoredFile file) {
    return fileSet.contains(file);
  }

  /** Returns whether {@code file} is not live, and no later entry can publish it. */
  boolean isObsolete(StoredFile file) {
    return !isLive(file) && file.uploadOffset() < liveFiles.minUploadOffset();
  }
}
