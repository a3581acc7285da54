package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.storage.file.FileScan.TailPolicy;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Knows the records that this disk has failed to read, and reads them again until they are repaired
 * or trimmed. The error may be transient and affect every replica, so that no repair is possible.
 * Nothing here is durable: each start finds the records that are still damaged by their summaries.
 */
final class ReadRetry {
  private static final Backoff BACKOFF =
      new Backoff(Timing.RETRY_INTERVAL_NANOS, Timing.SETTLING_TIME_NANOS);

  private static final int MAX_BATCH_ENTRY_COUNT = 256;

  private final NodeContext context;
  private final Disk disk;
  private final EntryIndex index;
  private final EntryReader reader;

  /** The files in which the start has missed records. */
  private final List<FileDamage> damagedFiles;

  /** The entries that have been dropped since the start. */
  private final Queue<EntryLocation> droppedEntries = new ArrayDeque<>();

  private int failureCount;
  private boolean isScheduled;

  ReadRetry(
      NodeContext context,
      Disk disk,
      FileSettings settings,
      EntryIndex index,
      List<FileDamage> damagedFiles) {
    this.context = context;
    this.disk = disk;
    this.index = index;
    this.reader = new EntryReader(settings);
    this.damagedFiles = new ArrayList<>(damagedFiles);
    scheduleRetry(BACKOFF.initialNanos());
  }

  /** Returns a position that no entry exceeds which the start has missed. */
  Position getLostEntryBound() {
    return damagedFiles.stream()
        .map(FileDamage::lostEntryBound)
        .reduce(Position.NONE, Position::selectHigher);
  }

  /** Returns whether the start may have missed an untrimmed marker of {@code epoch}. */
  boolean mayLackMarker(long epoch) {
    return damagedFiles.stream()
        .map(FileDamage::lostMarkerBound)
        .anyMatch(bound -> bound.offset() >= index.getTrimOffset() && bound.epoch() >= epoch);
  }

  void addDroppedEntry(EntryLocation location) {
    droppedEntries.add(location);
    scheduleRetry(BACKOFF.initialNanos());
  }

  private void scheduleRetry(long delayNanos) {
    if (!isScheduled && !(droppedEntries.isEmpty() && listRetriedFiles().isEmpty())) {
      isScheduled = true;
      context.environment().schedule(delayNanos, this::startRetry);
    }
  }

  /** A checksum failure does not end, and a repaired member needs nothing of a decided segment. */
  private List<FileDamage> listRetriedFiles() {
    return damagedFiles.stream()
        .filter(damage -> damage.hasReadError() && context.health().repairedEpoch == 0)
        .filter(damage -> damage.summary().highestOffset() >= index.getTrimOffset())
        .toList();
  }

  /** Uses the queue that deletes and recycles files, so an untrimmed file outlasts its read. */
  private void startRetry() {
    for (FileDamage damage : listRetriedFiles()) {
      disk.submit(
          Disk.Queue.BACKGROUND,
          directory ->
              FileScan.scanFile(
                  new BlockReader(directory),
                  DiskOwner.of(context),
                  damage.summary(),
                  TailPolicy.IGNORE),
          scan -> {
            scan.getIndex().copyTo(index);
            damagedFiles.remove(damage);
            scan.findDamage().ifPresent(damagedFiles::add);
          });
    }
    droppedEntries.removeIf(entry ->
        entry.offset() < index.getTrimOffset() || !index.lacksEntry(entry.epoch(), entry.offset()));
    List<EntryLocation> batch = new ArrayList<>();
    while (!droppedEntries.isEmpty() && batch.size() < MAX_BATCH_ENTRY_COUNT) {
      batch.add(droppedEntries.remove());
    }
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> reader.findDamagedEntries(directory, batch),
        damagedEntries -> finishRetry(batch, damagedEntries));
  }

  private void finishRetry(List<EntryLocation> batch, List<EntryLocation> damagedEntries) {
    droppedEntries.addAll(damagedEntries);
    batch.removeAll(damagedEntries);
    batch.forEach(
        entry -> index.addRecord(entry.epoch(), entry.offset(), entry.file(), entry.extent()));
    isScheduled = false;
    failureCount = batch.isEmpty() ? failureCount + 1 : 0;
    scheduleRetry(batch.isEmpty() ? BACKOFF.getDelayNanos(failureCount) : 0);
  }
}
