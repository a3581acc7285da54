package io.sealstore.log.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.storage.file.EntryLocation;
import io.sealstore.log.storage.file.EntryReader;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Slowly verifies every stored entry, so that damage is repaired before a reader needs it. */
final class LogScrubber {
  private static final int STEPS_PER_SECOND = 8;
  private static final long STEP_NANOS = SECONDS.toNanos(1) / STEPS_PER_SECOND;

  private final NodeContext context;
  private final Disk disk;
  private final LocalLog log;
  private final EntryReader reader;
  private final int bytesPerStep;
  private final Counter scrubbedBytes;
  private @Nullable EntryLocation lastLocation;

  LogScrubber(NodeContext context, Disk disk, StorageSettings settings, LocalLog log) {
    this.context = context;
    this.disk = disk;
    this.log = log;
    this.reader = new EntryReader(settings.files());
    this.bytesPerStep = Math.max(1, settings.scrubBytesPerSecond() / STEPS_PER_SECOND);
    this.scrubbedBytes =
        context.environment().getMetrics().getCounter("storage_scrubbed_bytes", "Bytes verified");
    scheduleStep(0);
  }

  private void scheduleStep(long verifiedBytes) {
    long delayNanos = STEP_NANOS * Math.max(1, verifiedBytes / bytesPerStep);
    context.environment().schedule(delayNanos, this::runStep);
  }

  private void runStep() {
    // Without a layout no segment is known to be decided, so any damage would end the incarnation.
    List<EntryLocation> locations =
        context.layouts().getLayout().isBootstrapped()
            ? log.getIndex().collectEntriesAfter(lastLocation, bytesPerStep)
            : List.of();
    if (locations.isEmpty()) {
      lastLocation = null;
      scheduleStep(0);
      return;
    }
    lastLocation = locations.getLast();
    long sizeBytes = locations.stream().mapToLong(EntryLocation::getEntrySize).sum();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> findDamage(directory, locations),
        damagedLocations -> {
          scrubbedBytes.add(sizeBytes);
          damagedLocations.forEach(log::handleDamage);
          scheduleStep(sizeBytes);
        });
  }

  private List<EntryLocation> findDamage(Directory directory, List<EntryLocation> locations)
      throws IOException {
    List<EntryLocation> damagedLocations = new ArrayList<>();
    EntryReader.Cursor cursor = reader.openCursor(directory, locations);
    for (EntryLocation location : locations) {
      if (cursor.readNextEntry() == null) {
        damagedLocations.add(location);
      }
    }
    return damagedLocations;
  }
}
