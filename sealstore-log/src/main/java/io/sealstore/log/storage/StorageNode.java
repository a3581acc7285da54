package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.MonitoredDisk;
import io.sealstore.log.storage.file.LocalFiles;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import java.util.function.Function;
import java.util.function.LongSupplier;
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
    // A reader would wait for the timeout of an unanswered read, because slow disks need a long
    // one.
    context
        .environment()
        .addMessageHandler(
            ReadFile.class,
            (sender, read) -> {
              if (!context.health().isStorageReady) {
                sender.send(new FileData(read.requestId(), new byte[0]));
              }
            });
    LocalLog.open(
        context,
        disk,
        settings.files(),
        log -> {
          HistoryCheck.watchLayouts(context, log);
          context
              .layouts()
              .addListener(layout -> {
                // The seal of the bootstrap was stored before the log had an id.
                if (layout.epoch() == 1) {
                  log.rewriteState();
                }
              });
          var releases = new ReleaseTracker(context, /* isContinuous= */ false);
          HistoryCheck.storeWitnesses(context.environment(), log, releases);
          var cache = new EntryCache(settings.cacheBytes());
          var writes = new WriteHandler(context, settings, log, cache, publisher, isDecodable);
          new SealHandler(context.environment(), settings, log, releases);
          var scrubber = new LogScrubber(context, disk, settings, log);
          var list = new FileList();
          FileRepairer fileRepairer =
              startFileService(context, settings, log, list, scrubber, writes::getReceivedBytes);
          new TrimHandler(context, log, releases, list, fileRepairer);
          var repairer =
              new LogRepairer(
                  context,
                  settings,
                  log,
                  releases,
                  scrubber,
                  fileRepairer,
                  writes::getReceivedBytes);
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
          context.health().isStorageDiskSlowButWorking = disk::isSlowButWorking;
          probeWhileSlowSpare(context, disk);
        });
  }

  /** Uploads and repair have a downloader each, so that neither waits for the other. */
  private static FileRepairer startFileService(
      NodeContext context,
      StorageSettings settings,
      LocalLog log,
      FileList list,
      LogScrubber scrubber,
      LongSupplier appendedBytes) {
    Environment environment = context.environment();
    Function<Counter, FileDownloader> createDownloader =
        counter -> new FileDownloader(environment, settings, log, list, appendedBytes, counter);
    Counter uploadedBytes =
        environment
            .getMetrics()
            .getCounter("storage_uploaded_file_bytes", "Bytes of files from readers");
    Counter repairedBytes =
        environment
            .getMetrics()
            .getCounter("storage_repaired_file_bytes", "Bytes of files from other storage nodes");
    LocalFiles files = log.getFiles();
    new FileCleaner(context, files, list);
    var uploads =
        new UploadHandler(context, files, list, scrubber, createDownloader.apply(uploadedBytes));
    new FileReadHandler(context, settings, files, list, scrubber, uploads);
    return new FileRepairer(context, files, list, createDownloader.apply(repairedBytes));
  }

  /** Only completed writes show that a disk has recovered, and a spare receives no entries. */
  private static void probeWhileSlowSpare(NodeContext context, MonitoredDisk disk) {
    Runnable repeat =
        () ->
            context
                .environment()
                .schedule(Timing.SETTLING_TIME_NANOS, () -> probeWhileSlowSpare(context, disk));
    if (disk.isSlow()
        && context.layouts().getLayout().findStripeIndex(context.environment().getSelf()) < 0) {
      disk.probeLatency(repeat);
    } else {
      repeat.run();
    }
  }
}
