package io.sealstore.tools.backup;

import io.sealstore.protocol.log.SharedHistory.LostRange;
import io.sealstore.tools.backup.BackupManifest.LogSegment;
import io.sealstore.tools.backup.BackupSeries.Generation;
import io.sealstore.tools.backup.EntryFileReader.Frame;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A position, and the newest generation that can restore it.
 *
 * @param laterGenerations those that end after the position, oldest first
 * @param highestPosition the last position of all generations
 * @param lastTime the time of that position, or null if the backup has no times
 */
public record RestorePoint(
    Generation generation,
    long position,
    List<Generation> laterGenerations,
    long highestPosition,
    @Nullable Instant lastTime) {
  public static RestorePoint findLatest(List<Generation> generations) {
    return findPosition(generations, generations.getLast().manifest().getLastPosition());
  }

  public static RestorePoint findPosition(List<Generation> generations, long position) {
    Generation generation =
        findGeneration(
            generations, range -> range.containsPosition(position), "position=" + position);
    for (LostRange range : generation.manifest().lostRanges()) {
      if (range.containsPosition(position)) {
        throw new IllegalArgumentException(
            "position=%d was lost in a forced failover; the last one before it is position=%d"
                .formatted(position, range.getFirstPosition() - 1));
      }
    }
    BackupManifest last = generations.getLast().manifest();
    return new RestorePoint(
        generation,
        position,
        generations.stream()
            .filter(later -> later.manifest().getLastPosition() > position)
            .toList(),
        last.getLastPosition(),
        last.lastTimeMillis() == 0 ? null : Instant.ofEpochMilli(last.lastTimeMillis()));
  }

  /** Returns the point before the first commit whose time is after {@code time}. */
  public static RestorePoint findTime(List<Generation> generations, Instant time)
      throws IOException {
    int timeIndex =
        generations.indexOf(
            findGeneration(generations, range -> range.containsTime(time), "time=" + time));
    var search = new TimeSearch(time.toEpochMilli());
    for (int index = 0; index < generations.size(); index++) {
      BackupManifest manifest = generations.get(index).manifest();
      // An earlier generation matters only if the clocks have passed the time in it too.
      if (index < timeIndex
          && !search.hasCut()
          && manifest.summary().highestTimeMillis() <= time.toEpochMilli()) {
        continue;
      }
      try {
        addBatches(generations.get(index), search);
      } catch (IOException e) {
        // Damage that the restore would not read must not prevent it.
        if (index < timeIndex) {
          continue;
        }
        if (!search.hasCut()) {
          throw e;
        }
      }
      search.addGenerationEnd(manifest.getLastOffset(), manifest.lastTimeMillis());
    }
    return findPosition(generations, search.finishSearch());
  }

  private static Generation findGeneration(
      List<Generation> generations, Predicate<BackupRange> condition, String target) {
    List<Generation> candidates =
        generations.reversed().stream()
            .filter(generation -> condition.test(generation.manifest().getRange()))
            .toList();
    if (!candidates.isEmpty()
        && candidates.stream().allMatch(generation -> generation.manifest().endsInRestore())) {
      throw new IllegalArgumentException(
          "%s is within an incomplete restore; the backup has %s"
              .formatted(target, BackupSeries.mergeRanges(generations)));
    }
    // If all candidates are truncated, the replay of the newest names the file.
    return candidates.stream()
        .filter(generation -> !generation.manifest().endsInRestore())
        .min(Comparator.comparing(generation -> generation.findFileSizeFailure().isPresent()))
        .orElseThrow(() ->
            new IllegalArgumentException(
                target
                    + " is outside the backup, which has "
                    + BackupSeries.mergeRanges(generations)));
  }

  private static void addBatches(Generation generation, TimeSearch search) throws IOException {
    BackupManifest manifest = generation.manifest();
    for (int index = 0; index < manifest.segments().size(); index++) {
      LogSegment segment = manifest.segments().get(index);
      try (var file =
          new EntryFileReader(
              generation.directory().getLogFile(index), manifest.backupId(), segment.sizeBytes())) {
        for (Frame frame = file.readNextFrame(); frame != null; frame = file.readNextFrame()) {
          search.addBatch(frame.offset(), file.readEntry(frame));
        }
      }
    }
  }
}
