package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.message.LayoutMessage.DiskReserve;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;

/**
 * An upper bound of this node's part of the next checkpoints: the last reported size, plus every
 * entry since if reports have stopped. It is kept on disk, because after a restart of all nodes
 * commits arrive long before a reader knows the size.
 */
public final class CheckpointReserve {
  private static final int FORMAT_VERSION = 2;

  /** The file is rewritten when the size has changed by this part. */
  private static final int SAVE_DIVISOR = 32;

  /** The file of format version 1. */
  public record Version1(long checkpointBytes, int shareCount) {}

  private final Environment environment;
  private final Disk disk;
  private final StateFile<DiskReserve> file;
  private DiskReserve saved = new DiskReserve(0);
  private boolean isSaving;
  private long reportedBytes;

  private long bytesSinceReport;

  /** The recent growth of the reported size, extrapolated to the next report. */
  private long trendBytes;

  private long reportExpiryNanos;

  CheckpointReserve(NodeContext context, Disk disk) {
    this.environment = context.environment();
    this.reportExpiryNanos = environment.getNanoTime();
    this.disk = disk;
    this.file =
        new StateFile<>(
            "storage.budget",
            new Envelope<>(DiskReserve.class, FORMAT_VERSION, DiskOwner.of(context))
                .withEarlierVersion(
                    1, Version1.class, old -> new DiskReserve(old.checkpointBytes())));
    environment.addMessageHandler(DiskReserve.class, (_, report) -> handleReport(report));
  }

  void start(Runnable onLoaded) {
    disk.submit(
        Disk.Queue.BACKGROUND,
        file::readIfReadable,
        stored -> {
          saved = stored.orElse(saved);
          reportedBytes = Math.max(reportedBytes, saved.checkpointBytes());

          onLoaded.run();
        });
  }

  long getCheckpointBytes() {
    boolean isCurrent = environment.getNanoTime() - reportExpiryNanos < 0;
    return reportedBytes + (isCurrent ? trendBytes : Math.max(trendBytes, bytesSinceReport));
  }

  void recordAppend(long sizeBytes) {
    bytesSinceReport += sizeBytes;
  }

  void saveIfChanged() {
    var current = new DiskReserve(getCheckpointBytes());
    long changeBytes = Math.abs(current.checkpointBytes() - saved.checkpointBytes());
    if (isSaving || changeBytes <= saved.checkpointBytes() / SAVE_DIVISOR) {
      return;
    }
    isSaving = true;
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          file.write(directory, current);
          return current;
        },
        written -> {
          saved = written;
          isSaving = false;
        });
  }

  private void handleReport(DiskReserve report) {
    reportExpiryNanos = environment.getNanoTime() + DetectionTiming.REPORT_EXPIRY_NANOS;
    trendBytes = 2 * Math.clamp(report.checkpointBytes() - reportedBytes, 0, bytesSinceReport);
    reportedBytes = report.checkpointBytes();
    bytesSinceReport = 0;
  }
}
