package io.sealstore.tools.backup;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.tools.backup.EntryFileReader.Frame;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.format.BatchEntry;
import java.io.IOException;

/**
 * Corrects the range of a backup that began with a manifest of version 1 or 2. That range starts at
 * the checkpoints, even if they precede the end of the restore that has created the log.
 */
final class LegacyRanges {
  private LegacyRanges() {}

  /** Returns {@code manifest} with a range that starts after the restore. It may read the log. */
  static BackupManifest correctRange(BackupDirectory directory, BackupManifest manifest) {
    LogSummary stored = manifest.summary();
    if (stored.restoreBaseBound() != 0
        || stored.firstOffset() != new CheckpointSet(manifest.checkpoints()).getManifestOffset()
        || manifest.getLastPosition() < Layout.MIN_RESTORED_POSITION) {
      return manifest;
    }
    try {
      return manifest.withSummary(stored.withStartOf(summarizeRestore(directory, manifest)));
    } catch (IOException _) {
      // A replay reports the damage, which must not affect the other generations.
      return manifest;
    }
  }

  private static LogSummary summarizeRestore(BackupDirectory directory, BackupManifest manifest)
      throws IOException {
    LogSummary summary = LogSummary.createEmpty(manifest.summary().firstOffset());
    var batch = new BatchEntry(BucketRange.ALL);
    for (int index = 0; index < manifest.segments().size(); index++) {
      long sizeBytes = manifest.segments().get(index).sizeBytes();
      try (var file =
          new EntryFileReader(directory.getLogFile(index), manifest.backupId(), sizeBytes)) {
        for (Frame frame = file.readNextFrame(); frame != null; frame = file.readNextFrame()) {
          batch.decodeEntry(file.readEntry(frame));
          summary = summary.withBatch(frame.offset(), batch);
          if (summary.restoreBaseBound() == 0) {
            return summary;
          }
        }
      }
    }
    return summary;
  }
}
