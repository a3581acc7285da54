package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.Topology;
import io.sealstore.tools.admin.ClusterAdmin;
import java.io.IOException;

/**
 * A position that includes every commit that was acknowledged until {@code timeMillis}. That is the
 * cluster's time, like commit times, so the clock of this host affects no restore.
 */
record LogEnd(long timeMillis, ClusterDigests digests) {
  static LogEnd fetchEnd(SealstoreClient client, ClusterAdmin admin)
      throws IOException, InterruptedException {
    long timeMillis = admin.fetchTimeMillis();
    return new LogEnd(
        timeMillis, ClusterDigests.fetchDigests(admin, client.fetchLatestPosition()));
  }

  long getPosition() {
    return Position.getSnapshotAt(digests.offset());
  }
}
