package io.sealstore.systemtest;

import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.tools.backup.BackupDirectory;
import io.sealstore.tools.backup.BackupManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Rewrites the manifest of a backup in an earlier format. */
final class LegacyManifests {
  private LegacyManifests() {}

  static void convertToVersion2(Path backupDirectory) throws IOException {
    BackupManifest manifest = new BackupDirectory(backupDirectory).readManifest();
    Files.write(
        backupDirectory.resolve("manifest"),
        new Envelope<>(BackupManifest.Version2.class, 2, new DiskOwner("", "backup"))
            .encode(
                new BackupManifest.Version2(
                    manifest.backupId(),
                    manifest.clusterId(),
                    manifest.shardCount(),
                    manifest.checkpoints(),
                    manifest.checkpointBytes(),
                    manifest.segments(),
                    /* firstTimeMillis= */ 1,
                    manifest.lastTimeMillis())));
  }
}
