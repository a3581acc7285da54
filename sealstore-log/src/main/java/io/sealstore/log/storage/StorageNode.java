package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.MonitoredDisk;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.protocol.runtime.Timing;
import java.util.function.Predicate;

/**
 * The storage role. Until its disk is open it handles only subscriptions; any other message is
 * lost, and its sender retries.
 */
public final class StorageNode {
  public StorageNode(NodeContext context, Disk unmonitoredDisk, StorageSettings settings) {
    this(context, unmonitoredDisk, settings, _ -> true);
  }

  /**
   * A well-formed entry that fails {@code isDecodable} is refused, so its offset becomes a no-op.
   */
  public StorageNode(
      NodeContext context,
      Disk unmonitoredDisk,
      StorageSettings settings,
      Predicate<byte[]> isDecodable) {
    var disk = new MonitoredDisk(context.environment(), unmonitoredDisk);
    var publisher = new EntryPublisher(context.environment(), settings);
    LocalLog.open(
        context,
        disk,
        settings.files(),
        log -> {
          HistoryCheck.watchLayouts(context, log.getDurableState().releasedEnd());
          context
              .layouts()
              .addListener(layout -> {
                // The seal of the bootstrap was stored before the log had an id.
                if (layout.epoch() == 1) {
                  log.rewriteState();
                }
              });
          var releases = new ReleaseTracker(context, /* isContinuous= */ false);
          var cache = new EntryCache(settings.cacheBytes());
          var writes = new WriteHandler(context, settings, log, cache, publisher, isDecodable);
          new SealHandler(context.environment(), settings, log, releases);
          new TrimHandler(context, log, releases);
          var scrubber = new LogScrubber(context, disk, settings, log);
          var repairer =
              new LogRepairer(context, settings, log, releases, scrubber, writes::getReceivedBytes);
          new ReadHandler(
              context.environment(),
              disk,
              settings,
              log,
              cache,
              writes::getReceivedBytes,
              repairer::recordReadMiss);
          context.health().isStorageReady = true;
          context.health().isStorageDiskStalled = disk::isStalled;
          context.health().isStorageDiskSlow = disk::isSlow;
          context.health().isStorageDiskBusy = disk::isBusy;
          context
              .environment()
              .scheduleRepeatedly(
                  Timing.SETTLING_TIME_NANOS, () -> probeSlowSpare(context, disk, log));
        });
  }

  /** Only completed writes show that a disk has recovered, and a spare receives no entries. */
  private static void probeSlowSpare(NodeContext context, MonitoredDisk disk, LocalLog log) {
    if (disk.isSlow()
        && context.layouts().getLayout().findStripeIndex(context.environment().getSelf()) < 0) {
      log.rewriteState();
    }
  }
}
