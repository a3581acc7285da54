package io.sealstore.tools.backup;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.log.Witness;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.bulk.Progress;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Copies the current checkpoint and the log above it, or extends such a copy. */
public final class Backup {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final ClientConfig config;
  private final BackupDirectory directory;
  private final @Nullable BackupDirectory base;
  private final Progress progress;

  /** {@code base} is an earlier backup, whose files need not be read from the cluster. */
  public Backup(
      ClientConfig config,
      BackupDirectory directory,
      @Nullable BackupDirectory base,
      Progress progress) {
    this.base = base;
    this.config = config;
    this.directory = directory;
    this.progress = progress;
  }

  /**
   * Makes the backup cover every commit that was acknowledged before the call.
   *
   * @param verification replays the copy before its manifest is written, unless it is null
   */
  public BackupManifest runBackup(BackupReplay.@Nullable Settings verification)
      throws IOException, InterruptedException {
    try (var _ = BackupSeries.lockEnclosingSeries(directory);
        var _ = directory.lockDirectory()) {
      BackupManifest manifest = copyLogWithRetries();
      if (verification != null) {
        new BackupReplay(directory, manifest, verification, progress).verifyBackup();
      }
      directory.writeManifest(manifest);
      return manifest;
    }
  }

  private BackupManifest copyLogWithRetries() throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return copyLog();
      } catch (LogConnection.TrimmedException e) {
        if (directory.hasManifest()) {
          throw new IOException(
              "the log was trimmed after the backup in directory=%s (%s); use a new directory"
                  .formatted(directory, e.getMessage()),
              e);
        }
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException(
              "the log is trimmed faster than it is copied: " + e.getMessage(), e);
        }
        progress.printLine("Starting again from a newer checkpoint: " + e.getMessage());
      }
    }
  }

  private BackupManifest copyLog() throws IOException, InterruptedException {
    Witness witness = directory.hasManifest() ? directory.readManifest().witness() : Witness.NONE;
    BackupManifest manifest;
    try (var client = SealstoreClient.connect(config);
        var admin = new ClusterAdmin(config)) {
      LogEnd start = LogEnd.fetchEnd(client, admin, witness);
      try (var writer = BackupWriter.startWriter(config, directory, base, progress, start)) {
        manifest = writer.syncThrough(LogEnd.fetchEnd(client, admin, start.witness()));
      }
    }
    directory.truncateLastSegment(manifest);
    return manifest;
  }
}
