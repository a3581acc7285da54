package io.sealstore.tools.backup;

import io.sealstore.tools.backup.BackupSeries.Generation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Decides which generations are obsolete. A deletion is irreversible, so the cluster's clocks and
 * this host's must both show that the retention has passed.
 *
 * @param clusterTimeMillis the oldest commit time that must stay restorable
 * @param hostTime a generation that was written after this time stays
 */
record Retention(long clusterTimeMillis, Instant hostTime) {
  /** Reads the wall clock only once, so a later jump of it deletes nothing. */
  static final class HostClock {
    private final Instant startTime = Instant.now();
    private final long startNanos = System.nanoTime();

    Retention createRetention(long clusterTimeMillis, Duration duration) {
      return new Retention(
          clusterTimeMillis - duration.toMillis(),
          startTime.plusNanos(System.nanoTime() - startNanos).minus(duration));
    }
  }

  /**
   * Returns how many of {@code directories}, oldest first, are obsolete. A generation whose times
   * are ahead becomes obsolete together with a later one.
   */
  int countObsoleteGenerations(List<BackupDirectory> directories) throws IOException {
    for (int index = directories.size() - 1; index > 0; index--) {
      for (Generation oldestKept :
          BackupSeries.selectIntactGenerations(List.of(directories.get(index)))) {
        if (oldestKept.manifest().firstTimeMillis() <= clusterTimeMillis
            && !directories.get(index - 1).readLastWriteTime().isAfter(hostTime)
            && oldestKept.findFileSizeFailure().isEmpty()) {
          return index;
        }
      }
    }
    return 0;
  }
}
