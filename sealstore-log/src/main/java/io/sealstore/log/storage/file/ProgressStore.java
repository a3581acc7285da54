package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.protocol.runtime.Timing;
import java.util.function.Supplier;

/** Keeps the {@link ProgressFile} current, and syncs it while that delays few commits. */
final class ProgressStore {
  /** In a busy log each group holds the summary of the one before, so syncs can be rare. */
  private static final int MAX_BUSY_TICK_COUNT = 10;

  private final Disk disk;
  private final ProgressFile file;
  private Supplier<Position> releasedEndSource = () -> Position.NONE;
  private Position writtenReleasedEnd = Position.NONE;
  private boolean hasUnsyncedGroup;
  private boolean hasRecentGroup;
  private boolean isSyncing;
  private int busyTickCount;

  ProgressStore(NodeContext context, Disk disk) {
    this.disk = disk;
    this.file = new ProgressFile(DiskOwner.of(context));
    context.environment().scheduleRepeatedly(Timing.HEARTBEAT_INTERVAL_NANOS, this::handleTick);
  }

  void setReleasedEndSource(Supplier<Position> source) {
    releasedEndSource = source;
  }

  Position getReleasedEnd() {
    return releasedEndSource.get();
  }

  ProgressFile getFile() {
    return file;
  }

  /** Called after a group, whose summary the log queue has written to the file. */
  void recordGroup() {
    hasRecentGroup = true;
    hasUnsyncedGroup = true;
  }

  private void handleTick() {
    Position releasedEnd = getReleasedEnd();
    boolean isDue = !hasRecentGroup || ++busyTickCount >= MAX_BUSY_TICK_COUNT;
    hasRecentGroup = false;
    if (isDue && !isSyncing && (hasUnsyncedGroup || !releasedEnd.equals(writtenReleasedEnd))) {
      busyTickCount = 0;
      hasUnsyncedGroup = false;
      writtenReleasedEnd = releasedEnd;
      isSyncing = true;
      disk.submit(
          Disk.Queue.LOG,
          directory -> {
            file.writeReleasedEnd(directory, releasedEnd);
            return releasedEnd;
          },
          _ -> syncFile());
    }
  }

  private void syncFile() {
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          file.sync(directory);
          return file;
        },
        _ -> isSyncing = false);
  }
}
