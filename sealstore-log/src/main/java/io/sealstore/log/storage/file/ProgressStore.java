package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.protocol.runtime.DetectionTiming;
import java.util.function.Supplier;

/**
 * Adds the released end to the {@link ProgressFile}, and with it a second copy of the newest
 * summary, while that delays few commits.
 */
final class ProgressStore {
  /** In a busy log each group holds the summary of the one before, so copies can be rare. */
  private static final int MAX_BUSY_TICK_COUNT = 10;

  private final Disk disk;
  private final ProgressFile file;
  private Supplier<Position> releasedEndSource = () -> Position.NONE;
  private Position writtenReleasedEnd = Position.NONE;
  private boolean hasUncopiedSummary;
  private boolean hasRecentGroup;
  private boolean isSyncing;
  private int busyTickCount;

  ProgressStore(NodeContext context, Disk disk) {
    this.disk = disk;
    this.file = new ProgressFile(DiskOwner.of(context));
    context
        .environment()
        .scheduleRepeatedly(DetectionTiming.HEARTBEAT_INTERVAL_NANOS, this::handleTick);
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

  /** Called after a group, whose summary the log queue has written to one of the files. */
  void recordGroup() {
    hasRecentGroup = true;
    hasUncopiedSummary = true;
  }

  void replaceMissingFiles(Runnable onDurable) {
    disk.submit(
        Disk.Queue.LOG,
        directory -> {
          file.replaceMissingFiles(directory);
          return file;
        },
        _ -> onDurable.run());
  }

  private void handleTick() {
    Position releasedEnd = getReleasedEnd();
    boolean isDue = !hasRecentGroup || ++busyTickCount >= MAX_BUSY_TICK_COUNT;
    hasRecentGroup = false;
    if (isDue && !isSyncing && (hasUncopiedSummary || !releasedEnd.equals(writtenReleasedEnd))) {
      busyTickCount = 0;
      hasUncopiedSummary = false;
      writtenReleasedEnd = releasedEnd;
      isSyncing = true;
      disk.submit(
          Disk.Queue.LOG,
          directory -> {
            file.writeReleasedEnd(directory, releasedEnd);
            return releasedEnd;
          },
          _ -> isSyncing = false);
    }
  }
}
