package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.tools.admin.ClusterAdmin;
import java.io.IOException;
import java.time.Instant;

/**
 * A position that includes every commit that was acknowledged until {@code timeMillis}. That is the
 * cluster's time, like commit times, so the clock of this host affects no restore.
 */
record LogEnd(long timeMillis, ClusterDigests digests, long logId) {
  static LogEnd fetchEnd(SealstoreClient client, ClusterAdmin admin)
      throws IOException, InterruptedException {
    long timeMillis = admin.fetchTimeMillis();
    ClusterDigests digests = ClusterDigests.fetchDigests(admin, client.fetchLatestPosition());
    // The id is read last, so it reveals a cluster that was created anew during this call.
    long logId = admin.fetchLayout().logId();
    if (logId == LogIds.NONE) {
      throw new IOException("no layout server that answers knows a log");
    }
    return new LogEnd(timeMillis, digests, logId);
  }

  /** Throws unless the backup in {@code directory} is one of this log. */
  void checkLog(BackupDirectory directory, BackupManifest manifest, String clusterId)
      throws IOException {
    if (!manifest.clusterId().equals(clusterId)
        || manifest.logId() != logId
        || manifest.getLastPosition() > getPosition()) {
      throw directory.createForeignLogException(manifest.clusterId());
    }
  }

  /**
   * All logs of version 0.2.0 have one id. Returns whether this is one, and has passed the offset
   * at which a restore after the end of {@code manifest} would have started it.
   */
  boolean mayBeLegacyRestoreAfter(BackupManifest manifest) {
    if (logId != LogIds.LEGACY) {
      return false;
    }
    if (manifest.getLastPosition() < Layout.MIN_RESTORED_POSITION) {
      return getPosition() >= Layout.MIN_RESTORED_POSITION;
    }
    long startOffset =
        StartOffsets.convertToOffset(Instant.ofEpochMilli(manifest.lastTimeMillis()));
    return manifest.getLastOffset() < startOffset && startOffset <= digests.offset();
  }

  long getPosition() {
    return Position.getSnapshotAt(digests.offset());
  }
}
