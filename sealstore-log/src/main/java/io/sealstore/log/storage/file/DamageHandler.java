package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops an entry that failed its checksum (rule 6), or ends the incarnation (rule 3). */
final class DamageHandler {
  private static final Logger LOG = LoggerFactory.getLogger(DamageHandler.class);

  private final NodeContext context;
  private final Disk disk;
  private final EntryIndex index;
  private final ReadRetry readRetry;
  private final List<LongConsumer> listeners = new ArrayList<>();
  private final Counter damageCount;
  private @Nullable LogFile lastDamagedFile;
  private boolean isEndingIncarnation;

  DamageHandler(NodeContext context, Disk disk, EntryIndex index, ReadRetry readRetry) {
    this.context = context;
    this.disk = disk;
    this.index = index;
    this.readRetry = readRetry;
    this.damageCount =
        context
            .environment()
            .getMetrics()
            .getCounter("storage_damaged_entries", "Stored entries that failed their checksum");
  }

  void addListener(LongConsumer listener) {
    listeners.add(listener);
  }

  void handleDamage(EntryLocation location) {
    if (isEndingIncarnation
        || !location.equals(index.findEntry(location.epoch(), location.offset()))) {
      return; // It was trimmed or dropped during the read.
    }
    damageCount.increment();
    // This node's own seal is not enough: until a layout holds the segment, a controller may take
    // the absence of the entry on a named incarnation as proof that it was never acknowledged.
    if (location.epoch() >= context.layouts().getLayout().epoch()) {
      endIncarnation(location);
      return;
    }
    if (!location.file().equals(lastDamagedFile)) {
      lastDamagedFile = location.file();
      LOG.warn(
          "{}; damaged entries of this file are dropped and repaired", describeDamage(location));
      disk.submit(Disk.Queue.BACKGROUND, directory -> forceScan(directory, location), _ -> {});
    }
    index.removeEntry(location.epoch(), location.offset());
    readRetry.addDroppedEntry(location);
    listeners.forEach(listener -> listener.accept(location.offset()));
  }

  private void endIncarnation(EntryLocation location) {
    isEndingIncarnation = true;
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> forceScan(directory, location),
        _ -> {
          throw new DamagedEntryException(
              describeDamage(location) + " before its segment was decided");
        });
  }

  /**
   * Makes the next start-up scan the file, or it would list the damaged entry again. A truncated
   * file is scanned anyway, and its index file is the evidence of the truncation.
   */
  private static EntryLocation forceScan(Directory directory, EntryLocation location)
      throws IOException {
    try (DiskFile handle = directory.openFile(location.file().getName())) {
      if (handle.getSize() >= location.getEndPosition()) {
        directory.deleteFile(location.file().getIndexName());
        directory.sync();
      }
    }
    return location;
  }

  private static String describeDamage(EntryLocation location) {
    return "The entry of epoch=%d offset=%d in file=%s at position=%d failed its checksum"
        .formatted(
            location.epoch(), location.offset(), location.file().getName(), location.getPosition());
  }
}
