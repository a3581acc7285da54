package io.sealstore.log.storage.file;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.storage.file.ProgressFile.Progress;
import java.util.function.Supplier;

/** Keeps the {@link ProgressFile} current, and syncs it while that delays few commits. */
final class ProgressStore {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  /** In a busy log each group holds the summary of the one before, so syncs can be rare. */
  private static final int MAX_BUSY_TICK_COUNT = 10;

  private final Disk disk;
  private final ProgressFile file;
  private Supplier<Position> releasedEndSource = () -> Position.NONE;
  private Progress latestProgress = Progress.NONE;
  private Progress syncedProgress = Progress.NONE;
  private boolean hasRecentGroup;
  private boolean isSyncing;
  private int busyTickCount;

  ProgressStore(NodeContext context, Disk disk) {
    this.disk = disk;
    this.file = new ProgressFile(DiskOwner.of(context));
    context.environment().scheduleRepeatedly(TICK_NANOS, this::handleTick);
  }

  void setReleasedEndSource(Supplier<Position> source) {
    releasedEndSource = source;
  }

  Position getReleasedEnd() {
    return releasedEndSource.get();
  }

  /** Returns the step that the log queue must run once {@code summary} is true. */
  Disk.Task<Progress> prepareWrite(FileSummary summary) {
    hasRecentGroup = true;
    latestProgress = latestProgress.withSummary(summary);
    return createWriteTask();
  }

  private Disk.Task<Progress> createWriteTask() {
    Progress progress = latestProgress;
    return directory -> {
      file.write(directory, progress);
      return progress;
    };
  }

  private void handleTick() {
    latestProgress = latestProgress.withReleasedEnd(getReleasedEnd());
    boolean isDue = !hasRecentGroup || ++busyTickCount >= MAX_BUSY_TICK_COUNT;
    hasRecentGroup = false;
    if (isDue && !isSyncing && !latestProgress.equals(syncedProgress)) {
      busyTickCount = 0;
      isSyncing = true;
      // The queue runs this after the groups that the progress counts.
      disk.submit(Disk.Queue.LOG, createWriteTask(), this::syncProgress);
    }
  }

  private void syncProgress(Progress progress) {
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          file.sync(directory);
          return progress;
        },
        _ -> {
          syncedProgress = progress;
          isSyncing = false;
        });
  }
}
